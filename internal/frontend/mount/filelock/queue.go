package filelock

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
)

// The calls that wait for a file's locks record themselves in a queue object,
// and nobody takes a lock that an earlier one could take. The queue decides only
// the order, so its writes have no conditions and cannot starve. A call whose
// slot is overwritten takes another.
const (
	lockQueueFormatVersion = 1
	// A slot holds the length of a lockWaiter and then its encoding, or zeros.
	queueSlotSize, queueSlotCount = 64, 256
	// maxYieldTime is how long a free lock is kept for a waiter, which may be dead.
	maxYieldTime = time.Second
	// callRestartTime is how long an interrupted call keeps its position.
	callRestartTime = 250 * time.Millisecond
)

// lockWaiter is one entry of the queue.
type lockWaiter struct {
	// ticket is the wall time at which the call began.
	ticket    uint64
	requested lockRange
	// slotIndex is not encoded.
	slotIndex int
}

// Code implements codec.Message.
func (w *lockWaiter) Code(c *codec.Coder) {
	codec.FormatVersion(c, "lock queue", lockQueueFormatVersion)
	codec.Fixed64(c, &w.ticket)
	w.requested.Code(c)
}

// precedes reports whether the call with ticket must let w have its lock first. A call that has not waited yet follows every waiter.
func (w *lockWaiter) precedes(requested *lockRange, ticket uint64, hasWaited bool) bool {
	isConflicting := w.requested.overlaps(requested) && (w.requested.isExclusive || requested.isExclusive)
	return isConflicting && (w.ticket < ticket || !hasWaited)
}

// yieldTimer measures how long the waiter with one ticket has been let go first.
type yieldTimer struct {
	ticket uint64
	// startedAt is a clock time.
	startedAt time.Duration
}

// hasExpired reports whether every call for maxYieldTime has had ticket.
func (t *yieldTimer) hasExpired(ticket uint64) bool {
	now := clock.Now()
	if ticket != t.ticket {
		*t = yieldTimer{ticket, now}
	}
	return now-t.startedAt > maxYieldTime
}

// decodeLockQueue skips the slots that hold no waiter of this format.
func decodeLockQueue(data []byte) (waiters []lockWaiter) {
	for index := range len(data) / queueSlotSize {
		slot, waiter := data[index*queueSlotSize:][:queueSlotSize], lockWaiter{slotIndex: index}
		if length := int(slot[0]); length > 0 && length < queueSlotSize && codec.Decode(slot[1:1+length], &waiter) == nil {
			waiters = append(waiters, waiter)
		}
	}
	return waiters
}

// queuedCall is a lock call's position in the queue.
type queuedCall struct {
	volume     *Volume
	descriptor Descriptor
	// key is that of the queue, or empty until the first read of the tables. directory is the prefix of the second table.
	key, directory string
	ticket         uint64
	// waiters is the queue at the latest attempt.
	waiters []lockWaiter
	// A call that has waited only for locks of its own mount is not enqueued.
	hasWaited, isEnqueued bool
	// expiry finishes an interrupted call that is not restarted.
	expiry *time.Timer
}

func newQueuedCall(v *Volume) *queuedCall {
	return &queuedCall{volume: v, ticket: uint64(time.Now().UnixNano())}
}

// lockCallIdentity recognizes a call that its thread repeats after a signal.
type lockCallIdentity struct {
	fileID    uint64
	threadID  uint32
	requested lockRange
}

// callTable keeps the positions of interrupted calls.
type callTable struct {
	volume *Volume
	// interruptedCalls maps a lockCallIdentity to its *queuedCall.
	interruptedCalls sync.Map
}

// resumeCall returns the position of the interrupted call with identity, or else a new one.
func (t *callTable) resumeCall(identity lockCallIdentity) *queuedCall {
	interrupted, _ := t.interruptedCalls.LoadAndDelete(identity)
	call, isFound := interrupted.(*queuedCall)
	if isFound && call.expiry.Stop() {
		return call
	}
	return newQueuedCall(t.volume)
}

