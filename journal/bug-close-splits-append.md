# A close in another thread lost the end of an acknowledged append

- **Found by** a model acting as tester. An 8 MiB append with `O_DSYNC` returned its full count, and 5 to 7 MiB were missing if another thread called `dup2` or closed a duplicate meanwhile.
- **Cause.** The kernel splits the call, and the mount collects its requests. A `FLUSH` between two of them was taken for the end of a call with a short count. The next request began a new collection of the whole length, which never completed. An `fsync` in another thread did the same.
- **Fix.** A close or `fsync` by another thread inspects the appending thread, and leaves the collection alone while that is still in its call.
- **Test.** `TestCloseOrFsyncInOtherThreadKeepsSplitAppendWhole`.
- **Cost.** One inspection in that case. If the appending thread neither blocks nor exits for 2 s, the close or `fsync` fails with `EBUSY`.
