package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// Health is judged per node rather than per request: a request moves on when
// its node falls silent, not when it is slow. So an overloaded node, which keeps
// answering, attracts no duplicate requests.
//
// Durations are counted in ticks, so that a pause of the client's own process is
// not mistaken for the silence of a node.
const (
	monitorInterval = 25 * time.Millisecond
	probeTicks      = 4
	// A node is suspected after this many ticks without a reply to anything.
	localSilenceTicks  = 6
	remoteSilenceTicks = 16
	// The monitor stops after this many ticks without a request.
	idleTicks    = 80
	probeTimeout = time.Second
	// A probe that takes longer than this narrows the node's windows.
	localProbeTarget  = 40 * time.Millisecond
	remoteProbeTarget = 120 * time.Millisecond
)

// bulkKind marks the calls that can saturate a link and delay the probes, so that
// every node looks silent. Sending them again elsewhere would make that worse, so
// they leave a node only after bulkSilenceTicks.
type bulkKind uint8

const (
	bulkNone bulkKind = iota
	bulkCommit
	bulkBlock
)

// A commit waits little longer than the write stall that a silent node causes anyway.
var bulkSilenceTicks = [...]int{bulkCommit: 40, bulkBlock: 80}

// healthState is immutable.
type healthState struct {
	// cause is nil for a healthy node.
	cause error
	// failed is closed when a healthy state ends. Every call waits on one element,
	// and would contend for the lock of a single channel.
	failed [failureShardCount]chan struct{}
}

const failureShardCount = 32

func newHealthyState() *healthState {
	state := new(healthState)
	for index := range state.failed {
		state.failed[index] = make(chan struct{})
	}
	return state
}

type health struct {
	state atomic.Pointer[healthState]
	// Each of longSilences is closed while the node has been silent for its bulkSilenceTicks.
	longSilences [len(bulkSilenceTicks)]atomic.Pointer[chan struct{}]
	// hasReplied and wasUsed are set by requests and cleared by the monitor.
	hasReplied, wasUsed, isProbing atomic.Bool
	// The monitor owns these.
	silentTicks, ticksSinceProbe, probeAgeTicks int
}

func (h *health) isHealthy() bool { return h.state.Load().cause == nil }

// setFlag avoids writing to a cache line that every request reads.
func setFlag(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}

// setHealth records that e is healthy if cause is nil, and unusable otherwise.
func (p *pool) setHealth(e *endpoint, cause error) {
	if cause == nil && e.isHealthy() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next := newHealthyState()
	if cause != nil {
		next = &healthState{cause: fmt.Errorf("node %s: %w", e.Name, cause)}
	}
	previous := e.state.Swap(next)
	if previous.cause == nil {
		for _, failed := range previous.failed {
			close(failed)
		}
	}
	if (previous.cause == nil) != (cause == nil) {
		p.updateRoute()
	}
	if previous.cause == nil && cause != nil && !p.isPinned {
		// The whole site may be gone. Probing the others now avoids finding out one by one.
		for _, other := range p.candidates {
			p.startProbe(other)
		}
	}
}

func (p *pool) startProbe(e *endpoint) {
	if !e.isProbing.CompareAndSwap(false, true) {
		return
	}
	request := clientwire.HelloRequest{ProtocolVersion: clientwire.ProtocolVersion}
	start, sequence := time.Now(), e.backlog.Add()
	e.requests.Go(clientwire.MethodHello, &request, probeTimeout, func(payload []byte, err error) {
		defer e.isProbing.Store(false)
		var hello clientwire.HelloReply
		if err == nil {
			err = codec.Decode(payload, &hello)
		}
		if err == nil {
			setFlag(&e.hasReplied)
			e.localPartitions.Store(&hello.LocalPartitions)
			e.nodeID.Store(uint32(hello.Node))
			p.setLogTime(hello.LogTime)
		}
		if e.isHealthy() {
			p.adjustWindows(e, time.Since(start))
		}
		e.backlog.Remove(sequence)
		// A late probe proves nothing while other replies arrive; the monitor judges silence.
		if !errors.Is(err, ErrOverloaded) && !errors.Is(err, transport.ErrNoReply) {
			p.setHealth(e, err)
		}
	})
}

// adjustWindows applies the round trip of a probe. A probe waits behind the
// requests on its connection and needs no work, so it measures their queue, which
// the node cannot see and which their own latency mixes with commit waits.
func (p *pool) adjustWindows(e *endpoint, roundTrip time.Duration) {
	target := remoteProbeTarget
	if e.Site == p.site {
		target = localProbeTarget
	}
	e.backlog.Adjust(roundTrip, target)
	for _, window := range e.windows {
		window.Widen()
	}
}

