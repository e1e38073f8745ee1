# `BorrowAt` panicked with the largest length

- **Found by:** the store tester (a model). Script: `borrow_at_maximum_length_panics`.
- **Symptom:** A sequential loop that passed `math.MaxInt64` panicked at 16 MiB.
- **Cause:** The length plus the read-ahead overflowed, so no chunk was fetched.
- **Fix:** The length is clipped to the object. The other methods already did that, or take it from a buffer.
- **Test:** `TestBorrowAtAcceptsTheLargestLength`.
