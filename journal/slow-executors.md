# Executors on slow hosts

## Problem

In [a run on 61 machines](staged-runs.md), four of each site's six executors shared two processors, with a site down. That gave 55 evictions, 27 of them for lag,
partition copies of 8-24 s, and up to 9 s without any answer. The logs show two loops:

1. Each eviction doubled the probation, up to 8 s of unbroken health, which a starved process never has. Its partner got all lookups meanwhile, and followed.
2. With a site down, 2+2 executors are exactly durable, so each silent one added an executor elsewhere. The copy read from a starved node, and ran on a busy one.
   When the silent node returned, the surplus executor was removed, and the next silence copied it again.

I first took the copies for those of executors that the log had passed, because that is their log line. They were new executors.

## Changes

| Change | Reason | Rejected |
| --- | --- | --- |
| A gated member is evicted for a lag of 10 s instead of 1 s, and from 1 s refuses commits itself | It gets no lease while it lags, and delays no write | Never evicting it: a member whose log connection is broken would stay in the roster for good |
| Its probation stays at 1 s | The doubling protects writes from a voter that flaps | |
| A node that was connected, but lagged by 200 ms or had stalled for 250 ms, counts as working for 10 s | The log is on the disk, so waiting is safe | A longer delay for all, which [copies too late](log-on-disk.md#when-to-copy) after a partition |

In the simulator, with a site down and four gated executors that pause for up to 900 ms at a time for 12 s, the copies fell from 28 to none in both seeds. The machines were not run again.

## What remains

A partition with no working executor in any site withholds its verdicts. The executors that await them stop advancing, and refuse reads after 2 s. I infer that this caused the seconds without any answer.
