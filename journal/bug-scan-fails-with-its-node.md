# A scan or backup failed in a rolling restart, and when its site was cut off

- **Found by:** two testers (models), as leads.
- **Symptom:** On nine processes, a slowly read backup of 76 MB failed in a rolling restart, in a cut of its site and in a pause of it.
  Short backups that started during the cut or the pause failed too, although the client knew the other sites.
- **Cause:** One node held the records and the hold on garbage collection until the last visit, and nothing was retried.
- **Fix:**
  - The client fetches the records before the first visit, into memory and an unlinked file. Until then it can start again on any node,
    with a new snapshot.
  - The hold's key derives from the scan's ID. Another node that gets a keep-alive copies the hold and renews the copy, and a node that
    stops leaves its holds. No message changed; a node of 7b03bd1 refuses that keep-alive, and the hold then lasts four more minutes.
- **Rejected:** Continuing the snapshot on another node: executors keep seconds of history, and a rolling restart uses up any standbys.
  Starting the whole backup again, which a pipe cannot do. Renewing the original hold, which a cut-off node deletes when it returns.
- **Tests:** `TestScanOutlastsItsNode`, `TestScanStartsAgainBeforeItsFirstVisit`, `TestOtherNodeRenewsTheHoldOfAScan`. The three slow backups
  now verify, and 0 of 344 short ones failed, against 2 of 330.
- **Cost:** The first visit waits for all records, or for 1 GiB of them, even if the visitor then stops. They pass through `$TMPDIR` unencrypted.
- **Not solved:** Records beyond 1 GiB or a quarter of the free space still need their node. `TestScanBeyondItsSpoolOutlastsItsNode` is expected
  to fail.
