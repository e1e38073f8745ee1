package fusedevice

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// MaxBlockedRequests bounds the requests that wait at one time.
	MaxBlockedRequests = 4096
	// InterruptDelay is how long a request goes on after a signal to its caller.
	// Programs do not expect EINTR from a disk, and most signals, such as SIGCHLD
	// and the Go runtime's SIGURG, are not meant to end the call.
	InterruptDelay = time.Second
	maxIdleWorkers = 256
)

// Handler answers a request. It runs on the goroutine that reads the device
// until it calls Request.GetContext.
type Handler func(*Request) unix.Errno

// blockedCall is the cancellation state of a request that may wait.
type blockedCall struct {
	ctx           context.Context
	cancel        context.CancelCauseFunc
	timer         *time.Timer
	interrupted   chan struct{}
	isInterrupted bool
}

// Server serves one device. Exactly one worker reads it at a time.
type Server struct {
	device     *os.File
	connection syscall.RawConn
	handler    Handler
	timeout    time.Duration
	// nextReader passes the read buffer, and with it the role of reader, to an
	// idle worker.
	nextReader      chan *transferBuffer
	idleWorkerCount atomic.Int32
	workers         sync.WaitGroup
	requestCount    atomic.Uint64
	readError       error

	mutex        sync.Mutex
	blockedCalls map[uint64]*blockedCall
}

// NewServer takes ownership of an initialized device. timeout bounds each request.
func NewServer(device *os.File, timeout time.Duration, handler Handler) (*Server, error) {
	defer device.Close()
	// The runtime polls only a file that is non-blocking when it is created.
	descriptor, err := unix.FcntlInt(device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = unix.SetNonblock(descriptor, true)
	}
	if err != nil {
		return nil, fmt.Errorf("prepare %s: %w", devicePath, err)
	}
	s := &Server{
		device: os.NewFile(uintptr(descriptor), devicePath), handler: handler, timeout: timeout,
		nextReader: make(chan *transferBuffer), blockedCalls: make(map[uint64]*blockedCall),
	}
	s.connection, err = s.device.SyscallConn()
	return s, err
}

// Serve returns after the connection has ended or Stop has been called, and all
// requests have been answered.
func (s *Server) Serve() error {
	s.workers.Go(func() { s.runWorker(new(transferBuffer)) })
	s.workers.Wait()
	return errors.Join(s.readError, s.device.Close())
}

// Stop makes Serve return.
func (s *Server) Stop() { _ = s.device.SetReadDeadline(time.Unix(1, 0)) }

// GetRequestCount returns the number of requests so far.
func (s *Server) GetRequestCount() uint64 { return s.requestCount.Load() }

func (s *Server) runWorker(buffer *transferBuffer) {
	request := &Request{server: s, readBuffer: buffer, output: make([]byte, outputHeaderSize, 256)}
	var length uintptr
	var errno unix.Errno
	read := func(descriptor uintptr) bool {
		length, _, errno = unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(request.readBuffer)), inputBufferSize)
		return errno != unix.EAGAIN
	}
	reply := func(descriptor uintptr) { _ = request.writeReply(descriptor, errno) }
	for request.readBuffer != nil {
		if err := s.connection.Read(read); err != nil || errno != 0 {
			if err == nil && (errno == unix.EINTR || errno == unix.ENOENT) {
				continue
			}
			if err == nil && errno != unix.ENODEV {
				s.readError = fmt.Errorf("read %s: %w", devicePath, errno)
			}
			s.abortBlockedCalls()
			close(s.nextReader)
			return
		}
		request.takeMessage(int(length))
		s.requestCount.Add(1)
		switch request.Opcode {
		case OpInterrupt:
			s.interruptCall(GetInput[fuse.InterruptIn](request).Unique)
		case OpForget, OpBatchForget:
			_ = s.handler(request)
		default:
			// A reply fails only if the connection has ended, which the next read reports.
			errno = s.handler(request)
			_ = s.connection.Control(reply)
		}
		s.finishRequest(request)
		if request.readBuffer == nil {
			request.readBuffer = s.waitForReadBuffer()
		}
	}
}

// takeMessage moves the message out of the read buffer.
func (r *Request) takeMessage(length int) {
	if length <= maxSmallTransferSize {
		r.messageCopy = append(r.messageCopy[:0], r.readBuffer[:length]...)
		r.message = r.messageCopy
	} else {
		r.inputBuffer, r.readBuffer = r.readBuffer, transferBuffers.Get().(*transferBuffer)
		r.message = r.inputBuffer[:length]
	}
	r.InHeader, r.output = GetInput[fuse.InHeader](r), r.output[:outputHeaderSize]
	if r.inputBuffer != nil {
		r.GetContext()
	}
}

func (s *Server) waitForReadBuffer() *transferBuffer {
	defer s.idleWorkerCount.Add(-1)
	if s.idleWorkerCount.Add(1) > maxIdleWorkers {
		return nil
	}
	return <-s.nextReader
}

// blockRequest registers the request before the next read, so that an interrupt
// always finds it.
func (s *Server) blockRequest(request *Request) {
	call := &blockedCall{interrupted: make(chan struct{})}
	call.ctx, call.cancel = context.WithCancelCause(context.Background())
	call.timer = time.AfterFunc(s.timeout, func() { call.cancel(unix.ETIMEDOUT) })
	request.blocked = call
	s.mutex.Lock()
	s.blockedCalls[request.Unique] = call
	isOverloaded := len(s.blockedCalls) > MaxBlockedRequests
	s.mutex.Unlock()
	if isOverloaded {
		call.cancel(unix.EBUSY)
		return
	}
	buffer := request.readBuffer
	request.readBuffer = nil
	select {
	case s.nextReader <- buffer:
	default:
		s.workers.Go(func() { s.runWorker(buffer) })
	}
}

func (s *Server) finishRequest(request *Request) {
	if call := request.blocked; call != nil {
		call.timer.Stop()
		call.cancel(nil)
		s.mutex.Lock()
		delete(s.blockedCalls, request.Unique)
		s.mutex.Unlock()
		request.blocked = nil
	}
	request.releaseBuffers()
}

func (s *Server) interruptCall(unique uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if call := s.blockedCalls[unique]; call != nil && !call.isInterrupted {
		call.isInterrupted = true
		close(call.interrupted)
		time.AfterFunc(InterruptDelay, func() { call.cancel(unix.EINTR) })
	}
}

func (s *Server) abortBlockedCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range s.blockedCalls {
		call.cancel(unix.ENOTCONN)
	}
}
