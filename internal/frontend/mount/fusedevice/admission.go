package fusedevice

import (
	"slices"
	"sync"
	"sync/atomic"
)

// The kernel queues requests in order of arrival, so each request of a file operation waits for the whole backlog.
// A validity then ends between two requests, and a directory's lock is held for the length of the queue. During a
// backlog the readers therefore postpone the first request of each path until the kernel's queue is empty.
// See journal/mount-admission.md.
const (
	// admissionBacklogLength requests in a row, read without waiting, begin the postponement.
	admissionBacklogLength = 16
	// One postponed request is admitted after maxOvertakeCount others even if the kernel's queue is never empty.
	// A small file's operation has fewer requests, so that queue still shrinks.
	maxOvertakeCount = 32
)

// admissionQueue has the postponed messages, which have not begun, like those in the kernel's queue.
// Invariant: while it has any, some reader is running. Otherwise they would wait for the next request.
type admissionQueue struct {
	// canPostpone is nil unless EnableAdmission has been called.
	canPostpone func(*Request) bool
	// length is len(messages). overtakeCount counts the requests since the latest admission.
	length, overtakeCount atomic.Int32
	mutex                 sync.Mutex
	messages              [][]byte
}

// EnableAdmission must precede Serve. canPostpone takes a LOOKUP that is the first of its path,
// and reports whether the kernel probably holds no lock for it. It must not block.
func (s *Server) EnableAdmission(canPostpone func(*Request) bool) {
	s.admission.canPostpone = canPostpone
}

func (q *admissionQueue) isEmpty() bool { return q.length.Load() == 0 }

// tryPostpone takes a request that its reader has just read from the device.
func (s *Server) tryPostpone(request *Request) bool {
	q := &s.admission
	if q.canPostpone == nil || request.reader.busyCount < admissionBacklogLength && q.isEmpty() {
		return false
	}
	if request.Opcode != OpLookup || request.IsResent() || s.queues.isInsidePath(request.Pid) || !q.canPostpone(request) {
		q.overtakeCount.Add(1)
		return false
	}
	message := slices.Clone(request.message)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.messages = append(q.messages, message)
	if q.length.Add(1) == 1 {
		q.overtakeCount.Store(0)
	}
	return true
}

// isAdmissionDue reports whether a postponed request precedes those in the kernel's queue.
func (q *admissionQueue) isAdmissionDue() bool {
	return !q.isEmpty() && q.overtakeCount.Load() >= maxOvertakeCount
}

// tryAdmit moves the oldest postponed message into request.
func (q *admissionQueue) tryAdmit(request *Request) bool {
	if q.isEmpty() {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.messages) == 0 {
		return false
	}
	request.copyMessage(q.messages[0])
	q.messages[0], q.messages = nil, q.messages[1:]
	q.length.Add(-1)
	q.overtakeCount.Store(0)
	return true
}
