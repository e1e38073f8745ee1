# The Go client's `Update` returned the error of an inconsistent attempt

- **Found by:** the history tester (a model). Script: `update_returns_error_of_inconsistent_attempt`.
- **Symptom:** A function that read one key twice, and formatted the error with `%v`, failed in 4 of 151 calls beside a writer.
- **Cause:** The second read returned the conflict, but the `Tx` forgot it, and a single condition needs no validation.
- **Fix:** The `Tx` keeps the conflict. `Commit` returns it, and `Update` retries.
- **Test:** `TestUpdateRetriesAConflictThatItsFunctionHides`.
