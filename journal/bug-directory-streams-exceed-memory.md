# Open directory streams exceed a mount's memory limit

**Found by** a model acting as tester. 800 partly read streams took a mount with a limit of 512 MiB to 1.5 GiB.

**Cause.** Each stream holds a page of up to 4,096 entries, and no budget counted those pages.

**Fix.** The mount sums them. Above 32 MiB a new page has 64 entries, so a further stream costs about 20 KiB with names of 200 bytes.

**Cost.** While idle streams hold the budget, a listing needs one request for each 64 entries.

**Test.** `TestPagesOfOpenDirectoriesShareOneBudget`.
