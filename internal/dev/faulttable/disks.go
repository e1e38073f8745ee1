package faulttable

import (
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/cluster"
)

// MaxDiskCount is the number of a node's disks that a DiskTable can describe.
const MaxDiskCount = 64

// DiskFaults is a set of faults of one disk.
type DiskFaults uint32

// The faults of a disk.
const (
	// DiskSlow delays each operation.
	DiskSlow DiskFaults = 1 << iota
	// DiskFull fails writes with ENOSPC.
	DiskFull
	// DiskFailed fails each operation with EIO.
	DiskFailed
	// DiskHung blocks each operation.
	DiskHung
	// DiskUnmounted fails each operation on a path with ENOENT.
	DiskUnmounted
)

// DiskTable holds the faults of single block directories. It has a file of its own,
// because an earlier release would truncate a longer Table.
type DiskTable [MaxNodeID + 1][MaxDiskCount]atomic.Uint32

// OpenDiskTable is Open for a DiskTable.
func OpenDiskTable(path string) (*DiskTable, error) { return mapFile[DiskTable](path) }

// SetFaults replaces the faults of the disk with index of node id.
func (t *DiskTable) SetFaults(id cluster.NodeID, index int, faults DiskFaults) {
	t[id][index].Store(uint32(faults))
}

// GetFaults returns the faults of the disk with index of node id.
func (t *DiskTable) GetFaults(id cluster.NodeID, index int) DiskFaults {
	return DiskFaults(t[id][index].Load())
}
