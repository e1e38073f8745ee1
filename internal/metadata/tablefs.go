package metadata

import (
	"errors"
	"runtime"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferSize is the size in bytes of one write to a table file.
const tableBufferSize = 256 << 10

var tableBuffers = sync.Pool{New: func() any { return new([tableBufferSize]byte) }}

// tableFS buffers the writes of Pebble's table and blob files. Pebble itself makes
// a system call for every 4 KiB, which costs more than building the tables.
type tableFS struct{ vfs.FS }

func (t tableFS) Unwrap() vfs.FS { return t.FS }

func (t tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := t.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	buffer, _ := tableBuffers.Get().(*[tableBufferSize]byte)
	return &tableFile{File: file, buffer: buffer}, nil
}

// tableFile is a file that is written once in order, synced and closed.
type tableFile struct {
	vfs.File
	buffer *[tableBufferSize]byte
	size   int
}

func (f *tableFile) flushBuffer() error {
	if f.size == 0 {
		return nil
	}
	_, err := f.File.Write(f.buffer[:f.size])
	f.size = 0
	return err
}

func (f *tableFile) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0; {
		count := copy(f.buffer[f.size:], remainder)
		if f.size, remainder = f.size+count, remainder[count:]; f.size == tableBufferSize {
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
