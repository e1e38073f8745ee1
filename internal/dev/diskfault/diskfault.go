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

// Wrap returns a file system that is slow or full whenever table says so for node id.
func Wrap(inner vfs.FS, table *faulttable.Table, id cluster.NodeID) vfs.FS {
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
			if table.IsDiskFull(id) {
				return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
			}
		case errorfs.OpFileStat, errorfs.OpGetDiskUsage:
			// These do not reach the device.
			return nil
		}
		time.Sleep(table.GetDiskDelay(id))
		return nil
	})
	return &faultyFS{FS: errorfs.Wrap(inner, injector), table: table, id: id}
}

type faultyFS struct {
	vfs.FS
	table *faulttable.Table
	id    cluster.NodeID
}

func (f *faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.table.IsDiskFull(f.id) {
		usage.UsedBytes, usage.AvailBytes = usage.TotalBytes, 0
	}
	return usage, err
}

// IsDelayed keeps callers from reading through a file's descriptor, past the injected delay.
func (f *faultyFS) IsDelayed() bool { return f.table.GetDiskDelay(f.id) > 0 }
