package fusedevice

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// ringMemoryVersion changes with the layout that this file defines.
	ringMemoryVersion = 1
	// ringAlignment is the largest page size.
	ringAlignment = 64 << 10
	// preferredRingAddress lies between the executable and the kernel's usual choices,
	// so that it is free in the next process too.
	preferredRingAddress = 0x6800 << 32
	// maxQueueEntries leaves entries for the requests above MaxBlockedRequests.
	maxQueueEntries = MaxBlockedRequests + 64
	inputHeaderSize = int(unsafe.Sizeof(fuse.InHeader{}))
	// payloadOffset leaves space to assemble a message in place.
	payloadOffset = 192
)

// ringHeader is struct fuse_uring_req_header and the server's own state of an entry.
type ringHeader struct {
	// header is a fuse.InHeader or a fuse.OutHeader.
	header, input [128]byte
	_, commitID   uint64
	payloadSize   uint32
	_             [3]uint32

	// startedID is the commitID of the latest request that a server has begun to handle.
	startedID uint64
	// vectors is zero until the entry is first registered.
	vectors [2]struct{ address, length uint64 }
}

// ringBuffer is the memory of one entry. A small message uses only its first page.
type ringBuffer struct {
	ringHeader
	body [MaxTransferSize + ringAlignment - unsafe.Sizeof(ringHeader{})]byte
}

// hasNewRequest reports whether the kernel has delivered a request that no server has begun.
func (b *ringBuffer) hasNewRequest() bool { return b.commitID != b.startedID }

func (b *ringBuffer) wasRegistered() bool { return b.vectors[0].address != 0 }

func getAddress[T any](pointer *T) uint64 { return uint64(uintptr(unsafe.Pointer(pointer))) }

// prepareVectors returns the address of the vectors that register the entry.
func (b *ringBuffer) prepareVectors() uint64 {
	b.vectors[0].address, b.vectors[0].length = getAddress(b), uint64(unsafe.Offsetof(b.startedID))
	b.vectors[1].address, b.vectors[1].length = getAddress(&b.body[payloadOffset]), uint64(len(b.body)-payloadOffset)
	return getAddress(&b.vectors)
}

// assembleMessage returns the request as a read of the device would.
func (b *ringBuffer) assembleMessage() []byte {
	end := payloadOffset + int(b.payloadSize)
	start := end - int(getPointer[fuse.InHeader](b.header[:], 0).Length)
	copy(b.body[start:], b.header[:inputHeaderSize])
	copy(b.body[start+inputHeaderSize:payloadOffset], b.input[:])
	return b.body[start:end:end]
}

// setReply overwrites the request, of which data may be a part. output starts with a fuse.OutHeader.
func (b *ringBuffer) setReply(output, data []byte) {
	copy(b.header[:], output[:outputHeaderSize])
	output = output[outputHeaderSize:]
	copy(b.body[payloadOffset+len(output):], data)
	copy(b.body[payloadOffset:], output)
	b.payloadSize = uint32(len(output) + len(data))
}

// getUsedSize returns the number of bytes up to the end of the payload.
func (b *ringBuffer) getUsedSize() int {
	return int(unsafe.Offsetof(b.body)) + payloadOffset + int(b.payloadSize)
}

// freePages frees all pages but the first.
func (b *ringBuffer) freePages() {
	memory := unsafe.Slice((*byte)(unsafe.Pointer(b)), unsafe.Sizeof(*b))
	_ = unix.Madvise(memory[os.Getpagesize():], unix.MADV_REMOVE)
}

// ringLayout is the start of the memory file.
type ringLayout struct{ version, address, queueCount uint64 }

type queueBuffers [maxQueueEntries]ringBuffer

// ringMemory maps the sparse file that holds the entries of all queues.
//
// When a server dies, the kernel neither fails the requests that it has delivered nor forgets
// the addresses of their entries. So every server of a connection maps the file at the
// same address, and finds there the requests that it has to answer.
type ringMemory []byte

func mapRingFile(file *os.File, layout ringLayout, flags int) (ringMemory, error) {
	size := ringAlignment + uintptr(layout.queueCount)*unsafe.Sizeof(queueBuffers{})
	err := file.Truncate(int64(size))
	if err != nil {
		return nil, err
	}
	hint := unsafe.Add(nil, layout.address)
	start, err := unix.MmapPtr(int(file.Fd()), 0, hint, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|flags)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of ring memory at %#x: %w", size, layout.address, err)
	}
	memory := unsafe.Slice((*byte)(start), size)
	// A core dump would allocate the holes, and a huge page would span two entries.
	_ = unix.Madvise(memory, unix.MADV_DONTDUMP)
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	return memory, nil
}

// formatRingMemory prepares an empty file for queueCount queues.
func formatRingMemory(file *os.File, queueCount int) error {
	layout := ringLayout{ringMemoryVersion, preferredRingAddress, uint64(queueCount)}
	memory, err := mapRingFile(file, layout, 0)
	if err != nil {
		return errors.Join(err, file.Truncate(0))
	}
	layout.address = getAddress(&memory[0])
	*getPointer[ringLayout](memory, 0) = layout
	return memory.unmap()
}

// mapRingMemory returns nil if file is empty, as it is for a connection without io_uring.
func mapRingMemory(file *os.File) (ringMemory, error) {
	var layout ringLayout
	length, err := unix.Pread(int(file.Fd()), unsafe.Slice((*byte)(unsafe.Pointer(&layout)), unsafe.Sizeof(layout)), 0)
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the ring memory: %w", err)
	case length == 0:
		return nil, nil
	case layout.version != ringMemoryVersion:
		return nil, fmt.Errorf("ring memory has version %d, expected %d: %w",
			layout.version, ringMemoryVersion, errors.ErrUnsupported)
	}
	return mapRingFile(file, layout, unix.MAP_FIXED_NOREPLACE)
}

func (m ringMemory) getQueueBuffers() []queueBuffers {
	if m == nil {
		return nil
	}
	return unsafe.Slice(getPointer[queueBuffers](m, ringAlignment), getPointer[ringLayout](m, 0).queueCount)
}

func (m ringMemory) unmap() error {
	if m == nil {
		return nil
	}
	return unix.MunmapPtr(unsafe.Pointer(&m[0]), uintptr(len(m)))
}

// GetPayloadMemoryLimit returns the memory outside the Go heap that idle io_uring entries may keep.
func (s *Server) GetPayloadMemoryLimit() int64 {
	if len(s.ringQueues) == 0 {
		return 0
	}
	return maxPayloadMemory
}
