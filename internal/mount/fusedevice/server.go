package fusedevice

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clock"
)

const (
	// MaxBlockedRequests bounds the requests that wait at one time.
	MaxBlockedRequests = 4096
	// InterruptDelay is how long a request goes on after a signal to its caller.
	// Programs do not expect EINTR from a disk, and most signals, such as SIGCHLD
	// and the Go runtime's SIGURG, are not meant to end the call.
	InterruptDelay = time.Second
	maxIdleWorkers = 256
	maxReaders     = 16
	// backlogLength is the number of requests in a row, read without waiting,
	// that adds a reader. A close and the next open arrive together.
	backlogLength = 3
	// spinTime is how long a reader looks for the next request before it sleeps,
	// if no request is blocked. Waking a thread takes about as long, and a caller
	// that has just been answered usually calls again (journal/mount-speed.md).
	spinTime = 100 * time.Microsecond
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
	// deadline is the clock time of the timeout.
	deadline time.Duration
}

// hasUsedTimeout allows for a handler that gives up shortly before the deadline.
func (c *blockedCall) hasUsedTimeout(now time.Duration) bool { return now > c.deadline-handoverTime }

// readerRole is the duty to read the device.
type readerRole struct {
	buffer *transferBuffer
	// isPoller marks the one reader that waits for requests. The others join it
	// during a backlog, and leave when the queue is empty.
	isPoller bool
}

// Server serves one device.
type Server struct {
	device     *os.File
	connection syscall.RawConn
	handler    Handler
	timeout    time.Duration
	// roles passes a role to an idle worker.
	roles           chan readerRole
	stopped         chan struct{}
	idleWorkerCount atomic.Int32
	// extraReaderCount counts the readers other than the poller.
	extraReaderCount, blockedCount atomic.Int32
	maxExtraReaders                int32
	workers                        sync.WaitGroup
	requestCount                   atomic.Uint64
	readError                      error
	queues                         queueEstimator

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
		maxExtraReaders: int32(min(runtime.GOMAXPROCS(0), maxReaders) - 1),
		roles:           make(chan readerRole), stopped: make(chan struct{}), blockedCalls: make(map[uint64]*blockedCall),
	}
	s.connection, err = s.device.SyscallConn()
	return s, err
}

// Serve returns after the connection has ended or Stop has been called, and all
// requests have been answered.
func (s *Server) Serve() error {
	s.assignRole(readerRole{new(transferBuffer), true})
	s.workers.Wait()
	return errors.Join(s.readError, s.device.Close())
}

// Stop makes Serve return.
func (s *Server) Stop() { _ = s.device.SetReadDeadline(time.Unix(1, 0)) }

// GetRequestCount returns the number of requests so far.
func (s *Server) GetRequestCount() uint64 { return s.requestCount.Load() }

func (s *Server) assignRole(role readerRole) {
	select {
	case s.roles <- role:
	default:
		s.workers.Go(func() { s.runWorker(role) })
	}
}

// addReader starts another reader, which answers in parallel: most of the time of
// a reply goes into waking the caller.
func (s *Server) addReader() {
	if s.extraReaderCount.Add(1) > s.maxExtraReaders {
		s.extraReaderCount.Add(-1)
		return
	}
	s.assignRole(readerRole{buffer: transferBuffers.Get().(*transferBuffer)})
}

// leaveRole makes the request's goroutine stop reading.
func (s *Server) leaveRole(request *Request) {
	role := request.role
	if request.role = (readerRole{}); role.isPoller {
		s.assignRole(role)
		return
	}
	transferBuffers.Put(role.buffer)
	s.extraReaderCount.Add(-1)
}

func (s *Server) runWorker(role readerRole) {
	request := &Request{server: s, role: role, output: make([]byte, outputHeaderSize, 256)}
	request.tryRead, request.sendReply = request.readMessage, func(descriptor uintptr) { _ = request.writeReply(descriptor, request.errno) }
	request.readOnce = func(descriptor uintptr) { request.readMessage(descriptor) }
	for ; request.role.buffer != nil; request.role = s.waitForRole() {
		request.backlogCount, request.wasAnsweredInline = 0, false
		for request.role.buffer != nil {
			if s.receiveRequest(request) {
				s.answerRequest(request)
			}
		}
	}
}

// readMessage reports whether the read has a result other than an empty queue.
func (r *Request) readMessage(descriptor uintptr) bool {
	var spinStart time.Time
	for {
		r.length, _, r.errno = unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(r.role.buffer)), inputBufferSize)
		if r.errno != unix.EAGAIN {
			return true
		}
		if r.backlogCount = 0; !r.wasAnsweredInline || r.server.blockedCount.Load() > 0 || r.server.maxExtraReaders < 2 {
			return false
		}
		if spinStart.IsZero() {
			spinStart = time.Now()
		}
		r.wasAnsweredInline = time.Since(spinStart) < spinTime
	}
}

