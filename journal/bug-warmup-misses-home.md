# `warmup` succeeded although a home lacked its bytes

## The homes confirm

Repeating the reads was not enough: a second read through the same node hit that node's own copy, and never reached the home that had been silent.
The same false success followed from a cache that refused or evicted the bytes. A read is the wrong probe, because it takes any source.

- **Chosen.** After the first pass the command sends `MethodClientLoadHomes`. The node picks each extent's home from the map alone, inspects it, and has it fetch what it lacks.
  The command succeeds after a pass in which nothing was missing, and fails after three passes that each gain less than a quarter. Objects that changed after the
  first pass are loaded but not counted, or a prefix with writers would never converge.
- **Rejected.** `Locate` for each key: it asks all 900 nodes, and cannot load anything. Counting by the tier of a directed read alone: each read of a bulk segment
  is a use that rewrites it on disk, which competes with the segments that are still to be stored.
