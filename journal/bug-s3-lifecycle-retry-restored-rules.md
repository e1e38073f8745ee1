# A retried PutBucketLifecycleConfiguration restored deleted rules

- **Found by** a model acting as tester. The first response was lost, another client deleted the rules, and the retry of boto3 put them back.
- **Cause.** Changes of the lifecycle rules wrote no receipt.
- **Fix.** They commit with a receipt, like every other write. For that, one internal record may follow the change of a policy in its transaction.
- **Cost.** One receipt for each change.
- **Test.** `TestRetryOfLifecycleChangeKeepsLaterChange`.
