package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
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

// holdTransactions returns the transactions for which there is no room.
func (f *forwarder) holdTransactions(transactions [][]byte) [][]byte {
	for len(transactions) > 0 && f.holdTransaction(transactions[0]) {
		transactions = transactions[1:]
	}
	return transactions
}

func (f *forwarder) takeHeld() [][]byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	held := f.held
	f.held, f.heldSize = nil, 0
	return held
}

func (c *coordinator) signalDemand() {
	c.hasDemand.Store(true)
	c.waker.wake()
}

func (c *coordinator) enqueueTransactions(received *forward) {
	if int(received.Stream) >= streamCount {
		return
	}
	queue := &c.queues[received.Stream]
	for _, encoded := range received.Transactions {
		if !stream.FillsBatch(encoded) {
			queue.Add(encoded)
			continue
		}
		c.config.Environment.Spawn(func() {
			queue.AddAlone(encoded, c.assembleBatch)
			c.signalDemand()
		})
	}
	c.signalDemand()
}

func (c *coordinator) assembleBatch(submissions [][]byte) []byte {
	return executor.AssembleBatch(submissions, c.config.Environment.GetWallTime())
}

// forwardTransaction starts a transaction on its way. The caller holds no lock.
func (c *coordinator) forwardTransaction(to route, encoded []byte) {
	f := &c.forwarder
	f.count.Add(1)
	if holdUntil := time.Duration(f.holdUntil.Load()); holdUntil == 0 || c.config.Environment.Now() >= holdUntil || !f.holdTransaction(encoded) {
		c.sendToLeader(to, encoded)
	}
}

// flushHeld sends the held transactions straight to the leader. Those of a pack fill a packet by themselves.
func (c *coordinator) flushHeld() {
	held := c.forwarder.takeHeld()
	if len(held) > 0 {
		c.sendToLeader(c.getRoute(), held...)
	}
}

func (c *coordinator) sendToLeader(to route, transactions ...[]byte) {
	forwarded := &forward{Stream: uint8(to.stream), Transactions: transactions}
	switch to.leader {
	case 0:
		c.signalDemand()
	case c.config.Self:
		c.enqueueTransactions(forwarded)
	default:
		c.config.Environment.Send(to.leader, ClassLog, &message{Forward: forwarded})
	}
}

// planForwards decides at the end of a round whether to hold transactions for the packet
// to the parent that is expected by packetDeadline, which is zero if none is.
func (c *coordinator) planForwards(isVoter bool, packetDeadline time.Duration) {
	threshold := int32(busyForwardCount)
	if isVoter {
		threshold = busyVoterForwardCount
	}
	if c.forwarder.count.Swap(0) < threshold {
		packetDeadline = 0
	}
	c.forwarder.holdUntil.Store(int64(packetDeadline))
}

func (c *coordinator) sendTransactions(transactions [][]byte) {
	to := c.getRoute()
	for _, encoded := range transactions {
		c.sendToLeader(to, encoded)
	}
}
