# One rule for kernel inodes, and a pass without guesses

Eleven known issues of the mount came from two mechanisms. The inode of a lookup was chosen by three tables with four timers and an inspection of the caller.
The size that a reader had seen was credited to one guessed descriptor, with six functions that corrected the guess. Each earlier fix had added a case.
The machine was shared and loaded, so there are counts here and no times.

## Choosing the inode

| Option | Verdict |
| --- | --- |
| One inode for each file | Keeps watches and mounts. But `O_TRUNC` empties the shared size, so `cp` beside a rewrite copies nothing, and transfers share pages, which mixed 19 of 1,211 responses earlier |
| A new inode whenever the usual one is in use | No inspection at all. But every `stat` during a rewrite takes the name from the writer |
| **Decide at `OPEN`** | The request has the flags. A conflict gets `ESTALE`, the kernel repeats the call once, and that thread's lookup gets a node of its own |

The retry is a budget of one. So every `ESTALE` of an open now marks its thread, whatever the cause, and a marked thread's open is always served. Two periods remain, and only predict conflicts.

The same rule puts appenders on one inode: their repeated lookup returns the node that has the others. Before, nothing could go back to an older node.

Deleted: `nodeUse` and its four kinds, `nodeUsers` with its one-second timer, the table of redirections by file with its inspection of each lookup, the expiry of redirections by thread, the
inspection of each lookup for 10 minutes after a transfer, and the record of lookups by `mount` calls. A `stat` in a directory with transfers no longer reads a mount table, which was what made it five times slower.

A new inode still costs two things, and each now has one remedy in one place.

- **The kernel detaches mounts on the name.** Each change of a node first asks whether the name is covered, but only if the node has had a lookup that no open followed. Keeping `/proc/PID/mountinfo` open for `poll` was rejected,
  because it keeps a dead container's namespace. Counting `GETATTR` as the end of a lookup was rejected, because a runtime may call `fstat` on the `O_PATH` descriptor that it then mounts on. A covered file that is mapped refuses
  `O_TRUNC` with `ETXTBSY`: its own inode would give the mapper `SIGBUS`, and another would detach the mount. Covered nodes also enter the crash journal, since a new worker would otherwise give them new IDs.
- **`inotify` watches stay on the old inode.** After the writer's last close the mount opens the other inodes itself and calls `fallocate`, and answers both without effect. `futimens` would also cause
  `IN_MODIFY`, but its reply sets the cached size. Doing it at `FLUSH` would report the close of each duplicate. Writes of a descriptor that stays open are replayed too. A descriptor for each replay would report a false
  `IN_CLOSE_WRITE`, so the mount keeps its descriptors until the writer's close. A writable descriptor makes `execve` fail, so a replay skips running programs, and an `execve` waits for a replay.

Where a reader and a rewrite must share an inode, the reader gets `O_DIRECT` before the truncation, no `stat` may change the cached size, and the rewrite owns that size from its first seek.
Separating a single-threaded writer from its own readers was rejected: they see the rewrite, as on a local disk, and then need its size.

Not done: a path's `stat` still reaches the inode of a rewrite, so `inherited.go` still decides which descriptor a request without a handle sees. Ending that needs the second option of the table.

## Shown sizes

A size now counts for every descriptor that may use it. That can only cause `ESTALE`. It stops counting on evidence: the descriptor's own `fstat`, a write, a read that starts at the size, or one refusal.
So the second read of an old size, a read in parts and a transfer all have the same check.

A wrong guess: that the caller need only be inspected when the content has changed. Three fixed programs of the differential test then got a needless `ESTALE`, from another process's `fstat`, from an
`fstat` after an append, and from the size that `access` fetches. The caller is inspected when the reply is new to some descriptor, which a get of an unchanged file never is.

Deleted: `notePathStat`, `noteIndirectStat`, `noteInheritedStat`, `isOnlyDescriptor`, `isSizeHidden`, `showsChangeByPath`, `isStatAmbiguous`, and the exemption of threads from a grant.

