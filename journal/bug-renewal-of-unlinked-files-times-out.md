# The renewal of many unlinked open files times out

**Found by** a model that read the log of a test on an overloaded machine: `renew unlinked files` had reached its timeout with 1,000 open files.

**Cause.** The hourly renewal made one commit after another within one timeout of 10 s. At 60 ms a commit that reaches about 170 files, and the nodes delete an unlinked file that has not been renewed for 24 h.
So a mount that kept many hundreds of them open for a day could lose some. That loss is inferred, and was not run.

**Fix.** 64 renewals run at a time, as the first holds do. By the same arithmetic a round then reaches about 10,000 files.

**Test.** `TestUnlinkedFilesAreRenewedConcurrently`.

**Second fix.** That only moved the limit. The hourly round now fills a queue, of which each 5 s check renews up to 1,024 files. A file goes to the end if it had no time or a transient failure.
So no timeout ends a round, and the limit is millions of files a day (calculated). A hold that is younger than an hour is skipped. The test is `TestRenewalContinuesAfterItsTimeout`.

In the run that showed the bug, `TestEachOfManyUnlinkedOpenFilesGetsItsHold` timed out. Its 1,000 holds needed more than one round, and the renewal of those just added took 11 of its 30 s.
