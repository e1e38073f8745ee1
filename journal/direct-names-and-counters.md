# Direct calls: renames, directories, listings and counters

## Problem

A direct transaction could change only the content of regular files. A program that needed a rename, a `mkdir` or a listing went back to the
kernel, which holds a directory's lock for a whole WAN commit ([directory-lock.md](directory-lock.md)). A counter needed a read and a write, so
concurrent bookings conflicted. A conflict did not say what had changed.

## Results of a commit

`pwrite` returns one number, and an error returns none. The new values of counters and the record that has failed need a way back.

| Option | Status |
| --- | --- |
| Commit by `ioctl`, whose buffer returns | Node has no `ioctl`, the buffer has 16 KiB, and the request does not say whether the descriptor is writable |
| Keep the result in the descriptor, as for a written get | Threads share the descriptor for commits |
| Encode it in a short count | libuv and many wrappers write the rest again |
| **A report, read at an offset that the commit's ID gives** | Chosen. The commit is unchanged, so released programs work, and a successful one without counters pays nothing |

Reports are two generations of a map. A cache with an admission policy could refuse the newest entry, which is the one that is about to be read.
They are not handed over to a new serving process, so a caller can get a commit without its values. The libraries then raise an error when the value is asked for.

## Renames

A copy refers to the committed version of its source, so it lacks the transaction's earlier changes. Computing the value in the mount fails for an
addition, whose result only the executor knows. The rename therefore repeats the file's mutations under the new key. That is quadratic for a chain, and the limit of operations bounds it.

An ordinary rename moves the file that it replaces to the removed area, which needs that file's version, so renames onto one name commit one per
round trip. A direct one deletes whatever has the name, as a view does, and a node keeps the file for open descriptors. It needs no condition on the target
unless the directory is sticky or the rename is exclusive: 16 concurrent replacements of one name from two sites take 16 commits.

The rename of a directory moves every key below it. Combining that with other records would need a second overlay of the tree beside that of views, so it must stand alone.

## Counters

A failed minimum is `ERANGE`, not `ECANCELED`: a retry loop would otherwise spin on an empty stock. The executor's answer names only the key, which also has a
condition on the file's identity. The mount therefore reads the value after such a conflict. The index of the condition would save that read, but a lock's fence shifts it.

## Listings

The condition is the one that views use in the store's root, on the entries alone, so a write of a listed file is no conflict. It is valid only for a listing from after the
cluster was finalized. The token records that, because a transaction can span the finalization.

## The Python and Node libraries

- Python's `fcntl.ioctl` keeps the interpreter lock if the buffer has over 1,024 bytes, so a watch would stop every thread. The library calls `ioctl` through `ctypes`.
- `pip install` downloads its build backend, and the `setuptools` of a fresh Python 3.11 cannot build a wheel without the package `wheel`. A backend of 40 lines in the directory needs neither.
- Node's former example read synchronously, because a descriptor holds one written request. That blocked the event loop for every miss. The library has a pool of descriptors.
- The libraries do not fall back to ordinary calls as `mountfs` does: neither language has `openat2`, which keeps a link from leaving the directory.

## A listing under a base that moves

The condition of a listing is on the key that its directory has at the commit. After `rm base/f; mv base other` nothing had changed under `other/`, so a transaction that had listed `f`
committed. The directory's marker must now be no newer than the listing. That also makes a `chmod` of the directory conflict; the token has no room for the former key, which would tell the two apart.
