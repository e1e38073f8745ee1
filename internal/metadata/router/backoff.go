package router

import (
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// maxWastedBytesPerSecond is shared by all nodes of the cluster.
	maxWastedBytesPerSecond = 16 << 20
	maxSubmitBackoff        = 3 * time.Second
)

// submitBackoff refuses large transactions locally after others were rejected or resent.
// A metadata node rejects a transaction only once it has received it, so the retries
// of hundreds of nodes would otherwise fill its link (journal/node-count.md).
type submitBackoff struct {
	// endsAt is a time.Duration on the monotonic clock.
	endsAt atomic.Int64
}

// recordRejectedBytes notes a transaction of byteCount that was rejected or must be sent again.
func (b *submitBackoff) recordRejectedBytes(now time.Duration, byteCount, nodeCount int) {
	delay := time.Duration(float64(byteCount) * float64(nodeCount) / maxWastedBytesPerSecond * float64(time.Second))
	for admission.IsLargeCommit(byteCount) {
		previous := b.endsAt.Load()
		if b.endsAt.CompareAndSwap(previous, int64(min(max(now, time.Duration(previous))+delay, now+maxSubmitBackoff))) {
			return
		}
	}
}

// check returns object.ErrOverloaded if a transaction of byteCount must not be sent yet.
func (b *submitBackoff) check(now time.Duration, byteCount int) error {
	if remaining := time.Duration(b.endsAt.Load()) - now; remaining > 0 && admission.IsLargeCommit(byteCount) {
		return fmt.Errorf("transaction of %d bytes not sent: the metadata service is congested, so large ones are refused for %v: %w",
			byteCount, remaining.Round(time.Millisecond), object.ErrOverloaded)
	}
	return nil
}
