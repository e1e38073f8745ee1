# A storage node refused requests after a short pause

- **Found by** `TestWokenHolderNeverServesOldVersion`, once a developer (a model) had made it as strict as [a review](bug-93-relaxed-tests.md) asked.
- **Symptom.** After a pause of about 2 s, a node without the metadata role failed the waiting reads with `ErrUnavailable`.
- **Cause.** Its last heartbeat was older than 1.5 s, which the router took for a cut, although no heartbeat had failed.
- **Fix.** The router also measures those 1.5 s with a chain of timers, in which a pause counts as one interval, up to 4.5 s in all. Freshness does not depend on it: leases decide that.
- **Test.** That test, which failed in both coherence modes without the fix.
- **Cost.** One timer per heartbeat, which never fires on a serving node. A node that wakes in a cut-off site refuses up to 0.9 s later.
