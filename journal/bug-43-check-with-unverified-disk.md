# Bug 43: the check passed with deleted or unverified block files

**Found by** a tester (a model), with `status_passes_with_unread_damage`, `alarm_ends_before_verification`.

**Fix** (40dafe5). The alarm lasts through verification, and deleted files are noticed.

**Test.** `TestSuspicionLastsUntilEveryCopyIsVerified`. It was not run without the fix.

**Second fix.** Each status reads up to eight random copies, or about 4 MiB, from the device, for at most 5% of the time. Any damage
starts a verification of the whole disk, so damage to many files is found at once.
`TestStatusNoticesWidespreadDamageThatNoClientHasRead` failed without it.

**Third fix.** The storage tester (a model) showed with `slow_probe_blinds_check` that a pause of 2 s made the probes idle for 40 s. The idle time is now
also limited by the blocks listed and the bytes read. `TestPauseOfTheDiskDoesNotSuspendLaterProbes` failed without that.

**Open.** One corrupt copy among many can be known only by reading it, and a status cannot read every disk. That takes `fsck --verify` or the
scrubber. `TestStatusNoticesOneDamagedCopyThatNothingHasRead` is expected to fail.

**The script still fails now and then on a busy machine.** An instrumented copy failed in 1 of 4 runs. In that one the copy that the `get` was meant to read was still damaged
too, and the node had started no verification. So the node knew of no damage, which is the open case above. The read bypassed the node, or the file was one of the 36 surplus copies in its site.
