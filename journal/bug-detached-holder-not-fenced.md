# A detached holder was not fenced after its dispatcher reopened the lock file

- **Found by:** the regression tester (a model).
- **Symptom:** A worker with an inherited `flock` committed after the lock had passed on, and erased the next holder's update.
- **Cause:** [Telling a lock's description from others](bug-other-descriptor-counts-as-holder.md) compared the worker's
  descriptors with those of the lock's opener, which had replaced its own by a new description.
- **Fix:** The opener is evidence only if it has more descriptions of the file than the other opens account for. Those are its own
  and, for a lock that can be inherited, each whose opener has closed the file or shares a description with it. Otherwise every description counts as the lock's.
- **What failed:** Dismissing each process that had opened the file twice. The mount tester (a model) showed that a pool of two SQLite
  connections then made all users of the database holders, and that an inherited description was still missed.
- **Tests:** `TestDetachedHolderIsFencedAfterItsOpenerReopensTheFile`, `TestDetachedHolderIsFencedIfItsOpenerInheritedOtherDescription`,
  `TestSecondDescriptionOfHolderMakesNoOtherProcessHolder`.
- **Scripts:** `detached_lock_holder_is_not_fenced`, `detached_holder_unfenced_with_inherited_description`,
  `second_connection_makes_others_lock_holders`.
- **Cost:** Without evidence, a process that only has the file open counts as a holder. Each write by such a process, while another
  holds a `flock`, reads the descriptors of all that have the file open.
  The first fix read the status of every opener for every lock: 100 jobs under one shared lock took 40 s
  (`shared_lock_holders_stall_writes`). A request now reads each once.
- **Gaps in the second fix,** by a tester (a model): it missed `F_OFD_SETLK` (`detached_holder_of_ofd_lock_unfenced`,
  `TestUnlockOfDescriptionLockCommitsWritesOfDetachedHolder`), so each `fcntl` lock now inspects its caller. It compared all pairs of
  descriptions (`connection_pool_slows_writes`), and now sorts them.
  Comparing only with ancestors, to save time, missed a daemon (`detached_holder_of_daemon_unfenced`, `TestDetachedHolderOfDaemonIsFenced`).
