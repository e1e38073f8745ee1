# Two storage tests failed when their process paused

**Found by** a developer (a model): each failed once on a busy machine. The counts below are with SIGSTOP for 30 to 250 ms after every 3 to 40 ms of running.
In both cases the test was wrong, and its assertions are kept.

## `TestWriteSendsNoExtraCopiesWhenAllAreLate`

- **Symptom.** `FallbackWrites` was 1 in 7 of 132 runs. In all seven, the writer had suspected a peer.
- **Cause.** A pause made a ping take over 50 ms, or 200 ms between sites. A write must replace a suspected peer. The test is about slow disks on nodes that answer.
- **Fix.** The test sets `SuspectAfter` to its maximum of 1 s. That would hide a ping that waits for the disk, so it also requires a reply to a ping while the disk is blocked.
- **Result.** 0 of 131 runs failed. It fails without `allLateDelay`. By reading, a pause of over 500 ms can still make one copy late.

## `TestDamagedCopyIsAMissAndIsRepaired`

- **Symptom.** 3 of 32 runs failed, each in another way.
- **Cause.** The test reconciles after 20 ms, so repairs and fallback copies raced with the write of its setup. The counters before the damage point to these sequences:
  - `RepairedBlocks` was already 1. The test did not wait for the repair, and wiped both intact copies.
  - A fallback copy arrived after the block had settled. The test kept that surplus copy, which was being dropped, and wiped the targets.
  - The holder had been the source of a repair, and read the deleted file through its open descriptor. The read was correct, and found no damage.
  - By reading only: a read bypasses a suspected holder, and finds no damage.
- **Fix.** The test restarts all nodes between the write and the damage, damages a target, and sets `SuspectAfter` to 1 s.
- **Result.** 0 of 100 runs failed. The three cases of reads fail if a read does not mark damage, and the other three fail without the scrubber.
