# A damaged length in a block's file name kept a drain from ending

- **Found by** the operations tester (a model). Script: `long-block-name-blocks-drain`. It is a regression of [the fix for damaged lengths](bug-damaged-length-in-block-name.md).
- **Symptom.** `drain` waited for one block for ever, and `fsck --verify --repair` did not help. Every object was readable.
- **Cause.** Only targets have their lengths corrected. The draining node offered its greater length, so the targets' intact copies counted as too short.
- **Fix.** A node that is no target offers a damaged copy without a length. It still drops the copy only after every target has verified its own.
- **Test.** `TestDrainDropsCopyWithDamagedLength`.
- **Cost.** Such an offer starts no repair on a target. The other holders' offers do, and so does this node's once its copy is repaired.
