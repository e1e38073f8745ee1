package fusedevice

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec"
)

// Deferred is the result of Request.Sleep during a pause. A handler that returns it is
// called again later, possibly in the next server.
const Deferred = Suspended - 1

// The phases of a pause, in order.
const (
	phaseServing = iota
	// phaseDraining begins only the requests that running ones may wait for.
	phaseDraining
	// phaseFrozen has no running request or kernel call.
	phaseFrozen
	phaseReleased
)

// pauseState defers requests while the handler's state passes to another process.
type pauseState struct {
	phase atomic.Int32
	// running counts, by a hash of the caller, the requests that have not yet blocked or ended.
	running [64]struct {
		_ cpu.CacheLinePad
		atomic.Int32
	}
	mutex sync.Mutex
	// started is closed unless the phase is phaseServing.
	started  chan struct{}
	deferred []*Request
}

func (p *pauseState) getStarted() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.started
}

// isRelease reports whether no caller waits for r, whose handler does not block.
func (r *Request) isRelease() bool {
	return r.Opcode == OpRelease || r.Opcode == OpReleaseDir || r.Opcode == OpForget || r.Opcode == OpBatchForget
}

func (p *pauseState) mustDefer(r *Request) bool {
	switch phase := p.phase.Load(); {
	case phase == phaseServing || r.Opcode == OpInterrupt || r.Opcode == opNotifyReply:
		return false
	case phase == phaseDraining:
		isOwnThread := unix.Tgkill(os.Getpid(), int(r.Pid), 0) == nil
		return !isOwnThread && !r.isRelease()
	}
	return true
}

// beginRequest answers or defers a request that has just arrived.
func (s *Server) beginRequest(request *Request) {
	running := &s.pause.running[int(request.Pid)%len(s.pause.running)]
	running.Add(1)
	request.sampleArrival()
	if !s.pause.mustDefer(request) || !s.deferRequest(request) {
		s.answerRequest(request)
	}
	running.Add(-1)
}

// deferRequest takes a copy of request. It returns false if the pause has ended.
func (s *Server) deferRequest(request *Request) bool {
	s.pause.mutex.Lock()
	defer s.pause.mutex.Unlock()
	if s.pause.phase.Load() == phaseServing {
		return false
	}
	deferred, call := newRequest(s), request.call
	deferred.copyMessage(request.message)
	s.finishCall(request)
	request.releaseBuffers()
	if call != nil && call.isInterrupted {
		s.interruptCall(deferred.Unique)
	}
	s.pause.deferred = append(s.pause.deferred, deferred)
	// After Release the request belongs to the next server.
	if s.pause.phase.Load() != phaseReleased {
		s.tasks.Add(1)
	}
	return true
}

// Pause defers new requests and sleeping ones, until Unpause or Release.
func (s *Server) Pause() {
	s.pause.mutex.Lock()
	defer s.pause.mutex.Unlock()
	s.pause.phase.Store(phaseDraining)
	close(s.pause.started)
}

// TryFreeze requires Pause. It returns nil while a request or a kernel call is running.
// Otherwise none begins until thaw is called.
func (s *Server) TryFreeze() (thaw func()) {
	s.pause.mutex.Lock()
	defer s.pause.mutex.Unlock()
	s.pause.phase.Store(phaseFrozen)
	if !s.isIdle() {
		s.resumeRequests(phaseDraining)
		return nil
	}
	return func() {
		s.pause.mutex.Lock()
		defer s.pause.mutex.Unlock()
		s.resumeRequests(phaseDraining)
	}
}

func (s *Server) isIdle() bool {
	for index := range s.pause.running {
		if s.pause.running[index].Load() > 0 {
			return false
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waitingCalls) == 0 && s.kernelCallCount.Load() == 0 && !s.isStopping.Load()
}

// beginKernelCall waits while the server is frozen.
func (s *Server) beginKernelCall() {
	s.kernelCallCount.Add(1)
	for s.pause.phase.Load() >= phaseFrozen && !s.isStopping.Load() {
		s.kernelCallCount.Add(-1)
		time.Sleep(time.Millisecond)
		s.kernelCallCount.Add(1)
	}
}

// Unpause begins the deferred requests.
func (s *Server) Unpause() {
	s.pause.mutex.Lock()
	defer s.pause.mutex.Unlock()
	s.pause.started = make(chan struct{})
	s.resumeRequests(phaseServing)
}

// resumeRequests enters phase and begins the requests that it admits. It requires pause.mutex.
func (s *Server) resumeRequests(phase int32) {
	deferred := s.pause.deferred
	s.pause.deferred = nil
	s.pause.phase.Store(phaseDraining)
	// A release precedes every later request, as WaitForReleases requires.
	var remaining []*Request
	for _, request := range deferred {
		if request.isRelease() {
			request.Resume()
		} else {
			remaining = append(remaining, request)
		}
	}
	s.pause.phase.Store(phase)
	for _, request := range remaining {
		if s.pause.mustDefer(request) {
			s.pause.deferred = append(s.pause.deferred, request)
			continue
		}
		s.addCall(request)
		go request.Resume()
	}
}

// Backlog is what a server has read from the device and not answered.
type Backlog struct {
	messages       [][]byte
	interruptedIDs []uint64
}

// Code implements codec.Message, as part of the mount's handover format.
func (b *Backlog) Code(c *codec.Coder) {
	codec.Slice(c, &b.messages, codec.Bytes)
	codec.Slice(c, &b.interruptedIDs, codec.Uint)
}

// Release stops a frozen server without failing a request.
func (s *Server) Release() *Backlog {
	s.Stop()
	<-s.stopped
	s.pause.mutex.Lock()
	s.pause.phase.Store(phaseReleased)
	// Add(0) panics if the last worker ends at the same time.
	for range s.pause.deferred {
		s.tasks.Done()
	}
	s.pause.mutex.Unlock()
	s.tasks.Wait()
	backlog := &Backlog{interruptedIDs: s.earlyInterrupts[:]}
	for _, request := range s.pause.deferred {
		backlog.messages = append(backlog.messages, request.message)
	}
	return backlog
}

// AdoptBacklog immediately precedes Serve. The kernel accepts a reply only through the open
// device that delivered the request, so both servers must share that.
func (s *Server) AdoptBacklog(backlog *Backlog) {
	for _, id := range backlog.interruptedIDs {
		if id != 0 {
			s.interruptCall(id)
		}
	}
	for _, message := range backlog.messages {
		request := newRequest(s)
		request.copyMessage(message)
		s.pause.deferred = append(s.pause.deferred, request)
		s.tasks.Add(1)
	}
	s.Unpause()
}
