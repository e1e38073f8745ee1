// Package sharedcache copies a mount's hot files into memory that its callers map, under the
// mount's cache leases. docs/direct-format.md specifies the layout.
package sharedcache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/directformat"
)

const (
	// Size is that of a segment. Only the pages that have been used take memory.
	Size = 64 << 20

	deadlineCount, slotCount = 4096, 1 << 18
	entriesOffset            = 65536 + 8*slotCount
	fileSize                 = int(unsafe.Sizeof(directformat.File{}))
	entryHeaderSize          = fileSize + 4
	unknownClockOffset       = math.MaxInt64
)

// tables is the start of a segment.
type tables struct {
	format, id uint64
	_          [4096 - 16]byte
	deadlines  [deadlineCount]atomic.Int64
	_          [65536 - 4096 - 8*deadlineCount]byte
	slots      [slotCount]atomic.Uint64
}

func getTables(memory []byte) *tables { return (*tables)(unsafe.Pointer(&memory[0])) }

func getSlotIndex(path string) uint32 {
	hash := uint64(14695981039346656037)
	for index := range len(path) {
		hash = (hash ^ uint64(path[index])) * 1099511628211
	}
	return uint32((hash ^ hash>>32) % slotCount)
}

// Reader is a read-only mapping of a segment. It is safe for concurrent use, and is
// unmapped once it is unreachable.
type Reader struct {
	ID        uint64
	memory    []byte
	readClock func() time.Duration
	// clockOffset is at least the mount's clock less readClock.
	clockOffset atomic.Int64
}

// Map maps the segment id. The caller may then close descriptor.
func Map(descriptor int, id uint64) (*Reader, error) {
	var stat unix.Stat_t
	err := unix.Fstat(descriptor, &stat)
	if err != nil || stat.Size != Size {
		return nil, fmt.Errorf("segment has %d bytes, expected %d: %w", stat.Size, Size, errors.Join(err, unix.EPROTO))
	}
	memory, err := unix.Mmap(descriptor, 0, Size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map segment %x: %w", id, err)
	}
	r := &Reader{ID: id, memory: memory, readClock: clock.Now}
	r.clockOffset.Store(unknownClockOffset)
	format, actualID := getTables(memory).format, getTables(memory).id
	runtime.AddCleanup(r, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	if format != directformat.Version || actualID != id {
		return nil, fmt.Errorf("segment has format %d and ID %x, expected %d and %x: %w",
			format, actualID, directformat.Version, id, unix.EPROTO)
	}
	return r, nil
}

// RecordClock takes the mount's clock in the reply to a call that began after the clock time sentAt.
func (r *Reader) RecordClock(mountClock, sentAt time.Duration) {
	known := r.clockOffset.Load()
	if int64(mountClock-sentAt) < known {
		r.clockOffset.CompareAndSwap(known, int64(mountClock-sentAt))
	}
}

// Read answers request, and appends its range to buffer. After a miss the caller must make a get.
func (r *Reader) Read(buffer []byte, request *directformat.Get) (file directformat.File, _ []byte, isHit bool) {
	defer runtime.KeepAlive(r)
	slot := &getTables(r.memory).slots[getSlotIndex(request.Path)]
	reference := slot.Load()
	offset := int(uint32(reference))
	if offset < entriesOffset || offset > Size-entryHeaderSize {
		return file, nil, false
	}
	entry := r.memory[offset:]
	copy(directformat.GetBytes(&file), entry)
	pathStart := entryHeaderSize + 2*int(binary.LittleEndian.Uint16(entry[fileSize+2:]))
	dataStart := pathStart + int(binary.LittleEndian.Uint16(entry[fileSize:]))
	end := dataStart + int(file.DataLength)
	if end > len(entry) || string(entry[pathStart:dataStart]) != request.Path {
		return file, nil, false
	}
	data := entry[dataStart:end][min(request.Offset, int64(file.DataLength)):]
	buffer = append(buffer, data[:min(request.Length, int64(len(data)))]...)
	isLeased := r.isLeased(entry[entryHeaderSize:pathStart])
	// On arm64 only a store-release keeps the copies before the load that validates them.
	var fence atomic.Bool
	fence.Store(true)
	return file, buffer, isLeased && slot.Load() == reference
}

func (r *Reader) isLeased(deadlineIndexes []byte) bool {
	deadline := int64(math.MaxInt64)
	for ; len(deadlineIndexes) > 0; deadlineIndexes = deadlineIndexes[2:] {
		index := binary.LittleEndian.Uint16(deadlineIndexes) % deadlineCount
		deadline = min(deadline, getTables(r.memory).deadlines[index].Load())
	}
	clockOffset := r.clockOffset.Load()
	return clockOffset != unknownClockOffset && int64(r.readClock())+clockOffset < deadline
}
