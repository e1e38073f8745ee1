# A voter whose data directory was emptied kept voting

- **Found by** a model acting as tester, who emptied the directory of a running node. `status --check` passed again. After the loss of a site plus a node the voter needed a new segment, came back empty, and the cluster stopped.
- **Cause.** The log appended through its open descriptor, so its acknowledgements were on no disk, and only the next segment noticed.
- **Fix.** A write fails if its segment has no name after the sync. The service makes the same check ten times a second, for an idle log. The replica then restarts and rejoins as a new voter.
  If all of `metadata/` is gone, it stays stopped until the node is restarted, and `status` says so.
- **Remains.** `status --check` may pass for those 0.1 s. A segment that has been moved or has another hard link still has a name.
- **Cost.** One `fstat` for each write of the log, beside its sync.
- **Tests.** `TestWriteToDeletedLogFails` and `TestRunningVoterReplacesDeletedLog`.