// monitor probes nodes while the client is in use.
type monitor struct {
	isRunning, wasUsed atomic.Bool
	// sheddingTicks counts down from the last call that a full window failed.
	sheddingTicks atomic.Int64
	// outageTicks counts the consecutive ticks at which no node was healthy.
	outageTicks atomic.Int64
}

// hasOutageOutlasted reports whether no node has served for longer than timeout.
// A new call then fails without waiting. Callers that run one after another, as
// the kernel makes creates in one directory do, would otherwise each wait in full.
func (p *pool) hasOutageOutlasted(timeout time.Duration) bool {
	// Failing at once also refuses calls until a probe has seen the outage end,
	// so shorter outages are always waited out.
	return time.Duration(p.monitor.outageTicks.Load())*monitorInterval >= max(timeout, DefaultTimeout)
}

func (p *pool) ensureMonitor() {
	setFlag(&p.monitor.wasUsed)
	if !p.monitor.isRunning.Load() && p.monitor.isRunning.CompareAndSwap(false, true) {
		go p.runMonitor()
	}
}

func (p *pool) runMonitor() {
	for quietTicks := 0; clock.Sleep(p.ctx, monitorInterval) == nil; quietTicks++ {
		for _, e := range p.endpoints {
			if p.checkEndpoint(e) {
				quietTicks = 0
			}
		}
		if p.monitor.outageTicks.Add(1); quietTicks >= idleTicks || slices.ContainsFunc(p.endpoints, (*endpoint).isHealthy) {
			p.monitor.outageTicks.Store(0)
		}
		p.monitor.sheddingTicks.Store(max(0, p.monitor.sheddingTicks.Load()-1))
		if p.monitor.wasUsed.Swap(false) {
			quietTicks = 0
		}
		if quietTicks > idleTicks {
			if p.monitor.isRunning.Store(false); p.monitor.wasUsed.Load() {
				p.ensureMonitor()
			}
			return
		}
	}
}

var errSilent = fmt.Errorf("no reply to any request or probe: %w", ErrUnavailable)

// countSilence runs one tick. It must run once with isEnded before the first request.
func (h *health) countSilence(isEnded bool) {
	h.silentTicks++
	for kind := bulkCommit; kind <= bulkBlock; kind++ {
		switch silence := &h.longSilences[kind]; {
		case isEnded && (h.silentTicks > bulkSilenceTicks[kind] || silence.Load() == nil):
			silence.Store(new(make(chan struct{})))
		case !isEnded && h.silentTicks == bulkSilenceTicks[kind]:
			close(*silence.Load())
		}
	}
	if isEnded {
		h.silentTicks = 0
	}
}

// checkEndpoint runs one tick for e and reports whether it has requests in flight.
func (p *pool) checkEndpoint(e *endpoint) (isBusy bool) {
	for _, window := range e.windows {
		isBusy = isBusy || window.GetInFlight() > 0
	}
	e.countSilence(e.hasReplied.Swap(false) || !isBusy && !e.isProbing.Load())
	limit := remoteSilenceTicks
	if e.Site == p.site {
		limit = localSilenceTicks
	}
	if e.silentTicks >= limit && e.isHealthy() {
		p.setHealth(e, errSilent)
	}
	if !e.isProbing.Load() {
		e.probeAgeTicks = 0
	} else if e.probeAgeTicks++; e.probeAgeTicks == probeTicks {
		// The backlog must stop growing before the probe has waited through it.
		p.adjustWindows(e, probeTicks*monitorInterval)
	}
	e.ticksSinceProbe++
	isDue := e.ticksSinceProbe >= probeTicks && (e.wasUsed.Swap(false) || isBusy || !e.isHealthy())
	if (isDue || e.silentTicks == 2) && !e.isProbing.Load() {
		e.ticksSinceProbe, e.probeAgeTicks = 0, 0
		p.startProbe(e)
	}
	return isBusy
}

// logClock is one observation of log time.
type logClock struct {
	logTime    object.Timestamp
	observedAt time.Time
}

func (p *pool) setLogTime(logTime object.Timestamp) { p.clock.Store(&logClock{logTime, time.Now()}) }

func (p *pool) sendHello(ctx context.Context) (hello clientwire.HelloReply, err error) {
	request := clientwire.HelloRequest{ProtocolVersion: clientwire.ProtocolVersion}
	if err = p.invoke(ctx, &call{method: clientwire.MethodHello, request: &request, reply: &hello}); err == nil {
		p.setLogTime(hello.LogTime)
	}
	return hello, err
}

// getLogTime estimates the current log time. A wrong estimate is harmless,
// because a node refuses a deadline that is out of range.
func (p *pool) getLogTime(ctx context.Context) (object.Timestamp, error) {
	if clock := p.clock.Load(); clock != nil {
		if age := time.Since(clock.observedAt); age < clientwire.MaxClockError/2 {
			return clock.logTime.Add(age), nil
		}
	}
	hello, err := p.sendHello(ctx)
	return hello.LogTime, err
}
