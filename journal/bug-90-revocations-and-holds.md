# Revocations that were forgotten, and a scan that stopped all collection

**Found by** reading the documentation. There is no script.

## A new founding under the same authority revived revoked certificates

The list was only in the cluster's metadata and data directories, and a backup omits it. `credential revoke` and `cluster remove` now
also put it into the credential files of nodes and administrators. A node adds to the cluster's list whatever its file or its directory
has, and `restore` does the same from an administrator's file. Storing the list in the backup was rejected: a read-only credential cannot
read it, and it would lack later revocations.

**What remains.** A certificate works in the new cluster if no node has a current file and no administrator has restored yet.

## A generator ignored revocation

It now fetches the list before each coordinator's handshake, and refuses while the cluster does not answer.
`TestRevocationOutlastsNewFoundingAndReachesGenerators` shows this and the above.

## A production configuration accepted fault injection

Already fixed: `TestOnlyADevelopmentNodeAcceptsFaultsAndMeasurementSwitches`.

## A read-only scan stopped all collection

Any hold skipped the whole sweep. A sweep now ignores holds that are younger than its own snapshot, so overlapping scans cannot starve
it. A hold keeps only blocks that are at most an hour newer than itself. Once the node has spooled the records, which does not wait for
the client, the hold has a Bloom filter of the snapshot's blocks and keeps only those. The filter has 48 KiB, in an attribute. Above some
200,000 blocks it saturates, and then keeps most garbage that is older than the snapshot's newest block, which is the safe side.

Asking the scan's node for the exact references was rejected, because collection would then depend on that node.

- **Tests:** `TestHoldKeepsOnlyTheBlocksOfItsSnapshot`, `TestStalledScanNarrowsItsHoldToItsBlocks`.
- **Cost:** A scan that lasts over a second writes 48 KiB to the log each minute.

The first version broke backups on full disks, which accept only 4 KiB of bookkeeping: no renewal succeeded, and the hold lapsed after five
minutes. A tester (a model) found it: `backup_on_full_disks_loses_hold`. A renewal that fails is now repeated with the filter folded to 3 KiB:
`TestScanRenewsItsHoldOnFullDisks`.
