package blockstore

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// DiskState is the condition of one disk.
type DiskState string

// The states of a disk.
const (
	DiskOK DiskState = "ok"
	// DiskFull and DiskUnwritable serve their blocks, and get no new ones.
	DiskFull       DiskState = "full"
	DiskUnwritable DiskState = "unwritable"
	// DiskVerifying is being read, after a start or after damage.
	DiskVerifying DiskState = "verifying"
	// DiskRetiring is the data directory, while its blocks move to the block directories.
	DiskRetiring DiskState = "retiring"
	// DiskStalled has an overdue operation. Its blocks are not yet being rebuilt.
	DiskStalled DiskState = "stalled"
	// DiskOut is detached, and its blocks are rebuilt elsewhere.
	DiskOut DiskState = "out"
)

// DiskStatus describes one of Config.Disks.
type DiskStatus struct {
	Directory string    `json:"directory"`
	State     DiskState `json:"state"`
	// Problem says why the disk is out or stalled.
	Problem       string `json:"problem,omitempty"`
	BlockCount    int64  `json:"block_count"`
	BlockBytes    int64  `json:"block_bytes"`
	DamagedBlocks int64  `json:"damaged_blocks"`
	FreeBytes     int64  `json:"free_bytes"`
	SizeBytes     int64  `json:"size_bytes"`
}

func (d *Device) hasOverdueOperation() bool { return d.isStalled() || d.sampleStalls.IsStalled() }

func (d *Device) getStatus() DiskStatus {
	totals := d.index.getTotals()
	status := DiskStatus{
		Directory: d.disk.Directory, State: DiskOK, SizeBytes: d.sizeBytes.Load(),
		BlockCount: totals.blockCount, BlockBytes: totals.byteCount, DamagedBlocks: totals.damagedCount, FreeBytes: d.freeBytes.Load(),
	}
	switch {
	case !d.isAttached.Load():
		status.State, status.FreeBytes, status.SizeBytes = DiskOut, 0, 0
		if problem := d.getProblem(); problem != nil {
			status.Problem = problem.Error()
		}
	case d.hasOverdueOperation():
		status.State, status.Problem = DiskStalled, errStalled.Error()
	case d.isRetiring:
		status.State = DiskRetiring
	case d.usableBytes.Load() < 0:
		status.State = DiskFull
	case d.isUnwritable.Load():
		status.State = DiskUnwritable
	case d.verification.isSuspect.Load():
		status.State = DiskVerifying
	}
	return status
}

// addStatus sets the fields of status that describe the devices, and reports whether one that is attached has stalled.
func (s *DeviceSet) addStatus(status *Status) (isAnyStalled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.StorageEpoch, status.MayHaveLostBlocks = s.epoch, s.hasLostDevice.Load()
	status.IsDiskStalled = s.isEveryDevice((*Device).hasOverdueOperation, false)
	hasWidespreadDamage := false
	for _, d := range s.devices {
		if d.isRetiring && d.isAttached.Load() && d.index.getTotals().blockCount == 0 {
			continue
		}
		if s.record != nil {
			status.Disks = append(status.Disks, d.getStatus())
		}
		if !d.isAttached.Load() {
			continue
		}
		isAnyStalled = isAnyStalled || d.hasOverdueOperation()
		status.MayHaveLostBlocks = status.MayHaveLostBlocks || d.mayHaveLostBlocks.Load()
		if d.verification.isSuspect.Load() {
			status.IsDiskSuspect = true
			hasWidespreadDamage = hasWidespreadDamage || d.verification.cleanCount.Load() < cleanSampleCount
		}
	}
	status.IsDamageIsolated = status.IsDiskSuspect && !hasWidespreadDamage
	return isAnyStalled
}

// DescribeNode returns current with the weight and the epoch that the cluster map should have. The weight falls
// from fullWeight by the share of each disk that has been out for Tuning.ReweightAfter, or the others would fill early.
func (s *Store) DescribeNode(current cluster.Node, fullWeight cluster.Weight) cluster.Node {
	set := s.devices
	set.mutex.Lock()
	defer set.mutex.Unlock()
	attachedCount, expectedCount := 0, 0
	for _, d := range set.devices {
		if d.isInService() {
			attachedCount++
		}
		if !d.isRetiring && (d.isInService() || time.Since(d.detachedAt) < s.config.Tuning.ReweightAfter) {
			expectedCount++
		}
	}
	// A process that starts without a disk keeps the weight that its predecessor has lowered.
	diskCount := max(1, len(s.config.Disks))
	least, greatest := fullWeight.Scale(attachedCount, diskCount), fullWeight.Scale(expectedCount, diskCount)
	current.Weight, current.StorageEpoch = current.Weight.Clamp(least, greatest), set.getPublishedEpoch()
	return current
}