## Transfers that the mount did not see begin

A call can start on another descriptor's pages, or be indistinguishable from `read`. The former continued on the node's latest pages, which a third transfer could replace. Now each descriptor remembers the version that it had access to when it got `O_DIRECT`.
The latter keeps a summary of its reads, and the caller is inspected from the first rewrite on. In both cases two candidates give `ESTALE`. A probe of the kernel with an inspection of every read was rejected, because hot gets would pay for it.
A descriptor that was opened with `O_DIRECT` sends the same requests as a patched kernel, so the test needs no such kernel.

## A large read

One `pread` returned exactly 1 MiB when its site was wiped. The cause is inferred, not reproduced under that fault: the Go runtime's `SIGURG` or the timeout failed the second request, and the kernel returned the count so far. Both now have a test.

| Option | Verdict |
| --- | --- |
| Fail the next read | The caller that takes the count for the size makes none |
| Fetch the whole call before the first reply | Gives a real error, but needs up to 2 GiB, and a copy |
| **Wait without a limit, unless the caller is killed** | Costs time in an outage, and never an answer |

## A grant and the threads of its process

Ending the passes of all threads fixes the stale read under a lock file. It also gave `ESTALE` to a loader whose other threads take unrelated locks: `TestLoadsOfRewrittenFileSucceedBesideLocksOfOtherThreads` failed within two seconds, and the application of the fault tests is such a program.

| Option | Verdict |
| --- | --- |
| Only the locking thread's passes | Go and Node move a task between threads |
| Only if the rewrite was made under a lock | A reader under a lock must also see an unlocked write that has returned |
| Compare with the time of the lock request | Wrong if one thread reads while another waits for the lock |
| **The grant checks its process's fresh loads, and waits for those on replaced content** | A load that is still current at the grant is safe. One that is not gets up to a second to finish, and then `ESTALE` |

A lock of another process in the group still ends a pass (`TestLockOfOtherJobKeepsPass`). A coprocess that takes a lock for its shell sends the same requests as an unrelated job.

## `tail -f`, and `stat` across a rename

`tail` reads up to the size that `fstat` shows and never reads the end, which is why the earlier attempt failed. A reader has now also found the end if its own thread's `stat` shows its offset. Its next `fstat` of new content moves it there.
Python's `read()` calls `fstat` without having found the end, and stays on the old content.

A `stat` whose file has lost its name since the lookup gets `ESTALE`, and the kernel repeats it. If the repetition meets a second rename, it gets the state at its own lookup, which the kernel is kept from caching. Answering the first call that way was rejected:
`open` with `O_PATH` and a much later `stat` of `/proc/self/fd/N` send the same two requests.

## Check

Two sites rewrote one file about 15 times a second, with sizes from 100 to 320 kB, for 25 s for each group of readers. One run of each build, on four shared cores. No answer was wrong in either.

| Reader | Whole results, new | Previous release |
| --- | --- | --- |
| nginx, three workers, small socket buffers | 2,774 | 3,680 |
| `shutil.copyfile`, `cp` | 3,060 | 3,097 |
| Private mapping | 4,268 | 5,736 |
| `fstat`, then exactly that size | 2,880, and 57 `ESTALE` | 3,755, and 63 `ESTALE` |

The runs did not alternate and the load varied, so the counts say nothing about speed.

## Two late finds

- A signal ends the kernel's write of a `sendfile` to a regular file after a whole page, and the next call steps back into the last read. Only
  sockets counted as resuming, so `shutil.copyfile` beside a rewrite gave 124 mixed copies in 15 s. A step back to a page boundary now resumes for any
  output, which gave none. Accepting every step back broke `TestTransfersOnOpenDescriptorAreFresh`. [resumed-transfers-and-reads.md](resumed-transfers-and-reads.md) has the rule that replaced this.
- A watch on another inode gets no event until the writer closes. A replay of each commit was written, 300 lines, but not checked, so it was left out.
