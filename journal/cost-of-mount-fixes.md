# What the fixes after 00d2e14 cost on the main job

**Question.** They add a table entry and a context to each commit of the mount, and an `fstat` to each write of the log. Does `booking.yaml` pay for that?

**Method.** `tierstore bench workloads/booking.yaml --interface mount --rate 28000 --warmup 6s --duration 22s`, with new seeds and a site killed, on 32 vCPUs of a shared host.
Six runs of 00d2e14 alternated with three each of 9d9729d1 and 43c8116c. *Withheld* is the time for which the vCPUs waited for the host.

| Withheld, s | 00d2e14: operations per cluster CPU second | After the fixes |
| --- | --- | --- |
| Under 25 | 2,049, 1,988, 2,012, 1,926; three met the SLO | 2,022; met |
| 37 to 44 | 1,823; met | 1,801; missed |
| 105 to 115 | | 1,817, 1,798; missed |
| 156 to 251 | 1,739; void, 0.4% failed | 1,727, 1,667; void, 5% and 9% failed |

No run had a violation.

**Result.** At equal withheld time the cost is about 1% of the processor time. The later builds met the SLO in one run of six, against four of six, but the host withheld over 40 s in five of their runs and in one of the others.
So these runs do not exclude a loss of latency, or a worse reaction to a starved host.