// endCall leaves the queue, but keeps the position of an interrupted call for callRestartTime.
// Otherwise a process with a periodic signal would never reach the front.
func (t *callTable) endCall(identity lockCallIdentity, call *queuedCall, isInterrupted bool) {
	if !isInterrupted {
		call.finish()
		return
	}
	call.expiry = time.AfterFunc(callRestartTime, func() {
		t.interruptedCalls.CompareAndDelete(identity, call)
		call.finish()
	})
	t.interruptedCalls.Store(identity, call)
}

func (c *queuedCall) findWaiter(ticket uint64) int {
	return slices.IndexFunc(c.waiters, func(waiter lockWaiter) bool { return waiter.ticket == ticket })
}

func newSlotWrite(key string, slotIndex int, encoded []byte) []clientcore.Mutation {
	slot := make([]byte, queueSlotSize)
	slot[0] = byte(copy(slot[1:], encoded))
	// The append creates the object.
	return []clientcore.Mutation{
		clientcore.Append(key, clientcore.Value{}), clientcore.Patch(key, int64(slotIndex*queueSlotSize), clientcore.Bytes(slot)),
	}
}

func newQueueRead(key string) clientcore.ReadRequest {
	return clientcore.ReadRequest{Key: key, Length: queueSlotCount * queueSlotSize}
}

func (c *queuedCall) writeSlot(w waiter, slotIndex int, encoded []byte) error {
	_, err := c.volume.Commit(w, clientcore.Transaction{Mutations: newSlotWrite(c.key, slotIndex, encoded)})
	return err
}

// enqueue records the call unless the latest attempt has found it, or no free
// slot. A failure costs only its position.
func (c *queuedCall) enqueue(w waiter, requested lockRange) {
	if c.findWaiter(c.ticket) >= 0 || len(c.waiters) >= queueSlotCount/2 {
		return
	}
	for {
		// Low indexes keep the object small.
		slotIndex := rand.N(min(queueSlotCount, 2*len(c.waiters)+16))
		if !slices.ContainsFunc(c.waiters, func(other lockWaiter) bool { return other.slotIndex == slotIndex }) {
			c.isEnqueued = true
			_ = c.writeSlot(w, slotIndex, codec.Append(nil, &lockWaiter{ticket: c.ticket, requested: requested}))
			return
		}
	}
}

// removeWaiter frees the slot of ticket in the background, and deletes an empty queue.
func (c *queuedCall) removeWaiter(ticket uint64) {
	// The background task must not share c.waiters with the caller.
	current := &queuedCall{volume: c.volume, key: c.key}
	go c.volume.RunInBackground("leave a lock queue", func(w waiter) error { return current.freeSlot(w, ticket) })
}

func (c *queuedCall) readWaiters(w waiter) error {
	results, err := c.volume.Client.ReadMany(w.GetContext(), newQueueRead(c.key))
	if err == nil {
		c.waiters = decodeLockQueue(results[0].Data)
	}
	return err
}

// freeSlot removes ticket from the queue, and deletes the queue if no waiter remains.
func (c *queuedCall) freeSlot(w waiter, ticket uint64) error {
	err := c.readWaiters(w)
	index := c.findWaiter(ticket)
	if err != nil || index < 0 {
		return err
	}
	if len(c.waiters) > 1 {
		if err := c.writeSlot(w, c.waiters[index].slotIndex, nil); err != nil {
			return err
		}
		// The other waiters may have been removed concurrently, each after a read that still found ticket.
		if err := c.readWaiters(w); err != nil || len(c.waiters) > 0 {
			return err
		}
	}
	_, err = c.volume.Commit(w, clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Delete(c.key)}})
	return err
}

func (c *queuedCall) finish() {
	if c.isEnqueued {
		c.removeWaiter(c.ticket)
	}
}

// mustYield reports whether an earlier call, which none of locks blocks, conflicts
// with requested. It requires f.mutex.
func (c *queuedCall) mustYield(f *lockedFile, locks []lockRange, requested *lockRange) bool {
	var first *lockWaiter
	for index := range c.waiters {
		other := &c.waiters[index]
		if other.precedes(requested, c.ticket, c.hasWaited) && (first == nil || other.ticket < first.ticket) && findConflict(locks, &other.requested) == nil {
			first = other
		}
	}
	if first == nil {
		return false
	}
	if f.yield.hasExpired(first.ticket) {
		c.removeWaiter(first.ticket)
		return false
	}
	return true
}
