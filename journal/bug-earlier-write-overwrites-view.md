# An earlier write landed on top of a view's commit

- **Found by** the mount tester (a model). Script: `earlier_write_overwrites_view_commit`.
- **Symptom.** With one thread and no fault, `held` and then `sold to Ada` gave `held to Ada`.
- **Cause.** Views ignored the write buffers of their mount.
- **Fix.** Those commit before a view's lookup of the file, also of a new one (`new_file_write_overwrites_view_commit`). A later write is
  concurrent with the view, and is ordered after it.
- **Tests.** `TestViewFollowsEarlierWritesOfItsMount`, `TestViewCommitsNoLaterAppendAndNoPartOfRewrite`.
- **What failed,** as a tester of the fix (a model) showed. Committing them before the view's commit too starved every view beside a local
  appender (`view_append_starves_beside_local_appender`), and exposed half a rewrite (`failed_view_exposes_partial_rewrite`).
  Committing another process's new file exposed half of it (`view_stat_publishes_partial_new_file`, `TestViewExposesNoNewFileOfOtherProcess`), so that
  is ordered after the view, like another site's. A file is the caller's own if it has a descriptor of it: comparing the opener missed
  `view_misses_new_file_of_exited_thread` and `view_misses_own_write_to_inherited_new_file`.
- **Cost.** One commit for each such file. A file that the view's own process has created without `O_TRUNC` can become visible before its close.
