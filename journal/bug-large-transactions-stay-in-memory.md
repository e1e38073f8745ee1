# Executors kept finished large transactions in memory

**Found by** a model acting as tester. During `tierstore rm -r` of a million files, nodes with a `memory_limit` of 512 MiB used over a core each, and healthy ones were
evicted. A minute later one still had 304 MB of live heap, with about 210 decoded batches and the changes of 440 tasks in it.

**Cause.** `allocateTask` took a task from `freeTasks` without clearing its slot. A large task is not put back, so the slot beyond the length kept the task, its changes,
the records that they had replaced, and its whole decoded batch. A burst of small transactions fills the 256 slots of each executor, and each later large transaction then
stayed in one. At the largest transactions that is several GiB for each executor, by extrapolation.

**Fix.** The slot is cleared. The other free lists that were found by a search hold only items of a fixed size.

**Cost.** None.

**Test.** `TestRetiredLargeTaskIsCollected`. [Hot spots](limits-hot-spots.md) has the runs on real nodes.
