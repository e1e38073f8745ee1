package executor

import (
	"maps"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// decision is the outcome of a transaction ID.
type decision struct {
	ID       object.TransactionID
	Deadline object.Timestamp
	// DecidingSlots are those of the deciding submission. The decision answers the later
	// submissions that share one of them, which is the same rule for every
	// partition count, even if a client reuses an ID for other keys (I2).
	DecidingSlots cluster.SlotSet
	Outcome       object.Outcome
}

func (d *decision) Code(c *codec.Coder) {
	d.ID.Code(c)
	codec.Uint(c, &d.Deadline)
	codec.Uint(c, &d.DecidingSlots)
	d.Outcome.Code(c)
}

// packedDecision is a decision without pointers.
type packedDecision struct {
	version, deadline object.Timestamp
	decidingSlots     cluster.SlotSet
	// previous is one more than the index of an earlier decision with the same ID, or zero.
	previous                 int32
	resultStart, resultCount int32
	index                    uint16
	status                   object.Status
}

// decisionBucket holds the decisions whose deadlines are in one second.
type decisionBucket struct {
	// latest holds one more than the index of each ID's last decision.
	latest    map[object.TransactionID]int32
	decisions []packedDecision
	results   []object.Result
}

// decisionTable deduplicates transactions (I7). All submissions of an ID have one
// deadline, so a search reads one small bucket and expiry drops whole buckets.
type decisionTable struct {
	buckets map[time.Duration]*decisionBucket
	// expectedCount is the size of the last expired bucket, and sizes new ones.
	expectedCount int
}

func getBucketTime(deadline object.Timestamp) time.Duration {
	return deadline.GetLogTime().Truncate(time.Second)
}

// findOutcome returns the earliest outcome that answers transaction.
func (t *decisionTable) findOutcome(transaction *Ordered) (outcome object.Outcome, isDecided bool) {
	bucket := t.buckets[getBucketTime(transaction.Deadline)]
	if bucket == nil {
		return outcome, false
	}
	for number := bucket.latest[transaction.ID]; number != 0; number = bucket.decisions[number-1].previous {
		if found := &bucket.decisions[number-1]; found.deadline == transaction.Deadline &&
			found.decidingSlots.Overlaps(transaction.DecidingSlots) {
			outcome, isDecided = object.Outcome{Version: found.version, Status: found.status, Index: int(found.index)}, true
			outcome.Results = append(outcome.Results, bucket.results[found.resultStart:][:found.resultCount]...)
		}
	}
	return outcome, isDecided
}

// FindOutcome returns the recorded outcome of a transaction, which may not be stable
// yet. It waits for a running execution.
func (e *Executor) FindOutcome(
	id object.TransactionID, deadline object.Timestamp, decidingSlots cluster.SlotSet,
) (outcome object.Outcome, isDecided bool) {
	var transaction Ordered
	transaction.ID, transaction.Deadline, transaction.DecidingSlots = id, deadline, decidingSlots
	e.executionMutex.Lock()
	defer e.executionMutex.Unlock()
	return e.execution.decisions.findOutcome(&transaction)
}

func (t *decisionTable) addDecision(d *decision) {
	bucket := t.buckets[getBucketTime(d.Deadline)]
	if bucket == nil {
		bucket = &decisionBucket{latest: make(map[object.TransactionID]int32, t.expectedCount), decisions: make([]packedDecision, 0, t.expectedCount)}
		t.buckets[getBucketTime(d.Deadline)], t.expectedCount = bucket, 0
	}
	bucket.decisions = append(bucket.decisions, packedDecision{
		version: d.Outcome.Version, deadline: d.Deadline, decidingSlots: d.DecidingSlots,
		previous: bucket.latest[d.ID], status: d.Outcome.Status,
		index: uint16(d.Outcome.Index), resultStart: int32(len(bucket.results)), resultCount: int32(len(d.Outcome.Results)),
	})
	bucket.latest[d.ID], bucket.results = int32(len(bucket.decisions)), append(bucket.results, d.Outcome.Results...)
}

// dropExpired forgets the decisions whose deadlines no submission after applied can meet.
func (t *decisionTable) dropExpired(applied object.Timestamp) {
	maps.DeleteFunc(t.buckets, func(start time.Duration, bucket *decisionBucket) bool {
		isExpired := start < getBucketTime(applied)
		if isExpired {
			t.expectedCount = max(t.expectedCount, len(bucket.decisions))
		}
		return isExpired
	})
}
