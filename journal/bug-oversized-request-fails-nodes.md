# A request over 32 MiB marked every node unhealthy

- **Found by:** the client tester (a model), as a lead.
- **Symptom:** A listing with a prefix of 32 MiB took 10 s and gave `ErrUnavailable`. Meanwhile the client suspected each node in turn.
- **Cause:** The transport refuses such a message with `ErrNotSent`, which the client took for the node's failure.
- **Fix:** The call ends at once with `ErrTooLarge`.
- **Test:** `TestOversizedRequestIsNoFailureOfTheNodes`.

## Two other leads

- **Conditions on stored bytes count twice (open).** 5 MiB of `IfBytes` on an object in blocks give `ErrTooLarge`, because the node adds the
  same bytes to the log entry as hints. Sharing them needs a new format of the entry, which was not tried.
  `TestConditionsOnStoredBytesCountOnce` is expected to fail.
- **A V2 URL can outlive 7 days.** It has no time of signing, so the endpoint can only refuse an expiry that is over 7 days away, which it does.
  A URL with a later expiry works in the last 7 days before it.
