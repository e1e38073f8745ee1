package peerhealth

import (
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// Table holds a Status for each node. In the zero value all are healthy. It is safe for concurrent use.
type Table struct {
	statuses sync.Map // cluster.NodeID to *Status
	// suspectedCount spares IsSuspected the map lookup while every node is healthy.
	suspectedCount atomic.Int32
}

func (t *Table) getStatus(node cluster.NodeID) *Status {
	value, isPresent := t.statuses.Load(node)
	if !isPresent {
		value, _ = t.statuses.LoadOrStore(node, new(Status))
	}
	status, _ := value.(*Status)
	return status
}

// IsSuspected reports whether node has an unexpired suspicion.
func (t *Table) IsSuspected(node cluster.NodeID) bool {
	return t.suspectedCount.Load() > 0 && t.getStatus(node).GetCause() != nil
}

// GetSuspectedCount includes the suspicions that have expired since the last ClearExpired.
func (t *Table) GetSuspectedCount() int { return int(t.suspectedCount.Load()) }

// SetSuspected records a suspicion without an expiry, or clears any. It reports whether the count changed.
func (t *Table) SetSuspected(node cluster.NodeID, isSuspected bool) (hasChanged bool) {
	if isSuspected {
		return t.suspectUntil(node, 0)
	}
	hasChanged = t.getStatus(node).Clear()
	if hasChanged {
		t.suspectedCount.Add(-1)
	}
	return hasChanged
}

// SuspectFor replaces any suspicion of node with one that expires after duration.
func (t *Table) SuspectFor(node cluster.NodeID, duration time.Duration) {
	t.suspectUntil(node, clock.Now()+duration)
}

func (t *Table) suspectUntil(node cluster.NodeID, expiresAt time.Duration) (isNew bool) {
	isNew = t.getStatus(node).recordSuspicion(&state{cause: object.ErrUnavailable, expiresAt: expiresAt})
	if isNew {
		t.suspectedCount.Add(1)
	}
	return isNew
}

// ClearExpired restores the fast path of IsSuspected. A user of SuspectFor calls it periodically.
func (t *Table) ClearExpired() {
	for _, value := range t.statuses.Range {
		if t.suspectedCount.Load() == 0 {
			return
		}
		status, _ := value.(*Status)
		current := status.current.Load()
		if current.hasExpired() && status.current.CompareAndSwap(current, nil) {
			t.suspectedCount.Add(-1)
		}
	}
}
