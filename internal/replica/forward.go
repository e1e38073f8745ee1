package replica

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A process that forwarded busyForwardCount transactions in a round holds the
	// next ones for its packet to its parent. That adds half an interval to their
	// commits and saves a packet each, which a leader of a large site cannot afford.
	// A voter's packets are few, so it holds only at busyVoterForwardCount.
	busyForwardCount, busyVoterForwardCount = 2, 16
	// maxHeldSize bounds the bytes that a process holds (I8).
	maxHeldSize = 1 << 20
)

// forwarder takes transactions up the relay tree to a stream's leader. Any of
// them may be lost, because their coordinators send them again.
type forwarder struct {
	// count is the number of transactions since the last round.
	count atomic.Int32
	// holdUntil is the time by which a packet to the parent is expected, or zero.
	holdUntil atomic.Int64

	mutex    sync.Mutex
	held     [][]byte
	heldSize int
}

func (f *forwarder) holdTransaction(encoded []byte) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.heldSize+len(encoded) > maxHeldSize {
		return false
	}
	f.held, f.heldSize = append(f.held, encoded), f.heldSize+len(encoded)
	return true
}

func (f *forwarder) takeHeld() [][]byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	held := f.held
	f.held, f.heldSize = nil, 0
	return held
}

func (r *Replica) signalDemand() {
	r.intake.hasDemand.Store(true)
	r.wake()
}

func (r *Replica) enqueueTransaction(received *forward) {
	if int(received.Stream) < streamCount {
		r.intake.queueMutex.Lock()
		r.intake.queues[received.Stream].Add(received.Transaction)
		r.intake.queueMutex.Unlock()
		r.signalDemand()
	}
}

// forwardTransaction starts a transaction on its way. The caller holds no lock.
func (r *Replica) forwardTransaction(to route, encoded []byte) {
	f := &r.forwarder
	f.count.Add(1)
	if holdUntil := time.Duration(f.holdUntil.Load()); holdUntil == 0 || r.environment.Now() >= holdUntil || !f.holdTransaction(encoded) {
		r.sendTransaction(to, encoded)
	}
}

func (r *Replica) sendTransaction(to route, encoded []byte) {
	if to.leader == 0 {
		r.signalDemand()
	} else {
		r.send(to.leader, LaneLog, &message{Forward: &forward{Stream: uint8(to.stream), Transaction: encoded}})
	}
}

// planForwards decides at the end of a round whether to hold transactions for the next.
func (r *Replica) planForwards() {
	threshold := int32(busyForwardCount)
	if r.groups[controlGroup].IsVoter() {
		threshold = busyVoterForwardCount
	}
	var holdUntil time.Duration
	// Rounds are certain to go on only well within the linger time.
	if r.forwarder.count.Swap(0) >= threshold && r.parent != nil && r.config.CommitMode == CommitOnReceipt &&
		r.getLogTime(r.now) < r.demand.GetLogTime()+lingerDuration/2 {
		holdUntil = r.now + 3*r.schedule.interval
	}
	r.forwarder.holdUntil.Store(int64(holdUntil))
}

// passTransactions takes a child's transactions one step up, or straight to the
// leader if this process is a root or canHold is false.
func (r *Replica) passTransactions(transactions [][]byte, canHold bool) {
	for canHold && len(transactions) > 0 && r.parent != nil && r.groups[controlGroup].IsVoter() && r.forwarder.holdTransaction(transactions[0]) {
		transactions = transactions[1:]
	}
	if len(transactions) == 0 {
		return
	}
	to := r.getRoute()
	r.deferred = append(r.deferred, func() {
		for _, encoded := range transactions {
			r.sendTransaction(to, encoded)
		}
	})
}
