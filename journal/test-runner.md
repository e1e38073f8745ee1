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
