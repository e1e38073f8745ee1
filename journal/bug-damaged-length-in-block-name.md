# A damaged length in a block's file name failed reads for good

- **Found by** the storage tester (a model): `damaged_block_name_passes_fsck`.
- **Symptom.** With one bit of the name flipped, reads in that site failed with `ErrInvalid`, while `fsck --verify --repair` passed.
- **Cause.** No checksum covers the length, holders ignored each other's, and one replica's `ErrInvalid` ended a search.
- **Fix.** A search ends only at the second `ErrInvalid`. Names are read only at a start, after which the other holders check their blocks with the node. If the lengths
  differ, the node reads the file, and renames it if the content fits the other length. A copy that stays too short does not count.
- **Tests.** `TestReadSkipsCopyWithDamagedLength` and `TestDamagedLengthInFileNameIsCorrected`.
- **Cost.** One more lookup in the index for each block that is checked.
- **Rejected.** Marking the copy as damaged: its repair would fetch the damaged length, and store a truncated copy with valid checksums.
- **Truncated copies.** An empty node that is offered the short length before the rename stores one. An offer of a greater length replaces it; `TestTruncatedCopyWithValidChecksumsIsReplaced`.
