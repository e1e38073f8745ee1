# Hidden keys, and readers that outlive their blocks

Found by reading the documented limits.

- **A copy omitted keys that no path spells.** They now appear under aliases; `TestKeysThatAreNoPathCanBeCopiedAndRemoved`.
- **A mapping or a slow reader of a rewritten file** got `SIGBUS` or `ErrExpired` once the old blocks were collected.

## Retention

**Cause.** A collection knew only the metadata's references, and gave readers a fixed minute.

**Fix.** Every 10 s a client sends the capabilities of its open readers' blocks to a node, which keeps their IDs in memory for 90 s. Just before
a sweep, each node delivers those to the owners as references. If a node does not answer, the sweep waits for another `collect_grace`, in
which its clients renew elsewhere. The mount keeps a reader open on each mapped version. The client holds its readers by weak pointers,
because the mount drops readers without closing them.

**Tests.** `TestCollectionKeepsTheBlocksThatAnyNodeRetains` failed without the step. `TestMappingRetainsTheBlocksOfItsVersion` fails without the mount's reader
only if the mount collects its garbage in time, as under a small `GOMEMLIMIT`. `TestOnlyOpenReadersRetainTheirBlocks` covers the client.
On real processes, with `collect_grace: 25s`, a mapping and a stalled `get` of 48 MiB both failed 7 minutes after the rewrite without the fix, and
read their content with it. A third object's blocks were collected in both runs.

**Cost.** About 60 bytes per block every 10 s for readers that are open then, and one method. Space is freed up to 90 s after the last reader closes.

**Remaining limits.** A client that is cut off for `collect_grace` loses its blocks. So does a reader of an object with over 1,024 extents that has
not loaded its layout, which it does after 1 MiB or for a mapping. Both get an explicit error.

**Rejected by reasoning.** A durable hold needs a write, which a read-only credential and a full disk may refuse, and a commit for each reader.
