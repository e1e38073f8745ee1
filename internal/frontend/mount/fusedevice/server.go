package fusedevice

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/unfair"
)

const (
	// More than backlogLength requests in a row, read without waiting, add a reader. So do two of different
	// threads (journal/mount-latency.md). One thread's close and its next open arrive together.
	backlogLength, maxReaders = 3, 12
	// spinTime is how long the poller looks for a lone thread's next request before it
	// sleeps. Waking a thread takes about as long, and a caller that has just been
	// answered usually calls again (journal/mount-cpu.md).
	spinTime = 100 * time.Microsecond
	// streamSpinTime follows a large reply. The caller first unpins one buffer and pins the next.
	streamSpinTime = 400 * time.Microsecond
	maxIdleWorkers = 256
	// minSpinProcessors leaves processors for the callers and the network.
	minSpinProcessors = 3
)

// Handler answers a request. It runs on the goroutine that receives requests
// until it calls Request.GetContext. It also gets those of a server that has died, for which Request.IsResent holds.
type Handler func(*Request) unix.Errno

// reader is the state of one read loop, whose ownership passes between goroutines.
type reader struct {
	buffer *transferBuffer
	// isPoller marks the one reader that waits for requests. The others join it
	// during a backlog, and leave when the queue is empty.
	isPoller     bool
	backlogCount int
	// busyCount counts the requests since the reader last found the queue empty.
	busyCount int
	// meanWait is a moving average of the time that the queue stays empty.
	meanWait time.Duration
	// lastThreadID made the latest request, and isThreadRepeated says that it made the
	// one before too. isStreaming says that the reader has just sent a large reply.
	lastThreadID                  uint32
	isThreadRepeated, isStreaming bool
	// lockIndex is the index of the latest readLock that the reader took.
	lockIndex int
}

// recordRequest takes the thread of a request that has just been read, and reports whether to add a reader.
func (r *reader) recordRequest(threadID uint32) (hasBacklog bool) {
	// A RELEASE has no thread.
	threadID = cmp.Or(threadID, r.lastThreadID)
	r.lastThreadID, r.isThreadRepeated, r.isStreaming = threadID, threadID == r.lastThreadID, false
	r.backlogCount++
	r.busyCount++
	hasBacklog = r.backlogCount > backlogLength || r.backlogCount > 1 && !r.isThreadRepeated
	if hasBacklog {
		r.backlogCount = 0
	}
	return hasBacklog
}

// Server serves one device. It does not use the runtime's poller, which every
// request would wake even while a reader is running.
type Server struct {
	// stopEvent becomes readable at Stop.
	device, stopEvent int
	handler           Handler
	timeout           time.Duration
	// readers passes a reader to an idle worker.
	readers          chan *reader
	stopped          chan struct{}
	isStopping       atomic.Bool
	idleWorkerCount  atomic.Int32
	extraReaderCount atomic.Int32
	processorCount   int
	// kernelCallCount counts the running calls of CallKernel.
	kernelCallCount atomic.Int32
	// retrievals has the channel of each HasPage by its ID.
	retrievals sync.Map
	// tasks counts the workers and the suspended requests.
	tasks        sync.WaitGroup
	requestCount atomic.Uint64
	// backgroundCount counts the background requests that have been answered.
	backgroundCount atomic.Uint64
	queues          queueEstimator
	readLocks       [maxReaders + 1]readLock
	admission       admissionQueue
	pause           pauseState
	latencies       latencyRecorder

	// mutex also guards the closing of stopEvent.
	mutex           unfair.Mutex
	failure         error
	waitingCalls    map[uint64]*waitingCall
	earlyInterrupts [earlyInterruptCount]uint64
}

// NewServer takes ownership of a connection's device, or of a clone. The connection's
// previous server must have ended. timeout bounds each request.
func NewServer(device *os.File, timeout time.Duration, handler Handler) (*Server, error) {
	defer device.Close()
	s := &Server{
		device: -1, stopEvent: -1, handler: handler, timeout: timeout, processorCount: runtime.GOMAXPROCS(0),
		readers: make(chan *reader), stopped: make(chan struct{}), waitingCalls: make(map[uint64]*waitingCall),
	}
	s.pause.started = make(chan struct{})
	err := s.openResources(device)
	if err != nil {
		_ = s.closeResources()
		return nil, fmt.Errorf("prepare %s: %w", devicePath, err)
	}
	return s, nil
}

