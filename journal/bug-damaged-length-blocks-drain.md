# A damaged length in a block's file name keeps a drain from ending (open)

- **Found by** the operations tester (a model). Script: `long-block-name-blocks-drain`. It is a regression of [the fix for damaged lengths](bug-damaged-length-in-block-name.md), which stays because reads failed for good without it.
- **Symptom.** `drain` waits for one block for ever, and `fsck --verify --repair` does not help. Every object is readable.
- **Cause.** Only targets have their lengths corrected. The draining node offers its greater length, so the targets' intact copies count as too short.
- **What failed** (9eab81f, reverted). A node that is no target offered a damaged copy without a length. A tester (a model) then lost an object with `damaged_copies_dropped`:
  with a short name on one holder and a flipped byte on the other two, the whole copies were dropped in favor of truncated ones. Commit 7b03bd1 loses it too.
- **Not tried.** Offering the length that the file's size supports. The same tester saw `fsck --verify` pass although every copy was shorter than the object's extent.
- **Test.** `TestDrainDropsCopyWithDamagedLength` is expected to fail.
