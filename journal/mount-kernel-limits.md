# Wrong answers of the mount that no reply can prevent

Each case below stays in the known issues. The claim is always the same: the call that returns the wrong answer sends no request, or
sends one that a correct run sends too. So the mount can neither answer it rightly nor fail it alone.

The tests ran on Linux 7.3, whose exact tree was not available. The source that was read is `fs/fuse/dir.c` of upstream commit b2128290, a
stored `fs/fuse/file.c` of the 6.x series, `setfl` in `fs/fcntl.c`, and `generic_copy_file_checks` as quoted in patches.

## 1. A false end of file after growth elsewhere

`TestCopyFindsRemoteGrowthWithoutStat`. `generic_copy_file_checks` reads `i_size_read(inode_in)`, and sets the count to 0 if the offset is not below it.
That is before any method of the file system. The test shows it without the source: the mount is stopped by `SIGSTOP`, and the call still
returns. A call that returns while the mount is stopped cannot be failed by it. The first transfer, an asynchronous direct read and a page fault past the
size behave alike (`page-cache.md`).

The only lever is the cached size itself, and it must be set before the other site writes.

| Option | Why not |
| --- | --- |
| Cache a huge size | The offset after an append, `FIONREAD` and the mapping of a program use the cached size, so three other answers become wrong, with no remote change at all |
| Make the remote writer wait for this mount's notification | A paused mount would block every site's appends. After any timeout the case is back |

A poll bounds it while the mount runs.

## 2. The offset after an append

`TestAppendOffsetFollowsRemoteTruncationWithoutLock`. `fuse_direct_write_iter` takes the offset from `generic_write_checks`, that is from the cached size,
before it sends `WRITE`. The reply has only a count, and `fuse_direct_io` adds that to the same offset. The wrong answer is then given by
`lseek(SEEK_CUR)`, for which `fuse_file_llseek` calls `generic_file_llseek` and sends nothing.

Two runs: another site appends, then this program appends, and it either asks for its offset or does not. The mount gets the same requests. It could fail the
`write` in both, but the second run is every log that two sites share, and its results are right today. Without `O_SYNC` the mount does not even
know the offset when it replies: the append lands at its commit, after those of other sites.

Moving the offset through a copy of the descriptor was rejected by reasoning. The kernel stores the position when the `write` returns, after the
reply, and the caller can read it before the mount has run again.

## 3. Concurrent local appends on two inodes: fixed

Appenders now share one inode, and so its lock and size. `TestConcurrentAppendsAfterTransferHaveDistinctOffsets`,
`TestConcurrentAppendsAfterRewriteHaveDistinctOffsets`. An appender still gets another inode if the shared one is mapped, or if it opens with `O_TRUNC` beside a
reader that may have pages. The offsets are then as in case 2.

## 4. A mapping that is made after a rewrite

`TestMappingAfterRewriteIsFreshWithoutSecondStat`. `fuse_file_mmap` calls `invalidate_inode_pages2` and `generic_file_mmap`, and sends nothing.

| Run | Calls | Right answer |
| --- | --- | --- |
| A | `fstat`, `mmap` of that size, remote rewrite to another size, first page fault | The old content. The new one would be a prefix, or end in zeros and `SIGBUS` |
| B | `fstat`, remote rewrite, `mmap`, first page fault | The new content |

If the mount does not run between the `fstat` and the fault, both runs give it one `GETATTR` and one `READ`. `/proc/PID/maps` has the same line, in whole pages, and no time.

So whatever the mount answers in run B, it answers in run A, and run A must keep its snapshot: a private mapping is one by design, and programs depend on it
(4,268 such copies beside 15 rewrites a second were all whole). The new content would tear them. The only error of a page fault is `SIGBUS`, which would kill them. Neither
a right answer nor an error is possible in run B, which needs a program that maps a length it did not get from its last `fstat`, or got long ago.

What could be removed is the unbounded age. When a poll finds the rewrite and the opener has no mapping of the file, run A is excluded, and a later mapping gets the current
content (`TestMappingIsFreshOnceAPollHasFoundTheRewrite`). The check starts one second after the `open`.

## 5. A transfer after `F_SETFL` has cleared `O_DIRECT`

`TestTransferOfMappedFileIsFreshAfterDirectFlagIsCleared`. `setfl` calls only `f_op->check_flags` and `f_op->fasync`, and FUSE sends no request for it.
`fuse_splice_read` then calls `filemap_splice_read`, which finds the mapping's pages and sends nothing either. The test stops the mount before the change, and the transfer
still returns the old bytes.

The pages cannot be dropped in advance: a mapping needs them, and a stopped mount drops nothing. A poll now sets the flag again once the file has changed
(`TestPollRestoresDirectFlagBesideOutdatedMapping`). The upstream patch that sends `FOPEN_DIRECT_IO` to `copy_splice_read` ends the case.

## `RWF_APPEND` through io_uring

`fuse_write_flags` sends the descriptor's flags, `O_DSYNC` and `O_SYNC`, and omits `IOCB_APPEND`. The request equals that of a write at the cached size, and the thread's
system call does not show the operation.

## A short read

`fuse_direct_io` ends with `return res > 0 ? res : err`, so an error after the first request becomes a short count. The mount now gives no such error while waiting can help.
If the bytes are lost, a local disk returns a short count too. If the worker dies, the next one [continues the call](resumed-transfers-and-reads.md#a-read-across-a-crash). It cannot if the version or the
uncommitted data is gone, or if the kernel has failed the request by itself: without `FUSE_NOTIFY_RESEND`, without a supervisor, or during the copy of a message. The same line then hides every error.

## A reader on the inode of a rewrite

The kernel sets the cached size to 0 when an `open` with `O_TRUNC` returns, and `copy_file_range` ends there (case 1). If the path has no lookup, as with `/proc/self/fd` or the file's own bind mount,
the mount cannot choose another inode. The reader's answer is then that of a local disk, where the truncation has happened. It is described in `docs/mount-reads.md`, and is not a known issue.

## `AT_STATX_DONT_SYNC` in a view

`TestViewDependsOnSizeOfStatxWithoutSync`. `fuse_update_get_attr` (`fs/fuse/dir.c`, commit 006ff749) sets `sync = false` for this flag, and then only calls `generic_fillattr`. On a descriptor or a cached name the
call sends nothing, so it cannot fail. The commit could, if every lookup made the file's version and every directory's times a condition. Any two views under one directory would then conflict.

## A lookup in a removed directory

`TestLookupInRemovedDirectoryChecksItsMode`. Without `default_permissions`, `fuse_permission` returns 0 for the search of a directory and sends nothing. After a local `rmdir` no `LOOKUP` follows either. The call fails in any case, and only its errno differs.

## `stat` beside an extension

The source that was read has no such clamp: `fuse_do_getattr` passes the reply's size to `fuse_fillattr`. So this case of Linux 7.3 is known only by experiment, and is not shown to be impossible.

## A mount that is attached during a lookup

`fuse_dentry_revalidate` invalidates the name when a lookup returns another node, and that detaches its mounts. `mount` sends only a `LOOKUP`, and through an `O_PATH` descriptor nothing. So the mount reads the
tables of all namespaces before it changes a node. A mount that is attached between that listing and the kernel's invalidation is lost. What is left of that window is in [covered-files.md](covered-files.md).
A mount that is attached through a descriptor without `O_PATH` is lost at any later change of the node (`TestBindMountThroughDescriptorSurvivesRewrite`). That could be avoided, but only by a listing for every rewrite beside a reader.
