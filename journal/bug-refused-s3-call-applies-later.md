# A conditional PUT that ended with 412 applied afterwards

- **Found by:** the history tester (a model). Script: `s3_refused_call_applies_later`.
- **Symptom:** An SDK's first attempt waited in a paused site, and its retry got 412 elsewhere. Once the key was deleted, the first attempt created it.
- **Cause:** A refusal recorded nothing, so the first attempt's conditions could hold again.
- **Fix:** A 404, 409, 412 or `InvalidPart` for a write with an invocation ID first commits a receipt with that refusal, which every other attempt
  then returns. A refused delete commits its ordinary receipt.
- **Rejected:** Doing so only if `amz-sdk-request` names a retry: a load balancer repeats the first attempt unchanged.
- **Test:** `TestNoAttemptAppliesAfterARefusal`.
- **Cost:** Such a refusal takes a commit. Its receipt has format 2, which an endpoint of 7b03bd1 answers with a 500, without applying the attempt.