// receiveRequest returns false if there is no request, and then may end the role.
func (s *Server) receiveRequest(request *Request) bool {
	var err error
	if request.role.isPoller {
		err = s.connection.Read(request.tryRead)
	} else {
		err = s.connection.Control(request.readOnce)
	}
	switch {
	case err == nil && request.errno == 0:
		if request.backlogCount++; request.backlogCount > backlogLength {
			request.backlogCount = 0
			s.addReader()
		}
		request.takeMessage(int(request.length))
		return true
	case err == nil && (request.errno == unix.EINTR || request.errno == unix.ENOENT):
	case !request.role.isPoller:
		s.leaveRole(request)
	default:
		if request.role = (readerRole{}); err == nil && request.errno != unix.ENODEV {
			s.readError = fmt.Errorf("read %s: %w", devicePath, request.errno)
		}
		close(s.stopped)
		s.abortBlockedCalls()
	}
	return false
}

func (s *Server) answerRequest(request *Request) {
	s.requestCount.Add(1)
	switch request.Opcode {
	case OpInterrupt:
		if !s.interruptCall(GetInput[fuse.InterruptIn](request).Unique) {
			// Another reader has the request, and the kernel repeats the interrupt.
			request.errno = unix.EAGAIN
			_ = s.connection.Control(request.sendReply)
		}
	case OpForget, OpBatchForget:
		_ = s.handler(request)
	default:
		request.errno = s.handler(request)
		s.queues.recordReply(request, clock.Now())
		// A reply fails only if the connection has ended, which the next read reports.
		_ = s.connection.Control(request.sendReply)
	}
	request.wasAnsweredInline = request.blocked == nil
	s.finishRequest(request)
	if !request.role.isPoller && request.role.buffer != nil && s.isStopped() {
		s.leaveRole(request)
	}
}

func (s *Server) isStopped() bool {
	select {
	case <-s.stopped:
		return true
	default:
		return false
	}
}

// takeMessage moves the message out of the read buffer.
func (r *Request) takeMessage(length int) {
	if length <= maxSmallTransferSize {
		r.messageCopy = append(r.messageCopy[:0], r.role.buffer[:length]...)
		r.message = r.messageCopy
	} else {
		r.inputBuffer, r.role.buffer = r.role.buffer, transferBuffers.Get().(*transferBuffer)
		r.message = r.inputBuffer[:length]
	}
	r.InHeader, r.output = GetInput[fuse.InHeader](r), r.output[:outputHeaderSize]
	if r.inputBuffer != nil {
		r.GetContext()
	}
}

// waitForRole returns no role if the worker is to exit.
func (s *Server) waitForRole() (role readerRole) {
	defer s.idleWorkerCount.Add(-1)
	if s.idleWorkerCount.Add(1) <= maxIdleWorkers {
		select {
		case role = <-s.roles:
		case <-s.stopped:
		}
	}
	return role
}

func (s *Server) blockRequest(request *Request) {
	now := clock.Now()
	call := &blockedCall{interrupted: make(chan struct{}), deadline: now + s.timeout}
	call.ctx, call.cancel = context.WithCancelCause(context.Background())
	call.timer = time.AfterFunc(s.timeout, func() { call.cancel(unix.ETIMEDOUT) })
	request.blocked = call
	s.mutex.Lock()
	s.blockedCalls[request.Unique] = call
	s.mutex.Unlock()
	errno := s.queues.checkWait(request, now, s.timeout)
	if s.blockedCount.Add(1) > MaxBlockedRequests {
		errno = unix.EBUSY
	}
	if errno != 0 {
		call.cancel(errno)
		return
	}
	if s.leaveRole(request); s.isStopped() {
		call.cancel(unix.ENOTCONN)
	}
}

func (s *Server) finishRequest(request *Request) {
	if call := request.blocked; call != nil {
		call.timer.Stop()
		call.cancel(nil)
		s.mutex.Lock()
		delete(s.blockedCalls, request.Unique)
		s.mutex.Unlock()
		s.blockedCount.Add(-1)
		request.blocked = nil
	}
	request.releaseBuffers()
}

func (s *Server) interruptCall(unique uint64) (isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := s.blockedCalls[unique]
	if call != nil && !call.isInterrupted {
		call.isInterrupted = true
		close(call.interrupted)
		time.AfterFunc(InterruptDelay, func() { call.cancel(unix.EINTR) })
	}
	return call != nil
}

func (s *Server) abortBlockedCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range s.blockedCalls {
		call.cancel(unix.ENOTCONN)
	}
}
