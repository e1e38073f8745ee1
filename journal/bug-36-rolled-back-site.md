# A rolled-back site outvotes an acknowledged write (open)

**Found by** the core tester (a model): `rolled_back_site_loses_writes`.

**Symptom.** Site 2 is away while sites 0 and 1 acknowledge a write. Site 0 then starts from an older copy of its disks, and
serves with site 2 while site 1 is away. The write is lost, also in site 1 when that returns.

**Cause.** Only its peers' memory exposes an old disk (H21), and site 2 remembers nothing newer than the copy.

**State.** No fix has been tried. A snapshot of a whole device cannot be told from a power loss at that moment, after which two
sites must serve. A copied directory could be detected by its files' inode numbers and birth times, and the intact site could keep
and report the entries that it loses. `TestRolledBackSiteLosesNoAcknowledgedWrite` is expected to fail.
