# A view ignored a directory's chmod

- Found by: the mount tester (a model). Script: `view_ignores_directory_chmod`.
- Symptom: a view read a directory's mode, and committed after another site had changed it.
- Cause: a directory with an observed descendant got no condition, which keeps its partition out of most transactions.
- Fix: `stat` of a directory keeps its condition.
- Test: `TestAttributesReadInViewAreConditions`.
- Cost: such a commit includes the directory's partition.
