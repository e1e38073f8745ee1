# Concurrent removals left an empty lock queue

- **Found by** an intermittent test failure. `TestDeadWaiterDoesNotBlockLock` waits for the deletion of a queue.
- **Cause.** A waiter that leaves deletes the queue if it is the only one, and otherwise clears its slot. Two waiters that left at once each read both
  slots, so each cleared its own and nobody deleted the object. No lock was affected, but the object stayed until the next contention for that file.
- **Fix.** After clearing its slot, a waiter reads the queue again and deletes it if it is empty. The later of two removals sees both.
- **Test.** `TestConcurrentRemovalsDeleteQueue` holds both commits until both have read.
- **Cost.** One more read in the background for each waiter that leaves others behind.
