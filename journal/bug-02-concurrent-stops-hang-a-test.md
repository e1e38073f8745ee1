# Bug 2: two goroutines of a test stopped the same node

- **Found by:** `TestCachesKeepTheirLimitsPrefetchAndSurviveARestart`, which hung for 19 minutes in a full run.
- **Symptom:** One goroutine waited in `waitid` for a node that was running.
- **Cause:** The test, not the product. Its sampler and its main goroutine each sent `SIGSTOP` and waited, and the kernel
  reports a stop once.
- **Fix:** A mutex serializes them. No limit or assertion has changed, and each walk now sees a stopped node.
