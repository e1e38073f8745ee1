# Concurrent views starve beside a local in-place writer (open)

- **Found by** the mount tester (a model). Script: `views_starve_beside_in_place_writer`.
- **Symptom.** One process overwrites a file every 5 ms without `fsync`, and four on its mount read it in views. Almost no view commits, and the writer drops to a quarter of its rate. Nothing is lost.
- **Cause.** A view's first lookup commits the mount's in-place writes ([bug-earlier-write-overwrites-view.md](bug-earlier-write-overwrites-view.md)), and that version fails the other views that have read the file.
- **No fix was built.** If only the caller's own writes committed, a view would again miss another process's earlier write. Committing those before the view's commit was tried for the earlier bug, and starved views too.
- **Test.** `TestLookupInViewFailsNoOtherView` is expected to fail.

Superseded by [view-observations.md](view-observations.md).
