# A check of the references dropped a missing block whose key had changed

**Found by** reading, and shown by the storage tester (a model) with `rename_hides_missing_blocks_from_drain`: beside renames, `drain` and
`remove` succeeded although stopped nodes had the only copies.

**Cause.** A block without a copy may have been collected during the check, so its owner looked up one key that had referred
to it. A renamed key, or an overwritten one of the many in a pack, made the block seem collected.

**Fix.** If any block has no copy, the round scans all partitions again at a later snapshot. A block that is still referenced then cannot have been collected.

**Test.** `TestCheckReportsAMissingBlockExactlyIfItIsStillReferenced` failed without the fix.

**Cost.** A second scan in such a check.
