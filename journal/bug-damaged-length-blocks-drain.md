# A damaged length in a block's file name kept a drain from ending

- **Found by** the operations tester (a model). Script: `long-block-name-blocks-drain`. It is a regression of [the fix for damaged lengths](bug-damaged-length-in-block-name.md), which stays because reads failed for good without it.
- **Symptom.** `drain` waits for one block for ever, and `fsck --verify --repair` does not help. Every object is readable.
- **Cause.** Only targets have their lengths corrected. The draining node offers its greater length, so the targets' intact copies count as too short.
- **What failed** (9eab81f, reverted). A node that is no target offered a damaged copy without a length. A tester (a model) then lost an object with `damaged_copies_dropped`:
  with a short name on one holder and a flipped byte on the other two, the whole copies were dropped in favor of truncated ones. Commit 7b03bd1 loses it too.
- **Not tried.** Offering the length that the file's size supports. The same tester saw `fsck --verify` pass although every copy was shorter than the object's extent.
- **Test.** `TestDrainDropsCopyWithDamagedLength` is expected to fail.

## The fix

The cause of this bug, of `fsck --verify` passing over truncated copies, and of the loss after 9eab81f is one: a length from a file name was
copied to other nodes without a look at the file.

- **The content bounds the length.** The last intact frame gives a range of lengths that differ only by trailing zeros. A holder compares its name with
  that range before it asks for a repair, and before it drops or replaces its file. A short name grows to the top of the range. Under a long name the
  copy is damaged, and is dropped once the targets verify copies that cover its last intact byte, so the drop loses no byte. It starts no repair, because a
  file that lost its end looks the same.
- **An offer has two phases:** ask, then request the repair. Only the second reads the file's last frame, and not for files that this process wrote.
- **A check knows each block's highest referenced byte.** A shorter copy counts as damaged, so truncated copies that an older release made are reported.
- **A second bug, found by reading.** A copy truncated inside its last frame was renamed to the true length, since its padding "fitted", and then served zeros as content.
  A name that fits its content now never grows; the copy is fetched again. `TestCopyThatIsTruncatedInsideItsLastFrameIsReplaced`.
- **A third.** A read gave up at the second short copy although the third was whole.
- **Rejected.** A checksum in the name: old names have none, and the migration would copy the damage. The holder's length in each read reply: it needs a protocol
  change and the same look at the file.
- **Wrong guess.** The new field of a delivery vanished in a third of the runs: calls from a node to itself were encoded at the oldest protocol version.
