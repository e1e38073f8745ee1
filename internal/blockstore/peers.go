package blockstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/transport"
)

const (
	// ProbeDelay is how long a request waits before its peer is probed.
	ProbeDelay         = 10 * time.Millisecond
	inSitePingTimeout  = 50 * time.Millisecond
	remotePingTimeout  = 200 * time.Millisecond
	suspectedPingDelay = 50 * time.Millisecond
)

// Peers detects paused and dead nodes seconds before the cluster map does. A
// ping is answered without disk access, so it tells a silent node, which callers
// should replace, from a slow request, which they should not duplicate. A peer
// is pinged only while a request to it is late or has failed.
type Peers struct {
	self     cluster.NodeID
	network  *transport.Network
	source   cluster.Source
	states   sync.Map // cluster.NodeID to *peerState
	isClosed atomic.Bool
	// suspectedCount spares IsLive the map lookup while every peer answers.
	suspectedCount atomic.Int32
	// siteLatencies holds a low estimate, in nanoseconds, of the round trip to each
	// site, or zero before the first measurement.
	siteLatencies [cluster.SiteCount]atomic.Int64
}

type peerState struct {
	isProbing, isSuspected atomic.Bool
}

// IsLive reports whether node is up in the map and answered its latest ping.
func (p *Peers) IsLive(node *cluster.Node) bool {
	return node.ID == p.self || node.State == cluster.NodeUp && !p.IsSuspected(node.ID)
}

// IsSuspected reports whether node id missed its latest ping.
func (p *Peers) IsSuspected(id cluster.NodeID) bool {
	return p.suspectedCount.Load() > 0 && p.getState(id).isSuspected.Load()
}

func (p *Peers) getState(id cluster.NodeID) *peerState {
	value, found := p.states.Load(id)
	if !found {
		value, _ = p.states.LoadOrStore(id, new(peerState))
	}
	state, _ := value.(*peerState)
	return state
}

// Probe pings node id, and repeats until it answers. It never blocks.
func (p *Peers) Probe(id cluster.NodeID) {
	if state := p.getState(id); id != p.self && state.isProbing.CompareAndSwap(false, true) {
		p.sendPing(id, state)
	}
}

func (p *Peers) sendPing(id cluster.NodeID, state *peerState) {
	m := p.source.GetMap()
	node, self := m.GetNode(id), m.GetNode(p.self)
	if p.isClosed.Load() || node == nil || self == nil || node.State == cluster.NodeOut {
		p.endProbe(state)
		return
	}
	timeout := remotePingTimeout
	if node.Site == self.Site {
		timeout = inSitePingTimeout
	}
	if state.isSuspected.Load() {
		// Any answer clears the suspicion, so a distant or busy peer is not shunned.
		timeout = time.Second
	}
	start := time.Now()
	p.network.Go(id, transport.ClassRequest, methodPing, &codec.Empty{}, timeout, func(_ []byte, err error) {
		if err == nil {
			p.recordLatency(node.Site, time.Since(start))
			p.endProbe(state)
			return
		}
		if state.isSuspected.CompareAndSwap(false, true) {
			p.suspectedCount.Add(1)
		}
		time.AfterFunc(suspectedPingDelay, func() { p.sendPing(id, state) })
	})
}

// recordLatency follows a lower sample at once and a higher one slowly.
func (p *Peers) recordLatency(site int, sample time.Duration) {
	estimate := p.siteLatencies[site].Load()
	if estimate == 0 || int64(sample) < estimate {
		estimate = int64(sample)
	}
	p.siteLatencies[site].Store(estimate + (min(int64(sample), 2*estimate)-estimate)/32)
}

// RankRemoteSites returns the sites other than site, nearest first. A site that
// has not been measured comes first, so that it will be.
func (p *Peers) RankRemoteSites(site int) [cluster.SiteCount - 1]int {
	first, second := (site+1)%cluster.SiteCount, (site+2)%cluster.SiteCount
	if p.siteLatencies[second].Load() < p.siteLatencies[first].Load() {
		first, second = second, first
	}
	return [...]int{first, second}
}

func (p *Peers) endProbe(state *peerState) {
	if state.isSuspected.CompareAndSwap(true, false) {
		p.suspectedCount.Add(-1)
	}
	state.isProbing.Store(false)
}

// Call sends a request and returns the payload of its reply. It fails with
// ErrUnavailable as soon as node id is suspected, without waiting for timeout.
func (p *Peers) Call(ctx context.Context, id cluster.NodeID, class transport.Class, method transport.Method, request codec.Message, timeout time.Duration) ([]byte, error) {
	replies := make(chan reply, 1)
	p.network.Go(id, class, method, request, timeout, func(payload []byte, err error) { replies <- reply{payload: payload, err: err} })
	timer := startTimer(ProbeDelay)
	defer stopTimer(timer)
	for {
		select {
		case reply := <-replies:
			p.observeError(id, reply.err)
			return reply.payload, reply.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
			if p.IsSuspected(id) {
				return nil, fmt.Errorf("node %d does not answer pings: %w", id, transport.ErrNoReply)
			}
			p.Probe(id)
			timer.Reset(ProbeDelay)
		}
	}
}

// IsTransportError reports whether err means that no reply arrived.
func IsTransportError(err error) bool {
	return errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrNoReply)
}

func (p *Peers) observeError(id cluster.NodeID, err error) {
	if err != nil && IsTransportError(err) {
		p.Probe(id)
	}
}

// reply is the completion of one request. node is nil for a read's alternate.
type reply struct {
	node    *cluster.Node
	payload []byte
	err     error
}

var timerPool sync.Pool

func startTimer(delay time.Duration) *time.Timer {
	if timer, isPooled := timerPool.Get().(*time.Timer); isPooled {
		timer.Reset(delay)
		return timer
	}
	return time.NewTimer(delay)
}

func stopTimer(timer *time.Timer) {
	timer.Stop()
	timerPool.Put(timer)
}
