package fusedevice

import (
	"iter"
	"log"
	"runtime"
	"runtime/debug"
	_ "unsafe" // for go:linkname
)

// A handler starts on its queue's thread, and may then find that it has to block. The queue
// needs that very thread, and the handler needs its stack. So the queue's loop runs in a
// coroutine, the runner: a coroutine switch keeps the thread and bypasses the scheduler. When
// a handler blocks, its runner continues as an ordinary goroutine and another takes the thread.
type runner struct {
	queue  *ringQueue
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

// The runtime keeps these two for outside packages (go.dev/issue/67401).

//go:linkname disablePreemption runtime.procPin
func disablePreemption() int

//go:linkname enablePreemption runtime.procUnpin
func enablePreemption()

// releaseThread precedes a coroutine switch, which the runtime forbids on a locked thread.
// A preemption before the matching acquireThread would lose the thread to the scheduler.
func releaseThread() {
	disablePreemption()
	runtime.UnlockOSThread()
}

func acquireThread() {
	runtime.LockOSThread()
	enablePreemption()
}

// runRunner lends the thread to a runner until a handler blocks or the queue has ended.
func (q *ringQueue) runRunner() {
	s := q.server
	var current *runner
	select {
	case current = <-s.idleRunners:
	default:
		current = new(runner)
	}
	current.queue = q
	releaseThread()
	if current.resume == nil {
		current.resume, current.stop = iter.Pull(current.serveQueues)
	}
	current.resume()
	acquireThread()
	s.tasks.Go(func() {
		current.resume()
		select {
		case s.idleRunners <- current:
		default:
			current.stop()
		}
	})
}

func (r *runner) serveQueues(yield func(struct{}) bool) {
	defer reportPanic()
	r.yield = yield
	request := newRequest(r.queue.server)
	for isResumed := true; isResumed; isResumed = yield(struct{}{}) {
		acquireThread()
		request.runner = r
		for request.runner != nil {
			if r.queue.receiveRequest(request) {
				request.server.beginRequest(request)
			} else {
				request.leaveQueueThread()
			}
		}
	}
}

// reportPanic ends the process with a handler's stack. iter.Pull would pass the panic on
// by a coroutine switch, whose own failure on a locked thread would hide it.
func reportPanic() {
	value := recover()
	if value != nil {
		log.Fatalf("panic: %v\n\n%s", value, debug.Stack())
	}
}

// leaveQueueThread returns on another thread.
func (r *Request) leaveQueueThread() {
	current := r.runner
	r.runner = nil
	releaseThread()
	current.yield(struct{}{})
}
