# The mount: a kernel inode stands for a file

## The problem

A node was a name, and every request read that name's key again. That is never stale, and the benchmark, which opens by path for each operation, saw nothing wrong. Programs that keep descriptors did. After a rename over an open file, `pread` returned the other file's bytes, even those of a 0600 file. A JVM lost its jar. After another site swapped two directories, `unlinkat` deleted from the wrong one. A create revived a removed 0700 directory as 0777.

A node now has an address: a FileID, which decides, and a key and the FileIDs of the ancestors, which only help to find it. One function, `resolve`, serves files and directories.

## Finding an object after another mount's renames

| Option | Objection |
| --- | --- |
| `ESTALE` | A local disk succeeds |
| Store objects by FileID, with entries that point to them | Two reads per get, and a path is no longer a key |
| The former records: 16,384 slots indexed by the source path | A step per rename, limited to 8. A swap reuses its paths and overwrites its own records |
| A log of renames that every mount follows | Each mount reads each rename, and an idle one must poll |
| A record for every moved object | Doubles the rename of a directory |
| **A record for the renamed object alone, under its FileID** | One small put per rename |

The record holds the new key and ancestors, so an object's own record and those of its ancestors give its key in a number of reads that depends on the depth, not on the number of renames.

The kernel does not report working directories, so a directory's record lasts until its removal. A file's record expires, or writing by rename would double the number of objects; open files are located every 5 s.

## Removals and renames by other interfaces

Only mounts wrote move records and kept removed files, each under its credential's prefix. A descriptor got `ESTALE` after any delete or rename by the client, the commands or S3, after one by a mount with another prefix, after a view that removed over 1,024 names, and 15 s after an unlink if its credential could not write a hold. Smaller views and direct commits kept the file, for reads only. A put was never affected, since it keeps the FileID.

| Option | Objection |
| --- | --- |
| The client or a node turns each delete into a move | A read, a version condition and a second partition for each delete, and the inline bytes pass through the log again |
| The executor writes each removed record under a sibling key | Three writes and a listing for each delete, although almost no deleted file is open |
| Mounts register their open files | A commit for each open, or no protection for a short one |
| Read the last version from the snapshot history | The first plan. The history is 5 s, and 200 ms under load |
| **Executors keep removed records in memory, and a node stores one again when a descriptor asks** | Lost in a restart, and bounded by memory |

The search moved from the mount to a node, as `FindFile`. The node reads one snapshot, so the repeated reads are gone, and it reads the records of every prefix above the file. It then checks the resulting key against the caller's credential. A file that a wider credential has unlinked moves to the caller's part of the removed area if its last directory was inside the caller's prefix. Prefixes that share a file are nested, so that key suits all of them, and the access checks of reads and commits did not change.

A restored file must be the last state of one that was removed, or a descriptor would read an old copy of a file that lives on. Telling that from the versions of move records failed when `rmdir` had deleted a record. So the `Delete` of a move carries the FileID, and leaves no removal. The executor also sees whether the transaction had a condition on the content, and only then is the file frozen.

Between the removal and the restoration no version refers to the blocks, which broke the collector's rule that garbage stays garbage. A hold on collection would starve it in a busy cluster. It now scans the removed area again before it sweeps, at least 20 s after its first scan. With a shorter grace period it first writes a key on which restorations are conditioned. A removed file cannot be the source of a copy, so its blocks cannot leave that area.

Views and direct commits now use plain deletes, which saves them a read and a conflict with writers. A mount's `unlink` keeps its durable move, so that it survives a restart of the executors.

`BenchmarkApply/put_or_delete` has half deletes of 1 KiB objects, on a busy machine. Without the removals it took 19.7, 17.7 and 18.2 µs of CPU for each operation, and with them 21.8, 20.2 and 18.6 µs. The live heap rose from 150 to 223 MiB. With round trips of 20 to 40 ms, a read-only mount of a prefix read all of 906 open files, one of 300 MiB, 40 s after the commands, S3, `batch` and another mount had removed them.

A removed directory had no object, so a process in it missed another site's last `chmod`. A record written by `rmdir` would cost each one a put, fail on full disks, and miss the other interfaces. Executors now keep removed directories too, and a node stores one as a file of the removed area when a mount looks for it. It gets no hold, because the kernel does not report working directories.

## What a lookup proves

