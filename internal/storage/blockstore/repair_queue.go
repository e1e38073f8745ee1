package blockstore

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// These bound the buffers of the running repairs. Between them, the delay of pings decides.
	minFetchBytes, initialFetchBytes, maxFetchBytes = 4 << 20, 16 << 20, 48 << 20
	// maxRepairWrites bounds the syncs of repairs, which compete with those of the log and of clients.
	maxRepairWrites = 8
	// A lane holds the work of a few seconds. Holders offer the rest to other nodes, or later.
	maxPendingRepairs         = 1 << 14
	defaultPendingRepairBytes = 2 << 30
	// backlogLifetime exceeds the time after which a holder repeats a refused offer.
	backlogLifetime = time.Minute
)

// repair is a block that this node will fetch.
type repair struct {
	BlockInfo
	// ignoresPlacement keeps the repair although the node is no target of the block.
	ignoresPlacement bool
}

// repairLane holds, without duplicates, the repairs of one urgency.
type repairLane struct {
	repairs chan repair
	// pending holds the blocks that are queued or being fetched. Its value is false after cancel.
	pending      map[object.BlockID]bool
	pendingBytes int64
}

// repairQueue holds the blocks that this node will fetch, and the limits of those fetches.
type repairQueue struct {
	limiter      *rate.Limiter
	fetches      *admission.DelayLimiter
	writeSlots   *semaphore.Weighted
	unrepairable chan struct{}
	// running has the ID of each block that is being fetched, which several lanes may hold.
	running         sync.Map
	maxPendingBytes int64

	mutex     sync.Mutex
	lanes     [urgencyCount]repairLane
	refusedAt time.Time
}

func newRepairQueue(tuning Tuning) *repairQueue {
	q := &repairQueue{
		limiter:         rate.NewLimiter(rate.Inf, MaxBlockSize),
		fetches:         admission.NewDelayLimiter("repairs", minFetchBytes, initialFetchBytes, maxFetchBytes),
		writeSlots:      semaphore.NewWeighted(maxRepairWrites),
		unrepairable:    make(chan struct{}, 1),
		maxPendingBytes: tuning.MaxPendingRepairBytes,
	}
	if tuning.RepairMiBPerSecond > 0 {
		q.limiter = rate.NewLimiter(rate.Limit(tuning.RepairMiBPerSecond<<20), MaxBlockSize)
	}
	for index := range q.lanes {
		q.lanes[index] = repairLane{repairs: make(chan repair, maxPendingRepairs), pending: make(map[object.BlockID]bool)}
	}
	return q
}

// addBlock reports whether next is queued or running afterwards.
func (q *repairQueue) addBlock(next repair, repairUrgency urgency) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lane := &q.lanes[repairUrgency]
	if _, found := lane.pending[next.ID]; found {
		return true
	}
	if len(lane.pending) == maxPendingRepairs || lane.pendingBytes >= q.maxPendingBytes {
		q.refusedAt = time.Now()
		return false
	}
	lane.pending[next.ID], lane.pendingBytes = true, lane.pendingBytes+int64(next.Length)
	lane.repairs <- next
	return true
}

// takeBlock waits for a repair. The caller passes it to finish.
func (q *repairQueue) takeBlock(ctx context.Context, repairUrgency urgency) (repair, error) {
	select {
	case next := <-q.lanes[repairUrgency].repairs:
		return next, nil
	case <-ctx.Done():
		return repair{}, ctx.Err()
	}
}

// cancel spares a collected block the search of every node, behind which live blocks would wait.
func (q *repairQueue) cancel(id object.BlockID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range q.lanes {
		if pending := q.lanes[index].pending; pending[id] {
			pending[id] = false
		}
	}
}

func (q *repairQueue) isCanceled(id object.BlockID, repairUrgency urgency) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isNeeded, found := q.lanes[repairUrgency].pending[id]
	return found && !isNeeded
}

func (q *repairQueue) finish(block BlockInfo, repairUrgency urgency) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.lanes[repairUrgency].pending, block.ID)
	q.lanes[repairUrgency].pendingBytes -= int64(block.Length)
}

func (q *repairQueue) getLength() (length int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range q.lanes {
		length += int64(len(q.lanes[index].pending))
	}
	return length
}

// hasBacklog reports whether a holder may still have repairs for which a lane had no room.
func (q *repairQueue) hasBacklog() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.refusedAt) < backlogLifetime
}
