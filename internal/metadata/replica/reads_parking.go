package replica

import (
	"slices"
	"sort"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// parkedReads holds the reads that arrived during a brief lapse of a lease. A gate's
// returns within a round trip in the site, sooner than another site would answer. The
// roster lease lapses while the cluster is starved, and then does so at every node.
type parkedReads struct {
	mutex sync.Mutex
	// reads is in order of arrival.
	reads []parkedRead
}

type parkedRead struct {
	retry     func()
	arrivedAt time.Duration
}

// resumeReads retries the parked reads once the lease is back, or those that have
// waited for maxParkedDuration and the lease's grace. The caller holds no lock.
func (r *readService) resumeReads() {
	p := &r.parkedReads
	p.mutex.Lock()
	count, now := len(p.reads), r.environment.Now()
	if !r.serving.Load().hasLease(now) && !r.IsCutOff() {
		expiredThrough := now - maxParkedDuration - r.getLeaseGrace()
		count = sort.Search(count, func(index int) bool { return p.reads[index].arrivedAt > expiredThrough })
	}
	resumed := slices.Clone(p.reads[:count])
	p.reads = slices.Delete(p.reads, 0, count)
	p.mutex.Unlock()
	for _, read := range resumed {
		read.retry()
	}
}

// parkRead holds a refused read of slots for one retry, if only a lease is missing
// and it lapsed recently.
func (r *readService) parkRead(slots cluster.SlotSet, retry func()) bool {
	if _, err := r.getSubmissionExecutor(slots); err != nil {
		return false
	}
	p := &r.parkedReads
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s, now := r.serving.Load(), r.environment.Now()
	if s.hasLease(now) || now > s.lease.expiry+avoidanceDuration+r.getLeaseGrace() || len(p.reads) >= maxParkedReadCount {
		return false
	}
	p.reads = append(p.reads, parkedRead{retry, now})
	return true
}
