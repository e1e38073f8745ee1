package fusedevice

import (
	"bytes"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The opcodes of linux/fuse.h that are served.
const (
	OpLookup      = 1
	OpForget      = 2
	OpGetAttr     = 3
	OpSetAttr     = 4
	OpReadlink    = 5
	OpSymlink     = 6
	OpMknod       = 8
	OpMkdir       = 9
	OpUnlink      = 10
	OpRmdir       = 11
	OpRename      = 12
	OpLink        = 13
	OpOpen        = 14
	OpRead        = 15
	OpWrite       = 16
	OpStatfs      = 17
	OpRelease     = 18
	OpFsync       = 20
	OpSetXattr    = 21
	OpGetXattr    = 22
	OpListXattr   = 23
	OpRemoveXattr = 24
	OpFlush       = 25
	OpInit        = 26
	OpOpenDir     = 27
	OpReadDir     = 28
	OpReleaseDir  = 29
	OpFsyncDir    = 30
	OpGetLock     = 31
	OpSetLock     = 32
	OpSetLockWait = 33
	OpAccess      = 34
	OpCreate      = 35
	OpInterrupt   = 36
	OpIoctl       = 39
	OpBatchForget = 42
	OpFallocate   = 43
	OpRename2     = 45
	OpTmpFile     = 51
	OpcodeCount   = 64
)

const (
	outputHeaderSize = int(unsafe.Sizeof(fuse.OutHeader{}))
	inputBufferSize  = MaxTransferSize + 4096
	// maxSmallTransferSize is the largest message that the reading goroutine
	// copies by itself.
	maxSmallTransferSize = 64 << 10
)

type transferBuffer [inputBufferSize]byte

var transferBuffers = sync.Pool{New: func() any { return new(transferBuffer) }}

// Request is one message from the kernel and its reply. It and every slice that
// it returns are valid until the handler returns.
type Request struct {
	*fuse.InHeader
	// Data is sent after the outputs.
	Data []byte
	// ReleaseData, unless nil, is called once the kernel has the reply. It must not block.
	ReleaseData func()

	// State belongs to the handler, and lasts until the reply.
	State any
	// CallState also belongs to the handler. It lasts until the reply or Suspend.
	CallState any

	server          *Server
	message, output []byte
	// messageCopy backs message if it is small; otherwise inputBuffer does.
	messageCopy               []byte
	inputBuffer, outputBuffer *transferBuffer
	// call is nil unless the request has blocked or been suspended.
	call *waitingCall
	// reader is nil unless the handler's goroutine reads the device.
	reader *reader
	// sampledAt is the clock time of the arrival, or zero if the request is not sampled.
	sampledAt time.Duration
}

func newRequest(s *Server) *Request {
	return &Request{server: s, output: make([]byte, outputHeaderSize, 256)}
}

func (r *Request) setMessage(message []byte) {
	r.message = message
	r.InHeader, r.output = GetInput[fuse.InHeader](r), r.output[:outputHeaderSize]
}

func (r *Request) copyMessage(message []byte) {
	r.messageCopy = append(r.messageCopy[:0], message...)
	r.setMessage(r.messageCopy)
}

// GetThreadID returns the ID of the thread that waits for the reply, or zero.
func (r *Request) GetThreadID() uint32 { return r.Pid }

// GetMessageMemory returns the size of the buffer that the message occupies until the reply.
func (r *Request) GetMessageMemory() int64 {
	if r.inputBuffer != nil {
		return inputBufferSize
	}
	return int64(len(r.message))
}

// RenameInput is the input of RENAME, and the start of that of RENAME2.
type RenameInput struct {
	fuse.InHeader
	NewDirectory uint64
}

// GetInput returns the message as T, which starts with fuse.InHeader.
func GetInput[T any](r *Request) *T {
	_ = r.message[unsafe.Sizeof(*new(T))-1]
	return (*T)(unsafe.Pointer(&r.message[0]))
}

// GetPayload returns the bytes that follow the input of type T.
func GetPayload[T any](r *Request) []byte { return r.message[unsafe.Sizeof(*new(T)):] }

// AddOutput appends a zero T to the reply. The next call invalidates the result.
func AddOutput[T any](r *Request) *T {
	start, size := len(r.output), int(unsafe.Sizeof(*new(T)))
	r.output = slices.Grow(r.output, size)[:start+size]
	clear(r.output[start:])
	return (*T)(unsafe.Pointer(&r.output[start]))
}

// GetOutput returns the first output, which has type T.
func GetOutput[T any](r *Request) *T {
	_ = r.output[outputHeaderSize+int(unsafe.Sizeof(*new(T)))-1]
	return (*T)(unsafe.Pointer(&r.output[outputHeaderSize]))
}

// GetBuffer returns uninitialized space for Data, at most MaxTransferSize bytes.
func (r *Request) GetBuffer(size int) []byte {
	if r.outputBuffer == nil {
		r.outputBuffer = transferBuffers.Get().(*transferBuffer)
	}
	return r.outputBuffer[:size]
}

func newOutputHeader(unique uint64, payloadSize int, status unix.Errno) fuse.OutHeader {
	return fuse.OutHeader{Length: uint32(outputHeaderSize + payloadSize), Status: -int32(status), Unique: unique}
}

func (r *Request) finishOutput(status unix.Errno) {
	if status != 0 {
		r.output, r.Data = r.output[:outputHeaderSize], nil
	}
	*(*fuse.OutHeader)(unsafe.Pointer(&r.output[0])) = newOutputHeader(r.Unique, len(r.output)-outputHeaderSize+len(r.Data), status)
}

// sendReply invalidates the message.
func (r *Request) sendReply(status unix.Errno) {
	// A reply fails only if the connection has ended, which the next read reports.
	_ = r.writeReply(r.server.device, status)
}

func (r *Request) writeReply(descriptor int, status unix.Errno) unix.Errno {
	r.finishOutput(status)
	vectors := [2]unix.Iovec{{Base: &r.output[0]}, {Base: unsafe.SliceData(r.Data)}}
	vectors[0].SetLen(len(r.output))
	vectors[1].SetLen(len(r.Data))
	_, _, errno := unix.RawSyscall(unix.SYS_WRITEV, uintptr(descriptor), uintptr(unsafe.Pointer(&vectors)), uintptr(len(vectors)))
	return errno
}

func (r *Request) releaseBuffers() {
	if r.ReleaseData != nil {
		r.ReleaseData()
		r.ReleaseData = nil
	}
	if r.inputBuffer != nil {
		transferBuffers.Put(r.inputBuffer)
	}
	if r.outputBuffer != nil {
		transferBuffers.Put(r.outputBuffer)
	}
	r.InHeader, r.message, r.Data, r.inputBuffer, r.outputBuffer, r.State = nil, nil, nil, nil, nil, nil
	r.CallState = nil
}

// CutName splits a NUL-terminated name from payload.
func CutName(payload []byte) (string, []byte) {
	name, rest, _ := bytes.Cut(payload, []byte{0})
	return string(name), rest
}
