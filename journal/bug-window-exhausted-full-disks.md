# A history window let touch use up the reserve of full disks

- **Found by** a model acting as tester. Changes of attributes filled the disks completely, and no node served after a restart.
- **Cause.** Such a change counted as adding nothing, but each retained the whole inline value. A window of the whole store also retained every lock record.
- **Fix.** While a policy covers a key, every change of it but a deletion counts as a rename does, and is refused below half of the reserve. A window retains no internal key.
- **Cost.** Truncations and changes of mode under a snapshot or window fail there too.
- **Test.** `TestWindowLetsNoChangeUseUpAFullDisk`.
