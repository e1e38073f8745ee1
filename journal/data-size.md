# 100 million objects

docs/data-size.md has the figures. Loading, lookups, listings, restarts and copies ran on commit fc2627f, before the key
filter. The split and the last `fsck` ran on a8c74f7, on the same data. The smaller sizes were loaded with 16 writers.

## What the size exposed

| Symptom | Cause | Fix |
| --- | --- | --- |
| `fsck` failed after exactly 30 s at 100 million, and passed at 10 million | Its 24-hour timeout does not fit a frame, so the handler got the default | A call without a deadline gets none |
| Collection passes failed during the load | Each page of a scan needed the roster lease, and a pass lasts minutes | Only the first page needs it |
| 1.4-1.6 GB of live heap, about half as much again as budgeted | The history did not count the entries that it pins, and a destaged record kept two spare extents | Both corrected; the heap was not measured again |

Two more were found by reasoning before they could occur, and are in slot-moves.md: a copy that needed the log from its
start, and a part that recounted its records.

## Not fixed or not explained

- During the 42-minute load, which kept the nodes near saturation, about 20 roster members were evicted and rejoined. No
  object was lost. The cause was not found. There was none during the split on the later commit, under a lighter load.
- The split's 36 copies run at full speed, and commit p99 was 337 ms meanwhile. There is no run without the split on the
  same machines to compare with. A limit on their rate is the next step.
- A copy has one page of 2 MiB in flight, so 40 ms between sites caps a copy from another site at 50 MB/s.
- `fsck` at 100 million was not timed with three partitions, because it failed until the fix. The pass took 3.3 µs per
  record at 10 million and 1.9 µs at 100 million, in each partition; the difference was not investigated.
- The collector itself was not timed, only `fsck`, which shares its scan.
- After the split, the object count and `fsck` agreed with the load. The loaded objects were not read again, because
  the tool on the machines was built for an earlier client protocol.
