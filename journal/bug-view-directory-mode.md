# A view ignored a directory's chmod

- Found by: the mount tester (a model). Scripts: `view_ignores_directory_chmod`, `view_ignores_mode_of_traversed_directory`.
- Symptom: a view used a directory's mode, and committed after another site had changed it.
- Cause: a directory with an observed descendant got no condition, which kept its partition out of most transactions.
- Fix: every directory on a path is a condition. A first fix did that only after `stat`, and missed `access` and the search
  permission that each lookup tests.
- Test: `TestAttributesReadInViewAreConditions`.
- Cost: a view's commit includes the partitions of those directories, so one that all transactions share decides all of them.
  The published rates of transactions by ordinary file calls predate this, and were not measured again.
