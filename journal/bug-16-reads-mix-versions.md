# A reader got parts of two versions

Found by the histories tester (a model).

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `local_append_tears_reader` | A read through a write buffer reset the pass | It takes part in the pass. After a rewrite, a pass that has read uncommitted changes gets `ESTALE`, since its version lacks them | `TestUncommittedAppendDoesNotTearPass` |
| `large_read_mixes_commits` | The kernel splits a read at 256 pages, and each request took the current version | Later requests of one call use the version of the first | `TestSplitReadReturnsOneCommit` |
| `exact_size_read_returns_prefix` | The descriptor of an `fstat` was guessed from the opener's thread | It is [identified](bug-19-fstat-uses-other-descriptor.md) | `TestSizeCheckFollowsDescriptorOfFstat` |
| None | A read that failed after the choice of its version, as with `EINTR`, disabled the size check for its retry | Only a completed or refused read counts | `TestRepeatedReadKeepsSizeCheck` |

**Cost.** One inspection of the caller for each further MiB of a large read; not measured. The call of a hidden caller, of `io_submit` and of io_uring has no visible offset. After a request of 1 MiB, their next contiguous one gets `ESTALE` if the file has changed in place. A vector of over 256 small buffers from such a caller can still span two commits.

**Open.** Only a descriptor's first read after `open` or `fstat` has the size check (`TestSecondReadOfOldSizeReturnsNoPrefix`, an expected failure). Applying it to later reads would fail a program that polls a header of that length, which succeeds on a local disk.

The mechanism was replaced later, which settled what is open above: [mount-inodes-and-passes.md](mount-inodes-and-passes.md).
