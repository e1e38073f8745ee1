package stream

import (
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// targetBatchSize is the size in bytes at which a batch is split.
	targetBatchSize = 1 << 20
	// maxBatchSubmissionCount leaves a full batch some versions for its directory checks.
	maxBatchSubmissionCount = object.MaxBatchLength - 16
	// maxQueueSize bounds the bytes that await a batch (I8).
	maxQueueSize = 64 << 20
)

// sealedBatch is an encoded Batch whose header is not set yet.
type sealedBatch struct {
	data        []byte
	bodyHash    uint64
	submissions [][]byte
	// size is the bytes of submissions.
	size int
}

// sealBatch assembles the submissions that are intact. The coordinators of the others send them again.
func sealBatch(submissions [][]byte, assemble func(submissions [][]byte) []byte) sealedBatch {
	batch := sealedBatch{submissions: submissions}
	encodings := make([][]byte, len(submissions))
	for index, submission := range submissions {
		encodings[index], batch.size = submission[:max(0, len(submission)-ChecksumSize)], batch.size+len(submission)
	}
	for hasDamage := true; hasDamage; {
		batch.data, hasDamage = slices.Grow(assemble(encodings), ChecksumSize), false
		batch.bodyHash = hashBody(batch.data)
		for index, submission := range submissions {
			if encodings[index] != nil && VerifySubmission(submission) == nil {
				encodings[index], hasDamage = nil, true
			}
		}
	}
	return batch
}

// Queue holds the submissions, with their checksums, that a leader has yet to propose. Add and AddAlone may be
// called concurrently with any method, and the others by one goroutine at a time.
type Queue struct {
	sealed []sealedBatch

	mutex    sync.Mutex
	unsealed [][]byte
	// assembled holds the batches of AddAlone until the next Seal.
	assembled []sealedBatch
	// size is the bytes of all submissions.
	size int
}

// Add queues submission, or drops it if the queue is full. Its coordinator then sends it again.
func (q *Queue) Add(submission []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.size < maxQueueSize {
		q.unsealed, q.size = append(q.unsealed, submission), q.size+len(submission)
	}
}

// FillsBatch reports whether submission is large enough for AddAlone.
func FillsBatch(submission []byte) bool { return len(submission) >= targetBatchSize }

// AddAlone is Add that first assembles a batch of submission alone, so that Seal does not delay the stream for it.
func (q *Queue) AddAlone(submission []byte, assemble func(submissions [][]byte) []byte) {
	batch := sealBatch([][]byte{submission}, assemble)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.size < maxQueueSize {
		q.assembled, q.size = append(q.assembled, batch), q.size+batch.size
	}
}

// Seal makes batches of the submissions so far, so that Cut need not copy them.
// assemble takes submissions without their checksums, omits the nil ones, and returns an encoded Batch with any header.
func (q *Queue) Seal(assemble func(submissions [][]byte) []byte) {
	q.mutex.Lock()
	submissions := q.unsealed
	q.unsealed = make([][]byte, 0, min(len(submissions), maxBatchSubmissionCount))
	q.sealed, q.assembled = append(q.sealed, q.assembled...), nil
	q.mutex.Unlock()
	for len(submissions) > 0 {
		count, size := 0, 0
		for count < min(len(submissions), maxBatchSubmissionCount) && size < targetBatchSize {
			size += len(submissions[count])
			count++
		}
		q.sealed = append(q.sealed, sealBatch(submissions[:count], assemble))
		submissions = submissions[count:]
	}
}

// Drain removes and returns all submissions.
func (q *Queue) Drain() (submissions [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, batch := range slices.Concat(q.sealed, q.assembled) {
		submissions = append(submissions, batch.submissions...)
	}
	submissions = append(submissions, q.unsealed...)
	q.sealed, q.unsealed, q.assembled, q.size = nil, nil, nil, 0
	return submissions
}

// IsEmpty reports whether no submission is queued.
func (q *Queue) IsEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.sealed)+len(q.unsealed)+len(q.assembled) == 0
}

// CountAdmitted returns the number of the oldest sealed batches for whose sizes admit returns true.
func (q *Queue) CountAdmitted(admit func(size int) bool) (count int) {
	for count < len(q.sealed) && admit(len(q.sealed[count].data)) {
		count++
	}
	return count
}

// Cut passes the oldest sealed batch, or an empty one, to propose, and removes it if that returns true.
func (q *Queue) Cut(header Header, propose func([]byte) bool) bool {
	if len(q.sealed) == 0 {
		return propose(newEmptyBatch(header))
	}
	batch := q.sealed[0]
	codec.Append(batch.data[:0], &header)
	data := appendBatchChecksum(batch.data, 0, batch.bodyHash)
	if hashBody(batch.data) != batch.bodyHash {
		// Its coordinators send its submissions again.
		data = newEmptyBatch(header)
	}
	if !propose(data) {
		return false
	}
	q.sealed = slices.Delete(q.sealed, 0, 1)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.size -= batch.size
	return true
}
