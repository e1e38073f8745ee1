# A jump of log time erased the history window

- **Found by** a model acting as tester. One node kept running out of reach while the others crashed and restarted 40 s later. When it returned, all adopted its
  log clock. A window of 30 s then pruned versions that were 9 s old.
- **Cause.** Every replica derived the start of a window from log time. Only the expiry of TTLs allowed for a jump.
- **Fix.** The start is a field of the window's policy, and moves only by a commit. The expiry service commits a later one when its monotonic clock says that the
  duration has passed since then. Execution no longer compares a window with the time. Windows are new in version 6, so no stored entry changes its meaning.
- **Rejected.** Never to jump. The jump is what ends the deadlines of the requests that a paused node still holds, after their receipts have been dropped.
- **Cost.** One policy change for each step of a window, which is an eighth of its duration, from 1 s to 10 min. A window keeps up to one step more.
- **See also** [its effect on TTLs](bug-log-time-jump-shortens-ttl.md).
- **Tests.** `TestWindowOutlastsJumpOfLogTime` and `TestWindowAdvancesInSteps`.
