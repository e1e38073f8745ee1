# A true IfBytes starved beside Delete plus Put

- **Found by** a model acting as tester. Beside 65 transactions a second that deleted a key and put it again, a commit with a true condition ended with `ErrUnknownOutcome`.
- **Cause.** The Delete erased the record that holds the read reservation, so the Put was not deferred.
- **Fix.** From cluster version 6 on, a mutation that creates a key which its transaction has deleted obeys and keeps the reservation of the earlier record.
- **Cost.** Such a transaction waits for the reader, as a Put does.
- **Test.** `TestReadReservationDefersDeleteWithPut`.
