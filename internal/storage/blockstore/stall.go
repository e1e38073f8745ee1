package blockstore

import (
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// The disk is stalled while an operation has exceeded its timeout.
const (
	readStallTimeout  = 2 * time.Second
	writeStallTimeout = timeouts.DiskFailure
	// loadStallTimeout is for listing a whole disk, which may be a spinning one.
	loadStallTimeout = 30 * time.Minute
	// A listing of the directory gets listTimeoutPerBlock more than a write.
	listTimeoutPerBlock = time.Millisecond
)

// ErrDiskStalled means that an operation on a node's block directory has not returned in time.
var ErrDiskStalled = fmt.Errorf("the disk is stalled: %w", object.ErrUnavailable)

// StallMonitor counts the overdue operations on a disk, which cannot be canceled.
type StallMonitor struct{ overdueCount atomic.Int32 }

// StartOperation begins an operation that is overdue after timeout. The caller calls finish once.
func (m *StallMonitor) StartOperation(timeout time.Duration) (finish func()) {
	timer := time.AfterFunc(timeout, func() { m.overdueCount.Add(1) })
	return func() {
		if !timer.Stop() {
			m.overdueCount.Add(-1)
		}
	}
}

// IsStalled reports whether an overdue operation is in progress.
func (m *StallMonitor) IsStalled() bool { return m.overdueCount.Load() > 0 }

// IsDiskStalled reports whether each disk for blocks has an overdue operation. The node then
// fails pings, so that reads and writes try it last. If all disks stall, they wait for one.
func (s *Store) IsDiskStalled() bool { return s.devices.isStalled() }
