# Two answers of the CSI driver differed from the specification

- **Found by** a model acting as tester. Publishing a block volume gave `INVALID_ARGUMENT`, and unpublishing from the target of another volume gave `NOT_FOUND`.
- **Cause.** The first used the validation of the controller. The second is reserved for a volume that does not exist.
- **Fix.** The first gives `FAILED_PRECONDITION`. The second succeeds and changes nothing.
- **Cost.** None.
- **Test.** `TestNodeAnswersFollowTheSpecification`.
