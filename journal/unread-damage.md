# `status --check` cannot know of damage that nothing has read

**Claim.** No status that answers in seconds can report one corrupt copy, and no error is possible either.

**Two runs.** Take a node with N copies and a status that reads k of them. Run A has no damage. Run B is the same, except that one sector of a copy outside those
k has changed on the medium. The disk raises nothing until the sector is read, and the inode, size and times are equal. So every system call of the status returns
the same in both runs. Failing in B means failing in A, that is, on every healthy cluster. Only k = N separates them: 20 TB at 200 MB/s is 28 hours.

**A local disk shares it.** `zpool status` and `btrfs device stats` count errors that reads and scrubs have met, and `fsck.ext4` reads no file data.

**Options.**

| Option | Result |
| --- | --- |
| Read up to 1,000 small files in each status | Passes a test with 400 blocks, finds 0.007% of single faults at 15 million, and costs 3,000 reads every 10 s on each node |
| Fail until a whole scrub has ended since the last start | Fails for a week after each restart, and is still wrong a second after the scrub |
| Say what the status knows, and bound the time that damage stays unknown | Chosen. The scrubber bounds it by `scrub_interval`, and `fsck --verify` reads everything now |

No read returns the damaged bytes: each KiB has a checksum. `TestOneDamagedCopyIsFoundByAVerifyingCheckAndByTheScrubber` tests both finders.
