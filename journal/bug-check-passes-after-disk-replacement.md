# `status --check` passed just after a disk was replaced

- **Found by** a model acting as tester. A script replaced one node's disk after another, and waited for `status --check` after each. The check passed with the new disk empty, and up to 44 of 100 objects were lost.
- **Cause.** Only a loop checked the identity of each disk, once a second. The probe of a status read from the missing disk, took the errors for temporary, and left the old index in place.
- **Fix.** Each probe checks the identity and detaches the disk, as that loop does. Unlike the listing and the sample, that check has no idle time.
- **Cost.** One `stat` of each disk for each status.
- **Test.** `TestProbeNoticesReplacedDisk`.
