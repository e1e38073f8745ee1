# A program held a lock whose call had failed

**Found by** a model acting as tester.

**How it showed.** The serving process crashed between the grant of a lock and its reply. The call returned `ECONNABORTED`, and the next worker took the lock back from its record. The program never freed it.

**Cause.** Each lock request that the kernel sent again was refused without a look at the descriptor.

**Fix.** It succeeds if the descriptor's record has that lock in that mode, as if the reply had been sent just before the crash. If the crash has lost the lock, the holder is fenced until its unlock like any other.
A call that was still waiting gets `ECONNABORTED` as before.

**Rejected.** Running the call again. A repeated `flock` fails if the lock has been lost meanwhile, and the program would again not know of it.

**Test.** `TestLockThatWasGrantedBeforeCrashSucceeds`.
