package node

import (
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/latency"
	"tierstore.example/tierstore/internal/server/admin"
)

// diskLatencies has the durations of the calls on each of a node's directories. The zero value has none.
type diskLatencies struct {
	mutex sync.Mutex
	disks map[string]*timedDisk
}

type timedDisk struct {
	fs *diskio.TimedFS
	// These are the snapshots at the start of the previous and of the current window.
	previousStart, currentStart [diskio.OperationCount]latency.Snapshot
}

// addDisk returns a file system that measures the calls of inner, which is that of directory.
func (d *diskLatencies) addDisk(directory string, inner vfs.FS) vfs.FS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.disks == nil {
		d.disks = make(map[string]*timedDisk)
	}
	d.disks[directory] = &timedDisk{fs: &diskio.TimedFS{FS: inner}}
	return d.disks[directory].fs
}

func (d *diskLatencies) rotateWindows() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, disk := range d.disks {
		disk.previousStart, disk.currentStart = disk.currentStart, disk.fs.GetLatencies()
	}
}

// listRecent describes the calls of the previous and the current window.
func (d *diskLatencies) listRecent() (disks []admin.DiskLatency) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, directory := range slices.Sorted(maps.Keys(d.disks)) {
		disk, described := d.disks[directory], admin.DiskLatency{Directory: directory}
		for operation, snapshot := range disk.fs.GetLatencies() {
			recent := snapshot.Subtract(disk.previousStart[operation])
			described.Calls[operation] = admin.DiskCalls{Count: recent.GetCount(), Mean: recent.GetMean(), P99: recent.GetQuantile(0.99)}
		}
		disks = append(disks, described)
	}
	return disks
}

func (d *diskLatencies) collectMetrics(output chan<- prometheus.Metric) {
	description := prometheus.NewDesc("tierstore_node_disk_seconds", "Duration of the calls on the files of each directory.",
		[]string{"directory", "operation"}, nil)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for directory, disk := range d.disks {
		for operation, snapshot := range disk.fs.GetLatencies() {
			output <- prometheus.MustNewConstHistogram(description, snapshot.GetCount(), snapshot.Sum.Seconds(), snapshot.GetCumulativeCounts(),
				directory, diskio.Operation(operation).String())
		}
	}
}
