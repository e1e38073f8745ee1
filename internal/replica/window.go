package replica

import (
	"math"
	"time"

	"tierstore.example/tierstore/internal/stream"
)

// After a failover a leader gets the writes of the whole stall, several times over.
// Sent at once, they can queue on a link for longer than a lease. With no voter to
// spare that ends every lease and term, and each election brings another copy of the
// writes. Such a leader therefore appends only as fast as its stream commits. With more
// voters that would only slow the recovery. See journal/leader-window.md.
const (
	// The bytes of a stream that may be uncommitted (I8) are minWindow plus those of the
	// last windowDuration of committed batches. They grow while commits take less than that.
	minWindow      = 1 << 20
	windowDuration = 120 * time.Millisecond
	// spreadDuration is the least time over which a window is sent. In one piece it
	// would occupy one link of the relay tree at a time.
	spreadDuration = 40 * time.Millisecond
)

// getWindowRoom returns the bytes of transactions that a stream may be given in this interval.
func (r *Replica) getWindowRoom(index int) int {
	if r.countConnectedVoters() > stream.Quorum {
		return math.MaxInt
	}
	feed := r.feeds[index]
	committed, last := feed.GetCommitted(), feed.GetLast()
	window := minWindow + feed.GetSize(feed.FindThrough(committed.Timestamp.Add(-windowDuration)).Index, committed.Index)
	// A late tick stands for the intervals that it has missed.
	elapsed := min(max(r.getLogTime(r.now)-last.Timestamp.GetLogTime(), r.schedule.interval), spreadDuration)
	return int(min(window-feed.GetSize(committed.Index, last.Index), window*int64(elapsed)/int64(spreadDuration)))
}
