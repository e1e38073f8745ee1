# Bug 43: the check passed with deleted or unverified block files

**Found by** a tester (a model), with `status_passes_with_unread_damage`, `alarm_ends_before_verification`.

**Fix** (40dafe5). The alarm lasts through verification, and deleted files are noticed. Corrupt content that nothing has read still passes.

**Test.** `TestSuspicionLastsUntilEveryCopyIsVerified`. It was not run without the fix.
