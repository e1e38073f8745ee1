package filelock

import (
	"fmt"
	"math"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// A write of the tables is a compare-and-swap, which the mount nearest to the leader would always win. So a mount
// that has lost one puts a turn into the file's queue, and no mount writes while an earlier turn is there. The
// write itself removes its turn. Like the rest of the queue, turns decide only the order.

// turnOffset is the start and end of a turn's range. No lock overlaps it, so a release without turns ignores them.
const turnOffset = math.MaxUint64

var errEarlierTurn = fmt.Errorf("another mount writes the lock tables first: %w", clientcore.ErrConflict)

func (w *lockWaiter) isTurn() bool { return w.requested.start == turnOffset }

// tableTurn orders the attempts of one change of the tables. finish must follow them.
type tableTurn struct {
	// call has a ticket from the first conflict or wait.
	call        queuedCall
	hasConflict bool
	yield       yieldTimer
}

func newTableTurn(v *Volume) *tableTurn { return &tableTurn{call: queuedCall{volume: v}} }

// waitForTurn returns nil if the session may write set now. After errEarlierTurn the caller must read the tables again.
func (t *tableTurn) waitForTurn(w waiter, sessionID uint64, set *tableSet) error {
	c := &t.call
	c.key, c.waiters = set.queueKey, set.waiters
	var first *lockWaiter
	// The ticket follows every visible one, whatever the clocks of their mounts say.
	nextTicket := uint64(time.Now().UnixNano())
	for index := range c.waiters {
		other := &c.waiters[index]
		if !other.isTurn() || other.requested.sessionID == sessionID {
			continue
		}
		nextTicket = max(nextTicket, other.ticket+1)
		if (c.ticket == 0 || other.ticket < c.ticket) && (first == nil || other.ticket < first.ticket) {
			first = other
		}
	}
	if first != nil && t.yield.hasExpired(first.ticket) {
		c.removeWaiter(first.ticket)
		first = nil
	}
	needsTurn := first != nil || t.hasConflict && c.findWaiter(c.ticket) < 0
	t.hasConflict = false
	if !needsTurn {
		return nil
	}
	if c.ticket == 0 {
		// The session's ID separates the tickets of mounts that have read the same queue.
		c.ticket = nextTicket + sessionID%1e6
	}
	c.enqueue(w, lockRange{sessionID: sessionID, start: turnOffset, end: turnOffset})
	if err := clock.Sleep(w.GetContext(), getPollDelay()); err != nil {
		return err
	}
	return errEarlierTurn
}

// getRemoval returns the mutations that end the turn, if the latest read has found it.
func (t *tableTurn) getRemoval() []clientcore.Mutation {
	c := &t.call
	index := c.findWaiter(c.ticket)
	switch {
	case index < 0:
		return nil
	case len(c.waiters) == 1:
		return []clientcore.Mutation{clientcore.Delete(c.key)}
	}
	return newSlotWrite(c.key, c.waiters[index].slotIndex, nil)
}

func (t *tableTurn) finish() { t.call.finish() }
