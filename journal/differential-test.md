# Comparing the mount with a local directory

## Problem

Random faults under our own load found none of the bugs that nginx, Python and git hit on the mount of 2ecec51. That load made a few
kinds of call, and each mount test asserted what we expected, which was sometimes the bug.

## Options

| Question | Options | Verdict |
| --- | --- | --- |
| What is right? | A model of POSIX, or a local directory | The directory. A model would share our misreadings |
| Who makes the calls? | The test process, or an interpreter in C | C: Go cannot fork without exec, and bypasses libc, so `LD_PRELOAD` would not apply |
| How are programs drawn? | Blindly, or from the state of the local run | From the state, so that most calls succeed. Each seed omits a quarter of the calls and favors another quarter |
| Unacknowledged writes | An `fsync` after each write, or only before a call that need not see it | Only where needed. Several of the bugs below need an unsynced write |

None of the rejected options was built. A step whose process or handle does not exist is skipped, so every subsequence is a program,
and shrinking is plain delta debugging. Inode numbers must correspond one to one, and times must move in the same direction.

## What it found

On 2ecec51, 56 of 60 programs of 150 calls failed, in 17 ways, within 18 s. Directory times accounted for 36, and hid later failures.
Fixed programs show the known bugs too: a rename over an open file, swapped directories, stale `sendfile`, `RWF_APPEND` and `seekdir`.

It also found these, most of them in the first fixes of the known ones:

- `chmod`, `chown` and `truncate` by path joined the draft of any open descriptor, returned 0, and were not committed.
- Two descriptors of one mount stopped sharing writes after a rename or unlink in another site.
- A lookup reset the kernel's size to the committed one, so `sendfile` copied nothing from a file with unsynced writes.
- Plain paths, and a removed working directory, gave `ESTALE`.
- A listing in progress invented an alias for a directory that had replaced a file.
- The first fix of the zero bytes in `sendfile` (below) left the kernel's size stale after `fstat`. Failures rose from 6 to 18 in 1,000 programs.
- A read lock outlived its process while a child had the descriptor.
- Under the preload library the mount took the size at a late real `open` for one that the program had seen. A transfer of exactly that length then got the old version for a second. The library now tells the mount the size.

After the first fixes 15 of 200 programs failed, and the rarest failures took 800 programs. CI runs 100, so run more after a change of the mount:

```sh
go test ./internal/differential -run Random -seed 1000 -seeds 2000
```

## Exemptions hid bugs

A mapping of a changed file could show any bytes, which hid a stale second `mmap`. Each page must now be one that was current since
`mmap`, with no rewrite between two pages. An `fstat` preceded every transfer after a write through another kernel inode; now it does
only where the kernel would stop at its cached size. Each kernel function that `differences_test.go` cites was read in public 6.x or
later sources, since the tree of the test machine's 7.3 was not available.

A second review removed two exemptions that the kernel did not cause: the status of a removed directory, and `splice` to an appending
descriptor, which was a flaw of the interpreter. `ENOENT` for `EACCES` is now accepted only in the site that removed the directory, and
a wrong append offset only beside a mapping that may be longer than the file.

Programs with few names and only calls on data exercise sizes and pages more:

```sh
go test ./internal/differential -run Random -seeds 1000 \
  -without exec,spawn,setuser,opendirectory,mkdir,rmdir,symlink,chdir,list,telldir,flock,setlock,getlock,c,d,a/b
```

## Known failures

Under the preload library, seeds 3600100, 3800508 and 3800525 fail: a placeholder gets `EACCES` after another process takes away the
permission to its file or a directory above it. A handle that proves an earlier permission would fix that, but would be a second
way past the mount's checks. The refusal stays.

Three seeds got `ESTALE` from the rule of H28. In 3301803 and 3700736 the size of an uncommitted rewrite was attributed to the old
content, and now moves to the commit. In 4000147 a child's `fstat` of its only descriptor counted for its parent's too.

## What it cannot find

Calls run one at a time and without faults. An OFD lock that outlived `close` on 2ecec51 is a race, and its fixed program passed there.
Concurrent readers of a file that is being rewritten found a `sendfile` with 3,396 zero bytes, about once in 10,000 transfers.

## Wrong guess

`seekdir` skipped entries only beyond the mount's first page, which the small random directories never reach. It has a program of 300 files.
