package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// An executor that is evicted or unready for its lag leaves all its lookups to its partner, which then lags
// too. So it sheds lookups first. See journal/packet-budget.md.
const (
	// Shedding starts after sheddingHeartbeatCount heartbeats in a row with sheddingLag, which a
	// single pause does not cause.
	sheddingLag            = 200 * time.Millisecond
	sheddingHeartbeatCount = 3
	// minLookupQuota is the lookups per heartbeat and processor that are too few to be the cause of a lag. They take about
	// a fifth of its time. An executor that waits for the log or for others' verdicts gains nothing by shedding.
	minLookupQuota = 1600
	// savedQuotaHeartbeats bounds the unused part of that quota which later heartbeats may use. After a pause of the
	// process or of a link the lookups of several heartbeats arrive within one.
	savedQuotaHeartbeats = 10
)

var errLookupShed = fmt.Errorf("the executor is more than %v behind the log and sheds lookups: %w",
	sheddingLag, object.ErrOverloaded)

// lookupQuota limits the lookups from other nodes between two heartbeats. The zero value has no limit.
type lookupQuota struct {
	// limit is zero while there is none.
	offeredCount, limit atomic.Int64
	// savedCount is the lookups that are admitted beyond limit.
	savedCount atomic.Int64
	// laggingCount is the heartbeats in a row with sheddingLag. Only adjustLimit uses it.
	laggingCount int
	// processorCount is Config.ProcessorCount.
	processorCount int
}

// adjustLimit runs at each heartbeat with the longer of the lags in receiving and in applying the log.
func (q *lookupQuota) adjustLimit(lag time.Duration) {
	offeredCount, limit := q.offeredCount.Swap(0), q.limit.Load()
	minLimit := int64(minLookupQuota * max(q.processorCount, 1))
	q.savedCount.Store(min(max(q.savedCount.Load()+minLimit-offeredCount, 0), savedQuotaHeartbeats*minLimit))
	q.laggingCount++
	switch {
	case lag < sheddingLag && offeredCount <= limit/2:
		q.laggingCount, limit = 0, 0
	case lag < sheddingLag:
		q.laggingCount, limit = 0, limit+limit/8
	case q.laggingCount < sheddingHeartbeatCount && limit == 0:
	case limit == 0:
		limit = max(minLimit, offeredCount/2)
	default:
		limit = max(minLimit, min(limit, offeredCount)/2)
	}
	q.limit.Store(limit)
}

// AdmitLookup counts a lookup from another node, and returns object.ErrOverloaded if it is shed.
func (r *readService) AdmitLookup() error {
	offeredCount, limit := r.lookupQuota.offeredCount.Add(1), r.lookupQuota.limit.Load()
	if limit != 0 && offeredCount > limit+r.lookupQuota.savedCount.Load() {
		return errLookupShed
	}
	return nil
}
