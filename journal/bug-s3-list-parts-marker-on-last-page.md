# ListParts sent a marker on its last page

- **Found by** a model acting as tester. The paginator of the SDK for JavaScript never ended.
- **Cause.** That paginator continues while a response has `NextPartNumberMarker`, which was sent on the last page, and as 0 after it.
- **Fix.** Only a truncated page has the element. The SDK for JavaScript was not run again.
- **Cost.** None.
- **Test.** `TestLastPageOfPartsHasNoMarker`.
