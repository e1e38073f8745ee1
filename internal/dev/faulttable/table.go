// Package faulttable holds the faults that a development cluster injects. The
// table is a file that every process maps into memory, so a change is in force
// in all of them, paused ones included, as soon as the setter returns.
package faulttable

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// MaxNodeID is the highest node ID that a Table can describe.
const MaxNodeID = 2047

const formatVersion = 1

// Table is the set of injected faults. The zero value has none.
type Table struct {
	version     atomic.Uint64
	linkDelays  [cluster.SiteCount][cluster.SiteCount]atomic.Int64
	diskDelays  [MaxNodeID + 1]atomic.Int64
	fullDisks   [MaxNodeID + 1]atomic.Bool
	cutLinkBits [MaxNodeID + 1][(MaxNodeID + 1) / 64]atomic.Uint64
}

// mapFile maps the T at path for the life of the process, creating it if absent.
func mapFile[T any](path string) (*T, error) {
	var mapped *T
	size := int(unsafe.Sizeof(*mapped))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open fault table: %w", err)
	}
	defer file.Close()
	if err := file.Truncate(int64(size)); err != nil {
		return nil, fmt.Errorf("resize fault table: %w", err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map fault table %s: %w", path, err)
	}
	return (*T)(unsafe.Pointer(&memory[0])), nil
}

// Open maps the table at path for the life of the process, creating it if absent.
func Open(path string) (*Table, error) {
	table, err := mapFile[Table](path)
	if err != nil {
		return nil, err
	}
	table.version.CompareAndSwap(0, formatVersion)
	if version := table.version.Load(); version != formatVersion {
		return nil, fmt.Errorf("fault table %s has format version %d, expected %d: %w", path, version, formatVersion, object.ErrInvalid)
	}
	return table, nil
}

// SetRoundTrip delays each direction between two sites by half of roundTrip.
func (t *Table) SetRoundTrip(firstSite, secondSite int, roundTrip time.Duration) {
	t.linkDelays[firstSite][secondSite].Store(int64(roundTrip / 2))
	t.linkDelays[secondSite][firstSite].Store(int64(roundTrip / 2))
}

// GetLinkDelay returns the one-way delay between two sites.
func (t *Table) GetLinkDelay(fromSite, toSite int) time.Duration {
	return time.Duration(t.linkDelays[fromSite][toSite].Load())
}

// SetCut stops or resumes delivery in one direction between two nodes.
func (t *Table) SetCut(from, to cluster.NodeID, isCut bool) {
	if word := &t.cutLinkBits[from][to/64]; isCut {
		word.Or(1 << (to % 64))
	} else {
		word.And(^uint64(1 << (to % 64)))
	}
}

// IsCut reports whether delivery from one node to another is stopped.
func (t *Table) IsCut(from, to cluster.NodeID) bool {
	return max(from, to) <= MaxNodeID && t.cutLinkBits[from][to/64].Load()&(1<<(to%64)) != 0
}

// SetDiskDelay adds delay to each disk operation of node id.
func (t *Table) SetDiskDelay(id cluster.NodeID, delay time.Duration) {
	t.diskDelays[id].Store(int64(delay))
}

// GetDiskDelay returns the delay of each disk operation of node id.
func (t *Table) GetDiskDelay(id cluster.NodeID) time.Duration {
	return time.Duration(t.diskDelays[id].Load())
}

// SetDiskFull makes the disk writes of node id fail with ENOSPC, or succeed again.
func (t *Table) SetDiskFull(id cluster.NodeID, isFull bool) { t.fullDisks[id].Store(isFull) }

// IsDiskFull reports whether the disk writes of node id fail.
func (t *Table) IsDiskFull(id cluster.NodeID) bool { return t.fullDisks[id].Load() }
