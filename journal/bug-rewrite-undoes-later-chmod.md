# A rewrite's fchmod undid a later chmod

- **Found by** a model acting as tester. A writer called `fchmod(0644)`, another site `chmod(0600)` a second later, and the writer's close restored 0644.
- **Cause.** The buffered mode was committed whatever had happened since.
- **Fix.** The `fchmod` or `fchown` records the committed values that it follows. The commit drops a change whose value has moved since, unless another rewrite has replaced the content: the mode of that one may have been set earlier, and must not apply to this content. Committing the `fchmod` at once was rejected, because a wider mode would expose the old content.
- **Cost.** One read for each `fchmod` or `fchown` in a rewrite of an existing file.
- **Test.** `TestLastChangeOfModeBesideRewriteStays`.
