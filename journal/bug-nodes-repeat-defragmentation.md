# Every node repeated the destaging and defragmentation of a hot object

**Found by** a model acting as tester. 2.3 MB of random patches to a sparse file of 256 MiB wrote 3.3 GB of block files, and the nodes went on for 30 s after the last patch.

**Cause.** A node destages and defragments an object after it has taken some of its appends or patches, and coalesced that work only within itself. Clients spread their writes, so every node
planned and stored the same ranges. The first `Relayout` applied, and the other blocks were garbage until a collection. Each node also started the next round.

**Fix.** The nodes ask one executor of the key's partition, its *owner*, with `MethodMaintenanceDestageKey`. A node does the work itself if the call fails or the owner leaves the roster.
An earlier binary refuses the method as unavailable, so it needs no gate.

| Option | Result |
| --- | --- |
| An owner among all nodes | Not built. The roster drops a silent executor within a second, and a storage node counts as down much later |
| Back off after a `Relayout` that did not apply | Not built. The block has been written by then |
| A timeout of 3 s on the call | Dropped. An owner that is only slow would have its work repeated by all, which slows it further |

Nine nodes on four shared cores, alternately:

| Load | Before | After |
| --- | --- | --- |
| Three mounts, 7,500 writes of 100 bytes in a sparse file of 64 MiB: MiB in one copy | 431, 439, 434 | 135, 156, 139 |
| The same through one node, on busier cores | 136, 137 | |
| 60 appenders of 8,000 bytes to one key for 15 s: stored bytes for each appended byte, of which 3 are needed (one run) | 9.7 | 3.0 |

On saturated cores the first load took 12 to 20 s instead of 4 s, which allows more rounds, and left 134 to 228 MiB after the fix.

**Cost.** One round trip to the owner, which may be in another site, for each 256 KiB that a node has written to a key, and before the retry of a write that met the inline limit.
The work moves from the nodes that take the writes to the executors.

**Tests.** `TestOneNodeRewritesAKeyThatGrowsThroughAllNodes`, `TestKeyIsDestagedWhileItsOwnerIsDown`.
