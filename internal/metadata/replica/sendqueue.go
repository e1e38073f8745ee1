package replica

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// maxInlineSendSize is the bytes of entries that the thread of an event filters and
// encodes itself for one peer. Larger packets go out in parallel across peers.
const maxInlineSendSize = 64 << 10

type destination struct {
	to           cluster.NodeID
	trafficClass TrafficClass
}

// sendQueue keeps the packets to one traffic class of one peer in order, although they are filtered,
// encoded and written after the replica's lock is released. See journal/ordering-voters.md.
type sendQueue struct {
	environment Environment
	destination

	mutex   sync.Mutex
	packets []*packet
	// size is the bytes of the entries and transactions in packets.
	size int
	// isSending gives one thread the use of the fields below, and the duty to empty packets.
	isSending bool

	sending      []*packet
	message      message
	filterBuffer []byte
}

// addPacket queues a packet, which nothing may modify afterwards. Subscription windows
// and Raft's flow control bound the queue, because Environment.Send never blocks.
func (q *sendQueue) addPacket(added *packet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.packets, q.size = append(q.packets, added), q.size+added.getPayloadSize()
}

// flushPackets sends the queued packets, or leaves them to another thread. The caller holds no lock.
func (q *sendQueue) flushPackets() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isSending {
		return
	}
	q.isSending = true
	if q.size <= maxInlineSendSize {
		q.sendQueued()
	}
	q.isSending = len(q.packets) > 0
	if q.isSending {
		q.environment.Spawn(q.sendUntilEmpty)
	}
}

func (q *sendQueue) sendUntilEmpty() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.packets) > 0 {
		q.sendQueued()
	}
	q.isSending = false
}

// sendQueued releases mutex while it sends.
func (q *sendQueue) sendQueued() {
	q.sending, q.packets, q.size = q.packets, q.sending[:0], 0
	q.mutex.Unlock()
	defer q.mutex.Lock()
	for _, next := range q.sending {
		q.filterBuffer = q.filterBuffer[:0]
		for index := range next.Chunks {
			q.filterChunk(&next.Chunks[index])
		}
		q.message.Packet = next
		q.environment.Send(q.to, q.trafficClass, &q.message)
	}
	q.message.Packet = nil
	clear(q.sending)
}

// filterChunk reduces the entries of a chunk to the ranges that its subscriber needs.
func (q *sendQueue) filterChunk(filtered *chunk) {
	if filtered.slots == cluster.AllSlots {
		return
	}
	filtered.Sizes = make([]int, len(filtered.Entries))
	for index, entry := range filtered.Entries {
		filtered.Sizes[index] = len(entry.GetData())
		if !stream.HasTransactions(entry) {
			continue
		}
		start := len(q.filterBuffer)
		q.filterBuffer = stream.AppendFilteredBatch(q.filterBuffer, entry.GetData(), filtered.slots)
		data := q.filterBuffer[start:]
		filtered.Entries[index] = &raftpb.Entry{Index: entry.Index, Term: entry.Term, Type: entry.Type, Data: data}
	}
}

// getPayloadSize returns the bytes of the packet's transactions and unfiltered entries.
func (p *packet) getPayloadSize() (size int) {
	addEntries := func(entries []*raftpb.Entry) {
		for _, entry := range entries {
			size += len(entry.GetData())
		}
	}
	for _, m := range p.Raft {
		addEntries(m.Raft.GetEntries())
	}
	for index := range p.Chunks {
		addEntries(p.Chunks[index].Entries)
	}
	for _, transaction := range p.Transactions {
		size += len(transaction)
	}
	return size
}
