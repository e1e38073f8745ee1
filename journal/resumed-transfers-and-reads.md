# Transfers and reads that are interrupted beside a rewrite

The known issues had a `sendfile` that mixed two rewrites after a signal, two such tears without a signal, and a large read that a crash shortened.
The runs used Python processes on a nine-node cluster, and two sites that rewrote one file of up to 1.5 MB 10 to 30 times a second. The machine's load was 30 to 130, so there are only counts.

## A call that steps back

`splice_from_pipe_next` checks for a signal before it writes, so a signal discards the whole last read. The next call starts there, at any alignment. Only
sockets and page boundaries counted as resuming. With a timer of 1.1 ms, 183 of 639 copies from offset 48 or with varying counts were wrong.

| Option | Verdict |
| --- | --- |
| Every step back resumes | A range that is sent again is stale (`TestTransfersOnOpenDescriptorAreFresh`). The page boundary had the same fault |
| Every step back gets `ESTALE` | Fails both kinds of program |
| **Compare the output's offset** | One copy has one displacement between input and output. If the output also lacks the bytes, the call continues. If it has them, `ESTALE` |

A socket has no offset. Its step back resumes as before, and one with a smaller count now gets `ESTALE`. Descriptors that were opened with `O_DIRECT`, and calls on another
descriptor's pages, had resumed only for sockets. Afterwards 1,180 copies with signals were whole, with no error.

## Tears without a signal

A wrong guess: that these were unnoticed signals. 30 processes on four cores gave no tear in 32,561 copies of one file, on the old build. A directory's opens get private inodes after
its first transfer, so only its first moments are at risk. With a new directory every 0.3 s, and 16 copying and 10 mapping processes on one core, 21 of 7,106 copies were wrong
although the step back was fixed. A trace of the requests showed four causes.

| Cause | Fix |
| --- | --- |
| A call began just before another process's page fault set its `O_DIRECT`, and took 64 KiB from that mapping's pages without a request | A page fault tells the node's readers its version, as a transfer does |
| A mapping that keeps the old content replaced the pages between the reply to a transfer and their use (inferred) | Pages of another version void what an earlier reply for pages has shown. The call gets `ESTALE` |
| A refusal named one of the two possible versions, so the next call passed if that was the current one | It names a version that matches none |
| `fuse_read_update_size` ignores a short read if any other reply reaches the inode first, and the call then sends the zeros that pad it. Only notifications had been held back | The mount lowers the size by a private lookup before it replies. A request beyond the end of the call's version gets `ESTALE` |

Afterwards, with a new directory every 0.2 s, none of 3,764 copies was wrong, and 10 got `ESTALE`.

The same runs showed two other things.

- **A mapping shows a prefix of a longer rewrite, or gets `SIGBUS` on a shorter one,** in about 1 of 100 to 600 mappings. Its length is from an `fstat` before the rewrite, and another descriptor of its
  inode has seen the rewrite since. A local disk gives the same, and no mapping mixed two versions. `docs/mount-reads.md` describes it.
- **A request for pages waited until the timeout,** 19 times in 130 s. It waited for the drop of another version's pages, and that drop for its locked pages (inferred). After 100 ms the
  request now drops the other pages itself. A run of 70 s then had no such wait, and no wrong copy in 2,359.

## A read across a crash

`fuse_direct_io` turns the error of a later request into a short count, and the kernel failed the requests of a dead worker when its device closed. The supervisor now sends `FUSE_NOTIFY_RESEND` first. The next worker fails
those requests as before, except a later one of a read.

| Option | Verdict |
| --- | --- |
| Serve it if the file is unchanged | Leaves every busy file. Kept for more than 16 threads on one descriptor |
| **Record the version of each thread's call** | The nodes keep a replaced version's layout for some seconds, so a patched or rewritten file works too |

The record keeps the start of the request as well, since the worker can die between recording and replying. A request is served by at most two further workers, so that it cannot end the mount by crashing each.
[mount-kernel-limits.md](mount-kernel-limits.md#a-short-read) has what remains.
