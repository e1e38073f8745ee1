# Beyond 65,536 descriptors, a crash ended a lock without a fence

**Found by** a model acting as tester, on the real programs.

**How it showed.** With 65,536 descriptors open, a later one took a lock. After a crash of the worker, it and the next holder both sold a seat.

**Cause.** That descriptor had no record in the supervisor's memory, and the lock was granted anyway.

**Fix.** A descriptor without a record gets `ENOLCK`. There are now 131,072 records, so that locks in 65,536 files leave room for other descriptors. A descriptor
without a record can also lose writes unnoticed, so once every record has been used a crash takes back no lock.

**Cost.** Up to twice the memory for records, only on a mount that has had that many descriptors open.

**Test.** `TestDescriptorWithoutRecordCannotLock`.
