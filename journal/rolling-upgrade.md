# Upgrading a running cluster

## Problem

ALPN offered one protocol name, and Hello checked the same number again. Each release therefore needed every process
stopped, and with one node upgraded the new `status` reached only that node and said "Serving: NO". Negotiation alone is
not enough: the codec is positional, nodes relay and store bytes that they do not decode, and replicas must execute each
entry under the same rules.

## Which version a message has

| Option | Verdict |
| --- | --- |
| Decode by the connection's version | Every handler and callback needs the version, and it is wrong for bytes that arrived over an earlier hop or from a disk. Not built |
| Tagged fields, as in protobuf | Costs bytes and CPU in every hot message, and an old relay that re-encodes drops fields silently. Not built |
| **Encode by version, decode by presence** | No cost today, and bytes mean the same wherever they go. New fields must end the outermost message |

A connection queues encoded frames while it is dialled, before it has a version. Encoding those in the oldest version
would drop new fields from the first requests, and fails against a newer peer that no longer has that version. So they are
queued in both versions, and the handshake's result selects one. Striped log messages span connections, and use the cluster version.

## When a rule switches

Three leaders learn of a finalization at different times.

| Option | Verdict |
| --- | --- |
| Each replica uses its own map | Built as a mutant. The test failed in its one run: a timestamp had both rules |
| Each batch uses its own leader's stamp | Deterministic, but the streams switch apart. Built as a mutant, and failed in the same way |
| The map names a future timestamp | A leader that has not heard can still stamp past it, unless all stop until they have. Not built |
| The executor stores a running maximum | Needs a new store format, and care in copies and splits. Not built |
| **The highest stamp of any stream through the timestamp** | No stall and no new state: a truncated log already keeps each stream's last header |

The stamp is the highest byte of the header's map version, which is zero in all older logs. A batch is decoded once
before it is committed, so it is copied only in the few milliseconds in which its own leader is behind.

## Refusing an old binary

A file in the data directory makes it refuse before it opens anything. That misses an empty disk and the second before the
file is written, so the byte that confirms a handshake carries the cluster version too, and the map and the log are checked.
Finalization polls the nodes without a lock: a node that goes back between the poll and the commit is refused like any other.

## Results

The slowest commit of booking.yaml, with a fraction of its objects, during 17 restarts and a finalization. Nine nodes, three
mounts and the load share one 8-core VM, at round trips of 20 to 40 ms. No request failed in any run.

| Operations/s through each interface | Beside it | Go client, ms | Mount, ms |
| --- | --- | --- | --- |
| 1,000 | The fault tests' open loop | 129, 129, 167 | 139, 168, **276** |
| 1,000 | A closed loop | 129, 114, 156 | 144, 154, **286** |
| 1,000 | A closed loop and four handovers of a mount | 141, 133, 166, 163 | 144, 155, 186, 177 |
| 300 | The same | 140, 171, 131, 132 | **220**, 196, 154, 118 |

The mount missed 200 ms in 3 of 14 runs. The host is a suspect, not a proven cause: the run with 286 ms also had 216 ms
in a later round, and the medians were higher at 300 operations/s than at 1,000. The guess that a lower rate would remove
the misses was wrong.

## The test

Its first version ran beside the open loop of the other fault tests. On a saturated machine, and on two CPUs, the mounts
then rejected requests as overloaded; so does the plain rolling restart on two CPUs. With a closed loop and a smaller
preload both tests pass on two CPUs.

Nothing forces a replay: the test kills all nodes right after the switch, and logs whether a checkpoint was still behind
it. One was in 13 of 13 runs.

Three more runs at 1,000 operations/s on `361a1c0` had 32 vCPUs, of which the host withheld about half. No request failed. The slowest
commit took 162, 158 and 133 ms through the client, and **203, 264** and 170 ms through the mount.
