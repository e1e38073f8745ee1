# S3 on a namespace that is also a file system

## ETags

**Problem.** Clients treat a 32-digit ETag as the MD5, and `If-Match` must never pass on changed bytes. The MD5 is an
extended attribute, and a write through the mount keeps attributes.

| The stored MD5 is valid while | Result |
| --- | --- |
| always | wrong after any in-place write |
| version equals generation | wrong after truncate and rewrite, which keeps attributes and starts a generation |
| size and modification time are unchanged | wrong after `cp -p` or `touch -r` restores the time |
| the change time is the one stored with it | chosen: no file call can set a change time |

These were reasoned, not built; `TestWriteThroughAnotherInterfaceChangesETag` covers the counterexamples. The choice
needed `Transaction.WallTime` in the client. The cost is that a rename or `chmod` also replaces the MD5 by an ETag derived
from the version. Hashing on every write through every interface would avoid that, and makes a patch cost the whole object.

## Directories

**Problem.** A put creates its parents' markers, and they outlast the key. S3 users expect no `a/` object after putting
`a/b`, and no `a/` prefix after deleting it.

- Showing every marker changes the result of every recursive listing.
- Hiding empty prefixes while listing needs one more listing per common prefix.
- Removing the parent in the delete's own transaction fails under concurrency: of ten parallel deletes, each sees the
  others' keys, and nobody removes it.
- **Chosen:** a marker with mode 0 is implicit and hidden. After its commit, a delete lists the directory and removes it
  if it is empty, conditioned on the prefix. The last delete to commit always sees it empty. A first draft removed
  several levels in one commit and had the same race one level up, so the next ancestor is examined again afterwards.

Every delete below the bucket's top level pays one listing of one key, and the last in a directory pays a second commit.
A seeded test compares listings with a flat map.

That was not enough. If the second commit was rejected or lost, the delete was acknowledged and the prefix stayed for ever:
131 of them in 3 s under overload. No retry covers an endpoint that dies, so the option rejected above was added: a listing
shows an implicit directory only if, at the page's snapshot, an object is below it. Marking the parents as "possibly empty"
in the delete's own commit would spare most probes, but makes every ancestor a write-hot key for the mount's path lookups.
Pruning remains, for the mount's sake.

## Abandoned uploads

Endpoints keep no state, so any of them expires uploads. One claims each hour with a conditional write, so that 900
endpoints do not all list the uploads. Age counts from the latest part, in log time, so neither a slow upload nor a step
of the wall clock ends one early.

## Access keys

Signature V4 needs a shared secret, so certificates cannot serve. A key is an object under `.tierstore/admin/`, and
revocation is its deletion. Reading it on every request is linearizable and needs no expiry time; see `s3-speed.md` for
what that cost.
