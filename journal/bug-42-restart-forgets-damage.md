# Bug 42: a restart forgot known damage

**Found by** a tester (a model), with `restart_forgets_damaged_blocks`.

**Fix** (40dafe5). Damage removes the file `blocks.verified`. The check then fails until the whole disk is verified, as it does once after an upgrade.

**Test.** `TestKnownDamageSurvivesARestart`. It was not run without the fix.
