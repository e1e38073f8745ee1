# A direct append starved beside a logger

- Found by: the mount tester (a model). Script: `direct_append_starves_beside_logger`.
- Symptom: the commit failed with `EBUSY` while a descriptor kept appending.
- Cause: each attempt committed the descriptor's writes and started again, by when there were more.
- Fix: a call commits the writes of each file once. Later ones are concurrent with it.
- Test: `TestDirectAppendSucceedsDuringDescriptorAppends`.
