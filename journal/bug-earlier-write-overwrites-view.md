# An earlier write landed on top of a view's commit

- **Found by** the mount tester (a model). Script: `earlier_write_overwrites_view_commit`.
- **Symptom.** With one thread and no fault, `held` and then `sold to Ada` gave `held to Ada`.
- **Cause.** Views ignored the write buffers of their mount.
- **Fix.** Those commit before a view's lookup of the file, and before its commit of a change.
- **Test.** `TestViewFollowsEarlierWritesOfItsMount`.
- **Cost.** One commit for each such file. A view that reads and changes a file conflicts with a local write in between.
