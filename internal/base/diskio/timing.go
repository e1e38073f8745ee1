package diskio

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/latency"
)

// Operation is a kind of call on an open file.
type Operation int

// The operations that a TimedFS measures.
const (
	OperationRead Operation = iota
	OperationWrite
	OperationSync
	OperationCount
)

func (o Operation) String() string { return [...]string{"read", "write", "sync"}[o] }

// TimedFS measures the calls on its files. It does not see those that use a file's descriptor.
type TimedFS struct {
	vfs.FS
	histograms [OperationCount]latency.Histogram
}

// GetLatencies returns the durations of the calls that have returned.
func (t *TimedFS) GetLatencies() (snapshots [OperationCount]latency.Snapshot) {
	for operation := range snapshots {
		snapshots[operation] = t.histograms[operation].GetSnapshot()
	}
	return snapshots
}

// Unwrap implements vfs.FS.
func (t *TimedFS) Unwrap() vfs.FS { return t.FS }

// IsDelayed passes on whether the inner file system is injecting faults.
func (t *TimedFS) IsDelayed() bool {
	injector, isInjector := t.FS.(interface{ IsDelayed() bool })
	return isInjector && injector.IsDelayed()
}

// Create implements vfs.FS.
func (t *TimedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return t.wrapFile(t.FS.Create(name, category))
}

// Open implements vfs.FS.
func (t *TimedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return t.wrapFile(t.FS.Open(name, options...))
}

// OpenReadWrite implements vfs.FS.
func (t *TimedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return t.wrapFile(t.FS.OpenReadWrite(name, category, options...))
}

// OpenDir implements vfs.FS.
func (t *TimedFS) OpenDir(name string) (vfs.File, error) { return t.wrapFile(t.FS.OpenDir(name)) }

// ReuseForWrite implements vfs.FS.
func (t *TimedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return t.wrapFile(t.FS.ReuseForWrite(oldName, newName, category))
}

func (t *TimedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &timedFile{file, t}, nil
}

type timedFile struct {
	vfs.File
	fs *TimedFS
}

func (f *timedFile) recordCall(operation Operation, startedAt time.Duration) {
	f.fs.histograms[operation].Add(clock.GetUptime()-startedAt, 1)
}

func (f *timedFile) Read(buffer []byte) (int, error) {
	defer f.recordCall(OperationRead, clock.GetUptime())
	return f.File.Read(buffer)
}

func (f *timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.recordCall(OperationRead, clock.GetUptime())
	return f.File.ReadAt(buffer, offset)
}

func (f *timedFile) Write(data []byte) (int, error) {
	defer f.recordCall(OperationWrite, clock.GetUptime())
	return f.File.Write(data)
}

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.recordCall(OperationWrite, clock.GetUptime())
	return f.File.WriteAt(data, offset)
}

func (f *timedFile) Sync() error {
	defer f.recordCall(OperationSync, clock.GetUptime())
	return f.File.Sync()
}

func (f *timedFile) SyncData() error {
	defer f.recordCall(OperationSync, clock.GetUptime())
	return f.File.SyncData()
}