func (s *Server) openResources(device *os.File) (err error) {
	s.device, err = unix.FcntlInt(device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	s.stopEvent, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return err
	}
	return unix.SetNonblock(s.device, true)
}

func (s *Server) closeResources() error {
	return errors.Join(unix.Close(s.device), unix.Close(s.stopEvent))
}

// Serve returns after the connection has ended or Stop has been called, and all
// requests have been answered.
func (s *Server) Serve() error {
	s.assignReader(&reader{buffer: new(transferBuffer), isPoller: true})
	s.tasks.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopping.Store(true)
	for s.kernelCallCount.Load() > 0 {
		time.Sleep(spinTime)
	}
	return errors.Join(s.failure, s.closeResources())
}

// Stop makes Serve return.
func (s *Server) Stop() { s.stopWithError(nil) }

func (s *Server) stopWithError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = cmp.Or(s.failure, err)
	if !s.isStopping.Swap(true) {
		_, _ = unix.Write(s.stopEvent, binary.NativeEndian.AppendUint64(nil, 1))
	}
}

// hasStopped reports whether the server begins no more requests.
func (s *Server) hasStopped() bool {
	select {
	case <-s.stopped:
		return true
	default:
		return false
	}
}

// GetRequestCount returns the number of requests so far.
func (s *Server) GetRequestCount() uint64 { return s.requestCount.Load() }

func (s *Server) assignReader(assigned *reader) {
	select {
	case s.readers <- assigned:
	default:
		s.tasks.Go(func() { s.runWorker(assigned) })
	}
}

// addReader starts another reader, which answers in parallel: most of the time of
// a reply goes into waking the caller.
func (s *Server) addReader() {
	if int(s.extraReaderCount.Add(1)) >= min(s.processorCount, maxReaders) {
		s.extraReaderCount.Add(-1)
		return
	}
	s.assignReader(&reader{buffer: transferBuffers.Get().(*transferBuffer)})
}

// releaseReader ends the reading of the request's goroutine.
func (s *Server) releaseReader(request *Request) {
	released := request.reader
	request.reader = nil
	if released.isPoller || !s.admission.isEmpty() {
		s.assignReader(released)
		return
	}
	transferBuffers.Put(released.buffer)
	s.extraReaderCount.Add(-1)
}

func (s *Server) runWorker(first *reader) {
	request := newRequest(s)
	for request.reader = first; request.reader != nil; request.reader = s.waitForReader() {
		for request.reader != nil && s.receiveRequest(request) {
			s.requestCount.Add(1)
			s.answerDeviceRequest(request)
		}
	}
}

// waitForReader returns nil if the worker is to exit.
func (s *Server) waitForReader() (assigned *reader) {
	defer s.idleWorkerCount.Add(-1)
	if s.idleWorkerCount.Add(1) <= maxIdleWorkers {
		select {
		case assigned = <-s.readers:
		case <-s.stopped:
		}
	}
	return assigned
}

// getSpinTime is zero unless the next request is likely to arrive within it.
func (s *Server) getSpinTime(current *reader) time.Duration {
	switch {
	case s.processorCount < minSpinProcessors || !current.isPoller || !current.isThreadRepeated:
		return 0
	case current.isStreaming:
		return streamSpinTime
	case current.meanWait > spinTime:
		return 0
	}
	return spinTime
}

