package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/control"
)

// event is what the parts of a replica share while its lock is held. They read its
// fields, and leave in its effects all that they need of the environment or of a later part.
type event struct {
	config Config
	clock  *logClock
	now    time.Duration
	state  *control.State
	// interval is the time between batches. Only Tick changes it.
	interval time.Duration
	// isLeaving says that a planned stop has begun.
	isLeaving bool
	// err is the reason why the replica has stopped, or nil.
	err error
	effects
}

// effects holds what Replica carries out at the end of an event.
type effects struct {
	tasks    []task
	messages []outgoingMessage
	// runs holds the executors that have new input.
	runs []executorRun
	// deferred runs on the event's thread after the lock is released.
	deferred []func()
	// tickAt is the earliest time for which a tick is requested, or zero.
	tickAt time.Duration
	// mustWake asks for a tick within one batch interval.
	mustWake bool
	// mustAdvance makes a task's finish continue like the arrival of a packet.
	mustAdvance bool
	// isServingStale asks for a new servingState, and isLeaseStale for one with a new lease alone.
	isServingStale, isLeaseStale bool
	mustResumeReads              bool
}

// task is work that runs concurrently and without the lock. finish then runs as another event.
type task struct{ work, finish func() }

type outgoingMessage struct {
	destination
	message *message
}

func (e *event) spawn(work, finish func()) { e.tasks = append(e.tasks, task{work, finish}) }

func (e *event) sendLater(to cluster.NodeID, trafficClass TrafficClass, m *message) {
	e.messages = append(e.messages, outgoingMessage{destination{to, trafficClass}, m})
}

// requestTickAt asks for a tick no later than at.
func (e *event) requestTickAt(at time.Duration) {
	if e.tickAt == 0 || at < e.tickAt {
		e.tickAt = at
	}
}

// stop ends the replica.
func (e *event) stop(cause error) { e.err = cmp.Or(e.err, cause) }

func (e *event) getLogTime() time.Duration { return e.clock.getLogTime(e.now) }

// advanceLogClock moves the log clock forward to logTime if it is behind.
func (e *event) advanceLogClock(logTime time.Duration) { e.clock.advanceTo(e.now, logTime) }

// tickWaker makes an idle replica tick. It is safe for concurrent use.
type tickWaker struct {
	environment Environment
	// isIdle says that the next tick is the next heartbeat.
	isIdle atomic.Bool
}

// wake asks for a tick within one batch interval.
func (w *tickWaker) wake() {
	if w.isIdle.CompareAndSwap(true, false) {
		w.environment.Wake()
	}
}

// getSite returns the site of node, or -1 if the map lacks it.
func (e *event) getSite(id cluster.NodeID) int {
	if node := e.state.GetNode(id); node != nil {
		return node.Site
	}
	return -1
}
