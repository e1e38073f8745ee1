package service

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/diskio"
)

const (
	// tableBufferSize is the size in bytes of one write to a table file.
	tableBufferSize = 256 << 10
	// Tables leave 1/logReserveDivisor of the disk's reserve to the log.
	logReserveDivisor = 32
	// storeRetryDelay separates attempts at a flush or compaction that lacks space.
	storeRetryDelay = 500 * time.Millisecond
)

var tableBuffers = sync.Pool{New: func() any { return new([tableBufferSize]byte) }}

// tableFS buffers the writes of Pebble's table and blob files. Pebble itself makes
// a system call for every 4 KiB, which costs more than building the tables.
type tableFS struct{ vfs.FS }

func (t tableFS) Unwrap() vfs.FS { return t.FS }

// checkSpace fails a flush or a compaction before byteCount more bytes fill the disk. Pebble repeats it at once.
func (t tableFS) checkSpace(path string, byteCount int) error {
	space := diskio.GetSpace(t.FS, t.PathDir(path))
	if space.ReserveBytes == 0 || space.FreeBytes-int64(byteCount) >= space.ReserveBytes/logReserveDivisor {
		return nil
	}
	time.Sleep(storeRetryDelay)
	return fmt.Errorf("write %s with %d bytes free: %w", path, space.FreeBytes, syscall.ENOSPC)
}

func (t tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return t.FS.Create(name, category)
	}
	err := t.checkSpace(name, 0)
	if err != nil {
		return nil, err
	}
	file, err := t.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	buffer, _ := tableBuffers.Get().(*[tableBufferSize]byte)
	return &tableFile{File: file, fs: t, path: name, buffer: buffer}, nil
}

// tableFile is a file that is written once in order, synced and closed.
type tableFile struct {
	vfs.File
	buffer *[tableBufferSize]byte
	size   int
	fs     tableFS
	path   string
	// isCheckDue says that the file has grown since the last checkSpace.
	isCheckDue bool
}

func (f *tableFile) flushBuffer() error {
	if f.size == 0 {
		return nil
	}
	_, err := f.File.Write(f.buffer[:f.size])
	f.size, f.isCheckDue = 0, true
	return err
}

func (f *tableFile) Write(data []byte) (int, error) {
	// The write that finishes a file is no longer than this, and must not fail. See fencedFS.
	const pebbleBufferSize = 4096
	if f.isCheckDue && len(data) > pebbleBufferSize {
		f.isCheckDue = false
		err := f.fs.checkSpace(f.path, f.size+len(data))
		if err != nil {
			// Pebble keeps an unfinished blob file until it is reopened.
			return 0, errors.Join(err, f.fs.Remove(f.path))
		}
	}
	for remainder := data; len(remainder) > 0; {
		count := copy(f.buffer[f.size:], remainder)
		f.size, remainder = f.size+count, remainder[count:]
		if f.size == tableBufferSize {
			if err := f.flushBuffer(); err != nil {
				return 0, err
			}
			// A compaction would otherwise keep its thread from requests for 10 ms.
			runtime.Gosched()
		}
	}
	return len(data), nil
}

func (f *tableFile) Sync() error { return errors.Join(f.flushBuffer(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return errors.Join(f.flushBuffer(), f.File.SyncData()) }

// SyncTo never reports a full sync, because the buffer is not part of it.
func (f *tableFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}

func (f *tableFile) Close() error {
	err := f.flushBuffer()
	if f.buffer != nil {
		tableBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return errors.Join(err, f.File.Close())
}
