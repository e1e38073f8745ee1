# A view that lists the store's root conflicts with any lock (open)

- **Found by** the mount tester (a model). Script: `root_listing_in_view_conflicts_with_any_lock`.
- **Symptom.** `tierstore batch` in the root of a mount without a prefix exits 75 each time. Nothing is lost.
- **Cause.** `IfPrefixUnchanged("")` includes `.tierstore/`, where each lock session is renewed once a second.
- **No fix was built.** Excluding that prefix changes the verdicts of executors, and so needs a cluster version. Enumerating its complement takes about 2,800 conditions.
- **Test.** `TestRootListingInViewIgnoresLocks` is expected to fail.

Superseded by [view-observations.md](view-observations.md).
