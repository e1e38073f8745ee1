package clientcore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/peerhealth"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Health is judged per node rather than per request: a request moves on when
// its node falls silent, not when it is slow. A node that is short of processor time
// is silent too, so the retry budget pays for that until the node is known to be down.
//
// Durations are counted in ticks, so that a pause of the client's own process is
// not mistaken for the silence of a node.
const (
	monitorInterval = 25 * time.Millisecond
	probeTicks      = 4
	// A candidate in use is probed for the routing hints and the round trip. The interval doubles from probeTicks to maxHintTicks.
	maxHintTicks = 64
	// A node is suspected after this many ticks without a reply to anything.
	localSilenceTicks  = 6
	remoteSilenceTicks = 16
	// A home that has only reads, which are cheap to repeat, is suspected once a probe has taken
	// a tick. While maxEarlySuspectCount nodes of its site are silent, overload is the likelier cause.
	homeSilenceTicks, maxEarlySuspectCount = 3, 2
	// The monitor stops after this many ticks without a request, even if it is not quiet.
	idleTicks    = 80
	probeTimeout = time.Second
	// A probe that takes longer than this lowers the limit of the node's backlog.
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

type health struct {
	status peerhealth.Status
	// Each of longSilences is closed while the node has been silent for its bulkSilenceTicks.
	longSilences [len(bulkSilenceTicks)]atomic.Pointer[chan struct{}]
	// hasReplied and wasUsed are set by requests and cleared by the monitor.
	hasReplied, wasUsed, isProbing atomic.Bool
	// isDeferred is set by probeCandidates, and cleared by the node's next probe.
	isDeferred atomic.Bool
	// isVoter is that of the node's last HelloReply, and isOverdue is set by checkVoter.
	isVoter, isOverdue atomic.Bool
	// probeEnded is closed and replaced when a probe has ended.
	probeEnded atomic.Pointer[chan struct{}]
	// The monitor owns these.
	silentTicks, ticksSinceProbe, probeAgeTicks, hintTicks int
	sentCountAtTick, sentCountAtProbe                      int64
	// hasPacedDial says that dialDeferredNode has started the dial, which is then no spare one however long it takes.
	hasPacedDial bool
}

func (h *health) isHealthy() bool { return h.status.GetCause() == nil }

// getDownSignal returns a channel that is closed while the node has been silent for longer than overload explains.
func (h *health) getDownSignal() <-chan struct{} { return *h.longSilences[bulkCommit].Load() }

// isKnownDown reports whether the node refuses to serve, is unreachable, or has been silent for a second.
func (h *health) isKnownDown() bool {
	select {
	case <-h.getDownSignal():
		return true
	default:
		return h.hasFailed()
	}
}

// setFlag avoids writing to a cache line that every request reads.
func setFlag(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}

// setHealth records that e is healthy if cause is nil, and unusable otherwise.
func (p *pool) setHealth(e *endpoint, cause error) {
	// The requests that fail with a canceled dial say nothing about the node.
	if cause == nil && e.isHealthy() || errors.Is(cause, transport.ErrDialCanceled) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var hasChanged bool
	if cause == nil {
		hasChanged = e.status.Clear()
	} else {
		hasChanged = e.status.Suspect(fmt.Errorf("node %s: %w", e.Name, cause))
	}
	hasDeferred := hasChanged && cause != nil && !p.isPinned && p.probeCandidates(e)
	if hasDeferred || hasChanged && e.isCandidate.Load() {
		p.updateRoute()
	}
}

func (p *pool) startProbe(e *endpoint) {
	// A probe that is in flight may have lost its dial to cancelSpareDials. The periodic probes then follow it.
	e.isDeferred.Store(false)
	if !e.isProbing.CompareAndSwap(false, true) {
		return
	}
	nodes := p.getNodes()
	request := clientwire.HelloRequest{HomesHash: nodes.getHomes(e.Site).getHash()}
	if !p.hasStaticNodes {
		request.KnownNodes = &clientwire.NodeList{MapVersion: nodes.mapVersion, Hash: nodes.hash}
	}
	start, sequence, wasConnected := time.Now(), e.backlog.Add(), e.isConnected()
	startTick := p.monitor.tickCount.Load()
	e.requests.Go(transport.MethodClientHello, &request, probeTimeout, func(payload []byte, err error) {
		defer e.endProbe()
		var hello clientwire.HelloReply
		if err == nil {
			err = codec.Decode(payload, &hello)
		}
		if err == nil {
			setFlag(&e.hasReplied)
			e.weight.Store(uint32(hello.Weight))
			e.nodeID.Store(uint32(hello.Node))
			e.isDisconnected.Store(false)
			e.isDeferred.Store(false)
			p.applyNodeList(hello.Nodes)
			e.localPartitions.Store(&hello.LocalPartitions)
			e.roundTrip.Store(int64(time.Since(start)))
			p.setReserved(e, hello.IsReserved)
			p.setHomes(e.Site, &hello, e.requests.HasSlowLink())
			p.observeCluster(&hello)
			p.applyFaultHints(e, &hello)
		}
		// A pause of this process, in which no ticks pass, is no queue at the node.
		roundTrip := min(time.Since(start), time.Duration(p.monitor.tickCount.Load()-startTick+1)*monitorInterval)
		if e.isHealthy() && wasConnected {
			p.adjustBacklog(e, roundTrip)
		}
		if wasConnected && (err == nil || errors.Is(err, transport.ErrNoReply)) {
			p.recordProbeTime(e, roundTrip)
		}
		e.backlog.Remove(sequence)
		// A late probe proves nothing while other replies arrive; the monitor judges silence.
		if !errors.Is(err, ErrOverloaded) && !errors.Is(err, transport.ErrNoReply) {
			p.setHealth(e, err)
		}
	})
}

func (p *pool) applyFaultHints(e *endpoint, hello *clientwire.HelloReply) {
	e.isVoter.Store(hello.IsVoter)
	p.leaveSuspects(hello.Suspects)
	if e.Site == p.site && int64(hello.RemoteLookupTime) != p.remoteLookupTime.Load() {
		p.remoteLookupTime.Store(int64(hello.RemoteLookupTime))
	}
}

func (h *health) endProbe() {
	h.isProbing.Store(false)
	close(*h.probeEnded.Swap(new(make(chan struct{}))))
}

// adjustBacklog applies the round trip of a probe. A probe waits behind the
// requests on its connection and needs no work, so it measures their queue, which
// the node cannot see and which their own latency mixes with commit waits.
func (p *pool) adjustBacklog(e *endpoint, roundTrip time.Duration) {
	target := remoteProbeTarget
	if e.Site == p.site {
		target = localProbeTarget
	}
	e.backlog.Adjust(roundTrip, target)
}

// monitor probes nodes while the client is in use.
type monitor struct {
	isRunning, wasUsed atomic.Bool
	// tickMutex is held while a tick judges the nodes.
	tickMutex sync.RWMutex
	tickCount atomic.Int64
	// outageTicks counts the consecutive ticks at which no node was healthy.
	outageTicks atomic.Int64
	// suspectCount is the number of nodes that have recently become silent in the client's site. The monitor owns it.
	suspectCount int
	// dialCredit is the number of requests that have not paid for the dial of a home. The monitor owns it.
	dialCredit int64
	// probeTimes is the buffer of reviewSlowNodes.
	probeTimes []int64
	// remainingDialTicks counts down to the dial of a deferred node, and emptyRouteTicks counts the
	// consecutive ticks without a usable candidate. The monitor owns them.
	remainingDialTicks, emptyRouteTicks int
	startMeter
	// measureSchedulingDelay is admission.MeasureSchedulingDelay, except in a simulation.
	measureSchedulingDelay func(context.Context) (time.Duration, bool)
	// quietSince is the time at which the monitor stopped before idleTicks, or zero. The monitor owns it.
	quietSince time.Time
}

// waitForTick returns once the current tick, if any, has ended. The nodes of a lost site are suspected in
// one tick, and a call that left the first at once would spend the budget on the others.
func (m *monitor) waitForTick() {
	m.tickMutex.RLock()
	defer m.tickMutex.RUnlock()
}

// isOutageLongerThan reports whether no node has served for longer than timeout.
// A new call then fails without waiting. Callers that run one after another, as
// the kernel makes creates in one directory do, would otherwise each wait in full.
func (p *pool) isOutageLongerThan(timeout time.Duration) bool {
	// Failing at once also refuses calls until a probe has seen the outage end,
	// so shorter outages are always waited out.
	return time.Duration(p.monitor.outageTicks.Load())*monitorInterval >= max(timeout, DefaultTimeout)
}

// ensureMonitor must also follow the entry of a request in a window, because the monitor may have stopped just before.
func (p *pool) ensureMonitor() {
	setFlag(&p.monitor.wasUsed)
	if !p.monitor.isRunning.Load() && p.monitor.isRunning.CompareAndSwap(false, true) {
		go p.runMonitor()
	}
}

func (p *pool) runMonitor() {
	p.countSkippedTicks()
	for quietTicks := 0; clock.Sleep(p.ctx, monitorInterval) == nil; quietTicks++ {
		p.queue.measureSaturation(p.ctx, p.monitor.measureSchedulingDelay)
		p.monitor.tickCount.Add(1)
		isBusy := p.checkEndpoints()
		if isBusy {
			quietTicks = 0
		}
		p.monitor.outageTicks.Add(1)
		if quietTicks >= idleTicks || slices.ContainsFunc(p.getNodes().endpoints, (*endpoint).isHealthy) {
			p.monitor.outageTicks.Store(0)
		}
		if p.monitor.wasUsed.Swap(false) {
			quietTicks = 0
		}
		if quietTicks > 0 && p.isQuiet() {
			p.monitor.quietSince = time.Now()
		}
		if quietTicks > idleTicks || !p.monitor.quietSince.IsZero() {
			p.monitor.isRunning.Store(false)
			if p.monitor.wasUsed.Load() {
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

// checkEndpoints runs one tick and reports whether any request is in flight.
func (p *pool) checkEndpoints() (isBusy bool) {
	p.monitor.tickMutex.Lock()
	defer p.monitor.tickMutex.Unlock()
	sentCount, queuedCount, suspectCount := int64(0), int64(0), 0
	for _, e := range p.getNodes().endpoints {
		isBusy = p.checkEndpoint(e) || isBusy
		if e.isHealthy() {
			sentCount += e.backlog.GetSentCount() - e.sentCountAtTick
		}
		if !e.isHealthy() && !p.isPinned || p.queue.isSaturated() {
			e.backlog.ReleaseWaiters()
		}
		queuedCount += e.backlog.GetWaiterCount()
		e.sentCountAtTick = e.backlog.GetSentCount()
		if e.Site == p.site && e.silentTicks >= homeSilenceTicks && e.silentTicks < idleTicks {
			suspectCount++
		}
	}
	p.monitor.suspectCount = suspectCount
	p.queue.recordTick(sentCount, queuedCount)
	p.chooseHomeCount(p.queue.requestRate / monitorInterval.Seconds())
	p.dialHomes(sentCount)
	p.measureStart()
	p.cancelSpareDials()
	p.dialDeferredNode()
	p.reviewSlowNodes()
	return isBusy
}

// getSilenceLimit returns the ticks without a reply after which e is suspected.
func (p *pool) getSilenceLimit(e *endpoint) int {
	switch {
	case e.Site != p.site:
		return remoteSilenceTicks
	case e.isCandidate.Load() || !e.isConnected():
	case e.windows[trafficCommit].GetCount() > 0 || e.windows[trafficAdvisoryLock].GetCount() > 0:
	case p.monitor.suspectCount < maxEarlySuspectCount:
		return homeSilenceTicks
	}
	return localSilenceTicks
}

// isProbeDue reports whether the periodic probe of e is due. Thousands of clients may send a node a few
// requests a second each, so they probe it only as often as they could fill a backlog.
func (e *endpoint) isProbeDue(isBusy bool) bool {
	switch {
	case e.ticksSinceProbe < probeTicks || e.isDeferred.Load() && e.isCandidate.Load():
		return false
	case e.backlog.GetSentCount()-e.sentCountAtProbe >= minBacklog || !e.isHealthy() || e.isSlownessProbeDue():
		return true
	}
	return e.isCandidate.Load() && e.ticksSinceProbe >= e.hintTicks && (e.wasUsed.Swap(false) || isBusy)
}

// checkEndpoint runs one tick for e and reports whether it has requests in flight.
func (p *pool) checkEndpoint(e *endpoint) (isBusy bool) {
	for _, window := range e.windows {
		isBusy = isBusy || window.GetCount() > 0
	}
	e.countSilence(e.hasReplied.Swap(false) || !isBusy && !e.isProbing.Load())
	if e.silentTicks >= p.getSilenceLimit(e)+p.monitor.slowStartTicks && e.isHealthy() {
		p.setHealth(e, errSilent)
	}
	p.checkVoter(e)
	if !e.isProbing.Load() {
		e.probeAgeTicks = 0
	} else {
		e.probeAgeTicks++
		if e.probeAgeTicks == probeTicks {
			// The backlog must stop growing before the probe has waited through it.
			p.adjustBacklog(e, probeTicks*monitorInterval)
		}
	}
	e.ticksSinceProbe++
	isDue := e.isProbeDue(isBusy)
	if (isDue || e.silentTicks == 2) && !e.isProbing.Load() {
		e.ticksSinceProbe, e.probeAgeTicks, e.sentCountAtProbe = 0, 0, e.backlog.GetSentCount()
		e.hintTicks = min(max(2*e.hintTicks, probeTicks), maxHintTicks)
		if !e.isHealthy() || !e.isConnected() || p.remoteLookupTime.Load() != 0 {
			e.hintTicks = 0
		}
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
	var request clientwire.HelloRequest
	err = p.invoke(ctx, &call{method: transport.MethodClientHello, request: &request, reply: &hello})
	if err == nil {
		p.observeCluster(&hello)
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
