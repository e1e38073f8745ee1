# One attempt scheduler and one record of peer health

The client, the router and the block store each sent a request to one peer after another. Each had its own result
channel, list of pending attempts and table of suspected peers. Two of them decided separately whether a commit may
have been submitted, on which the `ErrUnknownOutcome` guarantee rests.

| Shared | Package |
| --- | --- |
| Pending and tried peers, the bound on attempts, the wait for the next event | `attempt` |
| Which errors leave the outcome unknown, and when a rejection is not final | `attempt` |
| A peer's suspicion with its cause, expiry and failure signal | `peerhealth` |

The policies stay with their users, with their constants:

| User | Starts another attempt | Suspects a peer |
| --- | --- | --- |
| Client | When its node fails or falls silent, never because it is slow | After ticks without any reply |
| Router | After a failure or a hedge delay, which doubles | For a fixed time after a failed or overtaken request |
| Block store | After a failure, a suspicion, or a hedge delay within a budget | While a ping is overdue or has failed |

**Rejected, without a measurement.** One loop that calls a policy interface needs a hook for nearly every statement:
the client's windows and backoff, the router's permits, the block store's widening search. One failure detector would
change behaviour that was tuned separately ([failover](failover.md), [cold start](cold-start.md)).

**Not converted.** The router's first attempt has no goroutine, channel or timer, and enters the scheduler only when it
fails or is slow. A block write waits for a quorum and not for the first reply.

**The two definitions differed in one case.** The router counted every `ErrMalformed` as an unknown outcome, and the
client only a reply that it could not decode. Now it counts unless the error also matches `ErrNotSent`.
