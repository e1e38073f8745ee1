# Modes, owners and names across interfaces

Only the mount has users. The client, S3, `cp` and `restore` wrote objects as if nobody did, and scripts that ran as
`nobody` afterwards showed it: a 0600 file became 0666, and a 0700 directory 0777. Times are from a development cluster
with round trips of 20 to 40 ms, on a machine that was busy with other work.

## An overwrite

| Option | Result |
| --- | --- |
| The client reads the attributes and writes them back | A read and a version condition for each put, so blind writes conflict. |
| Use the mount's existing rule, which keeps every attribute | Keeps S3 metadata such as `Content-Encoding: gzip` for other bytes, keeps set-user-ID, and turns the content into the target if the key is a symbolic link. |
| **A third rule in the executor** | The executor already has the previous record. The rule is a third value of a byte that was a boolean, so old log entries replay as before. |

The cost is in `Tx`: a read after a blind put now needs the committed attributes, and so a condition.

## An object without a mode

| Option | Result |
| --- | --- |
| Store the parent's mode at the commit | The parent is in another partition, so each create needs a value from it. It does nothing for existing objects. |
| A fixed default such as 0644 | Breaks containers that write to objects from S3, and still opens a private tree under `--prefix`. |
| **Derive it at lookup** | The path's directories have just been read, and are usually still fresh. |

An open, `fstat`, read and close below four directories without a mode took 706, 513 and 582 µs before, and 581, 500
and 625 µs after: the noise of that machine hides the cost.

Derivation had more consequences than expected:

- `chmod` or `chown` sets one field, and must store the inherited others. Otherwise a `chmod` gives the file to root.
- A rename, unlink or copy changes the ancestors, so it stores what the object inherited.
- A prefix credential could not read the directories above it. A separate request would have needed its own leases, so an
  ordinary `Stat` of them is allowed, and the node removes all but the version, mode and owner.
- The first version found ancestors by key. If the directory was renamed between the read of the file and that of its
  ancestors, they were absent, and the file showed 0666. They are now found by `FileID`.

## Checks that the kernel skips

FUSE hides the sticky bit from the kernel, so `fs.protected_symlinks`, `protected_regular` and `protected_fifos` had no
effect. The kernel also opens FIFOs and connects to sockets without a request, so their modes had none.

| Option | Result |
| --- | --- |
| `default_permissions` | A request for the attributes of every path component in every call. |
| Refuse every `READLINK` of a protected link | Breaks `ls -l`, and links in the middle of a path, which Linux allows. |
| **Read the caller's system call when a check could deny it** | Other lookups pay a few comparisons of modes. Calls through io_uring are not seen. |

A create that lost a race joined the winner's file if it could write to it. That put the data of a 0600 create into
another user's 0644 file, let `O_RDWR` read a 0622 file, and applied an earlier `fchmod` to a file of another owner.
Failing every such create breaks a log that two users share, so only those cases fail.

## Prefixes

An internal key is `.tierstore/AREA/`, the writer's prefix and a hexadecimal name. The prefix `a` therefore matched a
sixteenth of an unrestricted mount's unlinked files. A separator in the layout would have needed a migration, and left
`reports` matching `reports-hr/`. Ending every prefix with a slash, when a certificate or S3 key is read, closes both.

## Restore and copy

A backup has no order, so a file could be restored before its 0700 directory, and stayed exposed if the restore failed.
Writing directories first needs a second scan of one snapshot, and does nothing for existing backups. Each batch now
creates its missing directories as 0700. For 22,042 objects, 2,042 of them directories, a restore went from 0.50-0.66 s
to 0.78-0.81 s.

`cp -r` had the same race. Making each write wait for its directory took that tree from 7.0-7.6 s to 13.4-13.7 s,
because the waiting writes filled the 128 slots. With a separate bound for them it takes 7.1-7.3 s.

## Keys that are no path, and names that are no S3 key

Refusing `d//f` breaks S3 programs, and normalizing it merges two keys. Letting `rmdir` delete hidden keys loses data
that nobody was shown. An escape syntax for all names would rename existing files. So the mount lists an alias, and
resolves it only after the lookup of the literal name has failed, which costs other names one prefix comparison.

For names that are not UTF-8, `encoding-type=url` was thought to be enough. boto3 decodes `%E9` to U+FFFD and then asks
for that key. Refusing the name differs from a local disk, and omitting it makes `aws s3 sync` lose a file silently.
Private-use characters map back exactly. Listings keep the order of the stored bytes, which can differ from that of the
escaped keys where an invalid byte meets a valid non-ASCII character at one position.

## A CSI remount

`readOnly` on a container's volume mount is a flag of the runtime's bind, of which the driver is not told. A mount that
propagates over it has the flags of its source.

| Option | Result |
| --- | --- |
| Do not repair running containers | Every pod needs a restart when the mounter pod goes. |
| Propagate a writable mount, then restrict the copies | A container can open a file for writing in between. |
| **Propagate a read-only mount, then widen the copies whose original was writable** | Any failure leaves a container read-only. It needs `hostPID`. |

The first version visited one process for each namespace and `readlink` of its root, and left the host's own target
read-only. That text does not identify a root; the root's mount ID and inode do.