// readMessage returns EAGAIN instead of waiting if the reader is not the poller or a request is
// postponed, and ENODEV after the end of the connection or Stop.
func (s *Server) readMessage(current *reader) (int, unix.Errno) {
	for emptyAt := time.Duration(0); !s.isStopping.Load() || s.kernelCallCount.Load() > 0; {
		length, errno := s.readDevice(current)
		if errno == unix.EAGAIN {
			current.busyCount = 0
		}
		switch {
		case errno == unix.EINTR || errno == unix.ENOENT:
		case errno != unix.EAGAIN:
			if emptyAt != 0 {
				current.meanWait += (min(clock.Now()-emptyAt, 4*spinTime) - current.meanWait) / 16
			}
			return int(length), errno
		case !s.admission.isEmpty():
			return 0, errno
		case emptyAt == 0 && s.getSpinTime(current) > 0:
			emptyAt, current.backlogCount = clock.Now(), 0
		case emptyAt != 0 && clock.Now()-emptyAt < s.getSpinTime(current):
		case !current.isPoller:
			return 0, errno
		default:
			current.backlogCount = 0
			if emptyAt == 0 {
				emptyAt = clock.Now()
			}
			descriptors := [2]unix.PollFd{{Fd: int32(s.device), Events: unix.POLLIN}, {Fd: int32(s.stopEvent), Events: unix.POLLIN}}
			_, _ = unix.Ppoll(descriptors[:], nil, nil)
		}
	}
	return 0, unix.ENODEV
}

// receiveRequest returns false after it has ended the goroutine's reading.
func (s *Server) receiveRequest(request *Request) bool {
	current := request.reader
	for !s.admission.isAdmissionDue() || !s.admission.tryAdmit(request) {
		length, errno := s.readMessage(current)
		switch {
		case errno == 0:
			if current.recordRequest((*fuse.InHeader)(unsafe.Pointer(current.buffer)).Pid) {
				s.addReader()
			}
			request.takeMessage(length)
			if request.reader == nil || !s.tryPostpone(request) {
				return true
			}
		case s.admission.tryAdmit(request):
			return true
		case !current.isPoller:
			s.releaseReader(request)
			return false
		case errno != unix.EAGAIN:
			request.reader = nil
			s.endReading(errno)
			return false
		}
	}
	return true
}

// endReading takes the error of the poller's last read.
func (s *Server) endReading(errno unix.Errno) {
	// A read gets ECONNABORTED if the connection ends after it has taken a request.
	if errno != unix.ENODEV && errno != unix.ECONNABORTED {
		s.stopWithError(fmt.Errorf("read %s: %w", devicePath, errno))
	}
	close(s.stopped)
	s.abortWaitingCalls()
}

// takeMessage moves the message out of the read buffer.
func (r *Request) takeMessage(length int) {
	if length <= maxSmallTransferSize {
		r.copyMessage(r.reader.buffer[:length])
		return
	}
	r.inputBuffer, r.reader.buffer = r.reader.buffer, transferBuffers.Get().(*transferBuffer)
	r.setMessage(r.inputBuffer[:length])
	r.GetContext()
}

// prepareLargeReply passes the reading on, because the copy takes up to half a
// millisecond, unless one thread is the only caller. Then that would only add two wakeups.
func (s *Server) prepareLargeReply(request *Request) {
	if current := request.reader; current.isPoller && current.isThreadRepeated {
		current.isStreaming = true
	} else {
		s.releaseReader(request)
	}
}

// answerRequest returns false if the handler has suspended the request.
func (s *Server) answerRequest(request *Request) bool {
	switch request.Opcode {
	case OpInterrupt:
		s.interruptCall(GetInput[fuse.InterruptIn](request).Unique)
	case opNotifyReply:
		handleRetrieval(request)
	case OpForget, OpBatchForget:
		_ = s.handler(request)
		s.finishCall(request)
	default:
		isResentUnlock := request.IsResent() && (request.Opcode == OpSetLock || request.Opcode == OpSetLockWait) &&
			GetInput[fuse.LkIn](request).Lk.Typ == unix.F_UNLCK
		errno := s.handler(request)
		for ; errno == Deferred; errno = s.handler(request) {
			if s.deferRequest(request) {
				return true
			}
		}
		if errno == Suspended {
			return false
		} else if isResentUnlock && GetInput[fuse.LkIn](request).Lk.Start == 0 {
			// The writes that the first attempt had to commit may be lost. The unlock of a later range
			// keeps its result: after an error there, SQLite forgets its other ranges and never frees them.
			errno = unix.ECONNABORTED
		}
		if len(request.Data) > maxSmallTransferSize && request.reader != nil {
			s.prepareLargeReply(request)
		}
		now := clock.Now()
		s.queues.recordReply(request, errno, now)
		s.latencies.recordReply(request, errno, now)
		s.finishCall(request)
		request.sendReply(errno)
	}
	request.releaseBuffers()
	return true
}