A name's result belongs to a directory only if that was at its key during the read. Checking the FileID before is wrong under a swap, and checking afterwards is wrong under two. The lookup reads the directory afterwards and compares its version with one known before, since a move changes the version. The permission check needs that read anyway.

Medians of 40 operations by one thread, on nine processes with round trips of 20 to 40 ms:

| Operation | Kernel requests, before and after | Reads from nodes, before | After |
| --- | --- | --- | --- |
| get | 5 | 1 | 1 |
| put | 7 | 3 | 2 |
| create | 6 | 4 | 3 |
| booking in a view | 22 | 6 | 6 |

Returning a moved directory's old node makes the kernel move its entry, which repairs `getcwd` and `..`. Across parents the kernel only tries the locks for that, and the lookups of a `rename` already hold one. So a thread that repeats the lookup without having used the node gets a new node. The kernel repeats a call only once, and the directories below would be moves too, so none is offered for the next second.

## Renames against the kernel's old tree

The differential test found two renames that the kernel fails without sending them. It refuses to move `b` into a descriptor of its former subdirectory, since its own tree still has the cycle. And the test for a failed move, above, took a lookup *in* the moved directory for proof of success, although the thread had reached it by a descriptor.

The mount does see the two lookups that precede the check, and a new node has no position in the kernel's tree. So a lookup of a rename's last component gets such a substitute if the node has moved, or is a former ancestor of the other directory. The source is looked up before the mount learns of the other directory, so that case spends the kernel's one retry after `ESTALE`. The caller's system call is read only once the two trees are known to differ. The next lookup restores the original node, which repairs `getcwd`.

`mkdir`, `mknod` and `symlink` also get a substitute for their new name, since a failed move there reached the caller of `mkdir` as `ESTALE`. A removed directory counts every ancestor in the kernel's tree as a former one.

## The directory condition

`IfFileID` on the parent makes that partition a voter of every create: an evaluation, a verdict and a deduplication record each.

| Option | Objection |
| --- | --- |
| Trust the directory's lease | A lease bounds visibility, not the order in the log |
| Later creates of a batch reuse the first one's verdict | A verdict covers all operations of a partition, so the result would depend on the partition count |
| Send every change of a directory to all partitions | Needs replicated history, and a timestamp with each read |
| **A check at the start of the batch, with only that condition** | A batch of 512 has no version left for it, and votes as before |

100 creates in one batch take 1 verdict of the directory's partition instead of 100. They are evaluated while the check is under way, so no hop is added. Such a create needs no missing parent either, and no longer reaches the partitions of its ancestors.

## Views

A view conditioned a file on existing, and a directory on nothing if a created child would recreate it. `IfAccess` now covers identity, mode and owner. A condition on each ancestor would put their partitions into every transaction, so those are compared under their leases when a path is used. That replaced the 8 ms for which a view accepted an old directory.

## What was wrong

- Keeping a replaced file needs a condition on its version, where the rename used to be blind. The guess was that a winner must write its next temporary file and so lets the others through. With three sites replacing one name for 25 s, two calls failed after 7.6 s, and a reader waited as long behind the kernel's lock: a loser's read waits for the write in flight, and is outdated when it returns. With a reservation of the target, none failed and the slowest took 0.45 s, at 438 renames instead of 501.
- A log with synchronous appenders in three sites could not be renamed within the timeout of 10 s, because a move is conditioned on its source's version. With reservations, 12 renames of the log and its directory, and an unlink, take under 2 s with round trips of 4 ms. A move inside the executor would need no reservation, but verdicts would have to carry values between partitions.
- Reservations first held back only mounts, and a removal that lost four times to the client or S3 deleted the file instead of keeping it. That was documented as rare, and the fault test's ordinary load hit it. Now the executor answers any write of a reserved file with `StatusStale`, which nodes already resubmit, and both blind fallbacks are gone. Keeping the last version that the remover had read would let a descriptor go back in time; copying the file from history after a blind delete would leave its blocks unreferenced meanwhile.
- An executor that owned a shared condition's key but had no vote still waited for that key, and its task was then freed while listed as a dependent. The comparison with the serial model failed at its fifth seed; the simulator did not notice.
- An unlinked file accepts writes, as on a local disk. If a transaction has read and then removed it, such a write fits no serial order, so that case fails.
