# The retry of an applied `UploadPart` got 404

- **Found by** a model that read the code. The upload had been completed or aborted between the two attempts.
- **Cause.** The handler returned the error of its first read without looking for a receipt. A 404 promises that no attempt has applied.
- **Fix.** That error goes through `resolveRefusal`, as every other does. With a receipt, the endpoint verifies the body and repeats the response.
- **Test.** `TestRetryOfPartRepeatsItsResponseAfterTheUploadHasEnded`.
