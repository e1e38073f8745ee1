# Running the tests

## Problem

`.ci/run` took 24.5 minutes on 32 cores. Linters, fault tests, other packages, race tests and release checks ran in sequence. Each
package had ten cores, however few it used, and the mount's 403 tests ran in one process.

## Options

| Option | Result |
| --- | --- |
| `go test -p N` without pinning | Not tried again: clusters with leases of milliseconds fail beside a compiler or a simulator |
| Linters and the simulator at low priority beside timed tests | Not taken: priority does not protect a sibling hardware thread or the caches |
| Parallel tests inside the mount's package | A fork flushes the descriptors of every test of the process |
| **A runner that builds everything first, and gives each job CPUs of its own** | Chosen. The mount has 16 shards of 4 CPUs, which took 25 to 78 s each. Linters and release checks are jobs like the others |

The fault tests stay one job on the whole machine, because their scenarios share the cores well in bursts. With three scenarios at
once the machine was idle for about half of the time. Four passed too and saved a minute, but the host then withheld up to 17% of the CPU time
instead of 6%. Withheld time has failed these tests before, so three stay.

## Measurements

One run each, in a fresh clone with a warm module cache.

| Runner | Fault tests | Whole run |
| --- | --- | --- |
| Before | About 480 s | 1,473 s |
| Jobs, three scenarios at once, with the added tests | 503 s | 1,090 s |
| Jobs, four scenarios at once | 440 s | 1,017 s |

The target is 13 minutes. Most jobs wait for timers rather than for CPUs, so the rest needs in-process timeout tests in virtual time, which was
not done.

**Wrong guess.** A quick check of the main module seemed enough before a merge. A new dependency broke the second module, `tools/etcdbench`, whose
`go.sum` must follow.

## A busy host

One run in three had a failure, each time of another test. A probe beside a full run recorded the steal time and the latency of `fdatasync`, and they explain ten of that
run's twelve failures. Other work was running too.

| Observation | Failures in that time | Change |
| --- | --- | --- |
| For five minutes the host withheld 30 to 50% of the CPU time. Minutes later, at the same demand, it withheld under 1% | Nine fault scenarios, all by timeouts | No scenario starts beside another, and no job beyond half of the CPUs, while the last ten seconds had over 15% (`stealtime`) |
| For 25 s, syncs took 0.5 to 4.6 s | A mount's `rmdir` had an unknown outcome. Two tests that write within the 1 s of `readpass.MaxIdleTime` had failed earlier, probably so: they passed at a load average of 700 | Clusters are in `/dev/shm`, and the runner syncs its 2 GB of binaries before the first test |

Neither costs time on a quiet host. On one that is always busy, the fault tests take three times as long and the others twice. A test that is running when a burst begins can still fail.
The tests of power loss and of full disks mount their own file systems as before. What the others lose is ext4 under the nodes, which `TMPDIR` restores.

| Rejected | Why |
| --- | --- |
| Longer timeouts, or a second attempt | They would hide a product that has become slow or fails rarely |
| `TMPDIR=/dev/shm` for every test | The differential tests compare the mount with a disk's file system, and the storage packages should meet one |

With both changes, and other work beside it, a run took 1,241 s: 99 s to build, 558 s for the fault tests on 13.5 CPUs on average, and 584 s for the rest. Its one failure was a bug of the product.
The 18 minutes are missed. Most jobs use a quarter of their CPUs, and the scenarios that are subtests run in groups that leave a slot empty. Packing either more densely
would save minutes, but that slack is what a busy host takes, so it stays.
