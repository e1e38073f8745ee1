// Package writebehind lets a mount accept transactions before the store has committed them.
//
// A Queue evaluates each transaction with the executors' rules against its overlay, the pending states of
// the keys, and appends it to a batch. One batch is in flight at a time, and is conditioned on the states
// that its transactions have read, so the store always has a prefix of the queue. A Client reads through the overlay.
// A transaction that the overlay cannot represent is committed directly, after the queue has drained.
//
// journal/write-behind.md has the design, and docs/write-behind.md the semantics.
package writebehind
