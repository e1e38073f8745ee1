package stream

import (
	"encoding/binary"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

const (
	// targetBatchSize is the size in bytes at which a batch is split.
	targetBatchSize = 1 << 20
	// maxQueueSize bounds the bytes that await a batch (I8).
	maxQueueSize = 64 << 20
)

// encodedID is the start of an encoded transaction.
type encodedID [16]byte

func getEncodedID(transaction []byte) (id encodedID) {
	copy(id[:], transaction)
	return id
}

// Queue holds the transactions that a leader has yet to put into a batch.
type Queue struct {
	transactions [][]byte
	size         int
	// backlog holds the IDs of transactions while they wait for more than one batch,
	// and is nil otherwise. Their coordinators take them for lost and send copies.
	backlog map[encodedID]bool
}

// Add queues transaction, or drops it if the queue is full or its ID is in the
// backlog. Its coordinator then sends it again, unless it sees that ID's outcome.
func (q *Queue) Add(transaction []byte) {
	if q.size >= maxQueueSize || q.backlog != nil && q.backlog[getEncodedID(transaction)] {
		return
	}
	q.transactions, q.size = append(q.transactions, transaction), q.size+len(transaction)
	if q.backlog != nil {
		q.backlog[getEncodedID(transaction)] = true
	}
}

// Drain removes and returns all transactions.
func (q *Queue) Drain() [][]byte {
	transactions := q.transactions
	*q = Queue{}
	return transactions
}

// IsEmpty reports whether no transaction is queued.
func (q *Queue) IsEmpty() bool { return len(q.transactions) == 0 }

// IsOverfull reports whether the queue may need more than one batch.
func (q *Queue) IsOverfull() bool {
	return len(q.transactions) > object.MaxBatchLength || q.size > targetBatchSize
}

// Cut passes one batch of the oldest transactions, possibly none, to propose, and
// removes them if it returns true. It adds none after they have reached room bytes,
// and returns the room that remains.
func (q *Queue) Cut(header Header, room int, propose func([]byte) bool) (remainingRoom int, ok bool) {
	count, size := 0, 0
	for count < min(len(q.transactions), object.MaxBatchLength) && size < min(room, targetBatchSize) {
		size += len(q.transactions[count])
		count++
	}
	buffer := make([]byte, 0, HeaderSize+size+(count+1)*binary.MaxVarintLen32)
	if !propose(codec.Append(buffer, &Batch{Header: header, Transactions: q.transactions[:count]})) {
		return room, false
	}
	for index := 0; index < count && q.backlog != nil; index++ {
		delete(q.backlog, getEncodedID(q.transactions[index]))
	}
	clear(q.transactions[:count])
	q.transactions, q.size = q.transactions[count:], q.size-size
	if q.IsEmpty() {
		q.backlog = nil
	} else if size >= room && q.backlog == nil {
		waiting := q.Drain()
		q.backlog = make(map[encodedID]bool, len(waiting))
		for _, transaction := range waiting {
			q.Add(transaction)
		}
	}
	return room - size, true
}
