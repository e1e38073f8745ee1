// Package diskfault applies a development cluster's disk faults to a node's file system.
package diskfault

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/faulttable"
)

// SlowDelay is the latency of a slow disk.
const SlowDelay = 50 * time.Millisecond

// Wrap returns a file system that is slow or full whenever table says so for node id.
func Wrap(inner vfs.FS, table *faulttable.Table, id cluster.NodeID) vfs.FS {
	return WrapDisk(inner, table, id, func() faulttable.DiskFaults { return 0 })
}

// WrapDisk is Wrap for a disk that also has the result of getFaults.
func WrapDisk(inner vfs.FS, table *faulttable.Table, id cluster.NodeID, getFaults func() faulttable.DiskFaults) vfs.FS {
	f := &faultyFS{table: table, id: id, getFaults: getFaults}
	f.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(f.injectFault))
	return f
}

type faultyFS struct {
	vfs.FS
	table     *faulttable.Table
	id        cluster.NodeID
	getFaults func() faulttable.DiskFaults
}

func (f *faultyFS) hasFault(fault faulttable.DiskFaults) bool { return f.getFaults()&fault != 0 }

func (f *faultyFS) isFull() bool { return f.table.IsDiskFull(f.id) || f.hasFault(faulttable.DiskFull) }

func (f *faultyFS) injectFault(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if f.isFull() {
			return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
	case errorfs.OpFileStat, errorfs.OpGetDiskUsage:
		// These do not reach the device.
		return nil
	}
	for f.hasFault(faulttable.DiskHung) {
		time.Sleep(SlowDelay)
	}
	switch {
	case f.hasFault(faulttable.DiskFailed):
		return &fs.PathError{Op: "access", Path: operation.Path, Err: syscall.EIO}
	case f.hasFault(faulttable.DiskUnmounted):
		return &fs.PathError{Op: "access", Path: operation.Path, Err: syscall.ENOENT}
	case f.hasFault(faulttable.DiskSlow):
		time.Sleep(SlowDelay)
	default:
		time.Sleep(f.table.GetDiskDelay(f.id))
	}
	return nil
}

func (f *faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.isFull() {
		usage.UsedBytes, usage.AvailBytes = usage.TotalBytes, 0
	}
	return usage, err
}

// IsDelayed keeps callers from reading through a file's descriptor, past the injected delay or error.
func (f *faultyFS) IsDelayed() bool {
	return f.table.GetDiskDelay(f.id) > 0 || f.hasFault(^faulttable.DiskFull)
}
