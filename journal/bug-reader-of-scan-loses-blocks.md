# A reader that a scan's visitor opened lost its blocks

- **Found by:** the store tester (a model). Script: `reader_from_scan_loses_blocks`.
- **Symptom:** An open reader of an object that was replaced during a long scan got `ErrExpired` 5 s after the scan.
- **Cause:** The grace period had passed under the scan's hold. The hold ended at once, up to 10 s before the reader's first retention.
- **Fix:** A scan retains the blocks of the client's open readers before it stops its session. If that fails, it lets the session time out.
- **Test:** `TestReaderOfAScanRetainsItsBlocksBeforeTheHoldEnds`.
- **Regression:** The first fix retained under the scan's context, so a canceled scan kept its node's slot for 30 s. A tester (a model) showed it
  with `cancelled_scans_block_other_scans`. The stop is now repeated in the background (`TestCanceledScanWithOpenReaderEndsItsSession`).
- **Cost:** One more request at the end of a scan, if the client has open readers.
