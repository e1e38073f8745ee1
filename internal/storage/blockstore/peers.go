package blockstore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/peerhealth"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// probeDelay is how long a request waits before its peer is probed.
	probeDelay = 10 * time.Millisecond
	// On congested links it waits lateQueueDelayFactor times their delay, or most requests would add a ping to the congestion.
	lateQueueDelayFactor = 8
	// A peer is suspected once its ping has taken suspicionFactor times the average
	// of its site, within these bounds. The average rises on a busy machine, where a
	// fixed limit would have every node suspect every other.
	suspicionFactor         = 4
	defaultSuspicionDelay   = 50 * time.Millisecond
	minRemoteSuspicionDelay = 200 * time.Millisecond
	// The lower bound grows by itself for each suspectsPerDelay suspected peers of the site. Each
	// wrong suspicion sends requests to further peers, which must be dialled (journal/cold-start.md).
	suspectsPerDelay = 3
	// MaxSuspicionDelay also bounds Tuning.SuspectAfter.
	MaxSuspicionDelay = time.Second
	pingTimeout       = 2 * time.Second
	// Pings are repeated after pingRetryDelay per suspectsPerRetryDelay suspected peers.
	// At a fixed delay, a starved node that suspects hundreds would stay starved.
	pingRetryDelay        = 50 * time.Millisecond
	suspectsPerRetryDelay = 4
	// A peer that answered is not probed for quietTimePerNode times the node count.
	// In a large cluster late requests rarely share a peer, so under overload each
	// would send a ping every probeDelay (journal/node-count.md).
	quietTimePerNode = 250 * time.Microsecond
)

// Peers detects paused and dead nodes seconds before the cluster map does. A
// ping is answered without disk access, so it tells a silent node, which callers
// should replace, from a slow request, which they should not duplicate. A peer
// is pinged only while a request to it is late or has failed. A node whose disk
// is stalled refuses pings, and so counts as silent.
type Peers struct {
	self    cluster.NodeID
	network *transport.Network
	source  cluster.Source
	// isStalled describes this node's disks.
	isStalled func() bool
	// minSuspicionDelay is Tuning.SuspectAfter.
	minSuspicionDelay     time.Duration
	states                sync.Map // cluster.NodeID to *peerState
	isClosed              atomic.Bool
	health                peerhealth.Table
	suspectedCountsBySite [cluster.SiteCount]atomic.Int32
	// pingLatencies holds a moving average, in nanoseconds, of the pings to each
	// site, or zero before the first.
	pingLatencies  [cluster.SiteCount]atomic.Int64
	baseRoundTrips baseRoundTrips
}

type peerState struct {
	isProbing atomic.Bool
	// site is set before each ping.
	site atomic.Int32
	// quietUntil is a time.Duration on the monotonic clock.
	quietUntil atomic.Int64
	// lateAt is when a block copy sent to the peer was last late, or nil.
	lateAt atomic.Pointer[time.Time]
	// isFull says that the peer refused the latest block copy for lack of space.
	isFull atomic.Bool
	// mutex orders a ping's reply with its suspicion timer.
	mutex sync.Mutex
}

// IsLive reports whether node is up in the map and is not suspected, or is this node and has no stalled disk.
func (p *Peers) IsLive(node *cluster.Node) bool {
	if node.ID == p.self {
		return !p.isStalled()
	}
	return node.State == cluster.NodeUp && !p.IsSuspected(node.ID)
}

// IsSuspected reports whether the latest ping of node id failed or is overdue.
func (p *Peers) IsSuspected(id cluster.NodeID) bool {
	return p.health.IsSuspected(id)
}

func (p *Peers) getState(id cluster.NodeID) *peerState {
	value, found := p.states.Load(id)
	if !found {
		value, _ = p.states.LoadOrStore(id, new(peerState))
	}
	state, _ := value.(*peerState)
	return state
}

func (p *Peers) setSuspected(id cluster.NodeID, isSuspected bool) {
	switch {
	case !p.health.SetSuspected(id, isSuspected):
	case isSuspected:
		p.suspectedCountsBySite[p.getState(id).site.Load()].Add(1)
	default:
		p.suspectedCountsBySite[p.getState(id).site.Load()].Add(-1)
	}
}

// probe pings node id, and repeats until it answers. It never blocks.
func (p *Peers) probe(id cluster.NodeID) {
	if state := p.getState(id); id != p.self && clock.Now() >= time.Duration(state.quietUntil.Load()) && state.isProbing.CompareAndSwap(false, true) {
		p.sendPing(id, state)
	}
}

// probeLate probes node id for a request of class that has waited for elapsed, and returns true.
// It returns false while the request waits for its connection, or has not waited longer than congestion
// explains, for up to MaxSuspicionDelay.
func (p *Peers) probeLate(id cluster.NodeID, class transport.TrafficClass, elapsed time.Duration) (isLate bool) {
	if elapsed < MaxSuspicionDelay && (elapsed < lateQueueDelayFactor*transport.GetQueueDelay() || p.network.IsDialing(id, class)) {
		return false
	}
	p.probe(id)
	return true
}

// getPollInterval returns the time until a request that has waited for elapsed checks its peer
// again. At a fixed interval, the checks of a backlog would take the CPU time that it waits for.
func getPollInterval(elapsed time.Duration) time.Duration { return max(probeDelay, elapsed/4) }

func (p *Peers) sendPing(id cluster.NodeID, state *peerState) {
	m := p.source.GetMap()
	node, self := m.GetNode(id), m.GetNode(p.self)
	if p.isClosed.Load() || node == nil || self == nil || node.State == cluster.NodeOut {
		p.setSuspected(id, false)
		state.isProbing.Store(false)
		return
	}
	minDelay, latency := p.minSuspicionDelay, &p.pingLatencies[node.Site]
	if node.Site != self.Site {
		minDelay = max(minDelay, minRemoteSuspicionDelay)
	}
	minDelay *= time.Duration(1 + p.suspectedCountsBySite[node.Site].Load()/suspectsPerDelay)
	state.site.Store(int32(node.Site))
	start, isPending := time.Now(), true
	timer := time.AfterFunc(min(max(minDelay, suspicionFactor*time.Duration(latency.Load())), MaxSuspicionDelay), func() {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		if isPending {
			p.setSuspected(id, true)
		}
	})
	p.network.Go(id, transport.ClassRequest, transport.MethodBlockPing, nil, pingTimeout, func(_ []byte, err error) {
		timer.Stop()
		state.mutex.Lock()
		defer state.mutex.Unlock()
		isPending = false
		p.setSuspected(id, err != nil)
		if err != nil {
			time.AfterFunc(pingRetryDelay*time.Duration(1+p.health.GetSuspectedCount()/suspectsPerRetryDelay),
				func() { p.sendPing(id, state) })
			return
		}
		average := latency.Load()
		latency.Store(average + (int64(min(time.Since(start), MaxSuspicionDelay/2))-average)/8)
		state.quietUntil.Store(int64(clock.Now() + time.Duration(len(m.Nodes))*quietTimePerNode))
		state.isProbing.Store(false)
	})
}

// GetSite returns this node's site, or 0 if m does not list the node.
func (p *Peers) GetSite(m *cluster.Map) int {
	if node := m.GetNode(p.self); node != nil {
		return node.Site
	}
	return 0
}

// RankRemoteSites returns the sites other than site, nearest first. A site that
// has not been measured comes first, so that it will be.
func (p *Peers) RankRemoteSites(site int) [cluster.SiteCount - 1]int {
	first, second := (site+1)%cluster.SiteCount, (site+2)%cluster.SiteCount
	if p.pingLatencies[second].Load() < p.pingLatencies[first].Load() {
		first, second = second, first
	}
	return [...]int{first, second}
}

// Call describes a request to a peer.
type Call struct {
	Node    cluster.NodeID
	Class   transport.TrafficClass
	Method  transport.Method
	Request codec.Message
	// The call fails with ErrUnavailable after Timeout, or after SuspectedTimeout if
	// the peer is suspected. Suspicion can be wrong, so a caller that has no other
	// node to turn to sets a long SuspectedTimeout.
	Timeout, SuspectedTimeout time.Duration
}

// Call sends a request and decodes its reply into response.
func (p *Peers) Call(ctx context.Context, call Call, response codec.Message) error {
	replies := make(chan reply, 1)
	p.network.Go(call.Node, call.Class, call.Method, call.Request, call.Timeout, func(payload []byte, err error) {
		replies <- reply{Payload: payload, Err: err}
	})
	timer := attempt.StartTimer(probeDelay)
	defer attempt.ReleaseTimer(timer)
	for elapsed := probeDelay; ; elapsed += getPollInterval(elapsed) {
		select {
		case reply := <-replies:
			if reply.Err != nil {
				p.observeError(call.Node, reply.Err)
				return reply.Err
			}
			return codec.Decode(reply.Payload, response)
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			if elapsed >= call.SuspectedTimeout && p.IsSuspected(call.Node) && len(replies) == 0 {
				return fmt.Errorf("node %d does not answer pings: %w", call.Node, transport.ErrNoReply)
			}
			p.probeLate(call.Node, call.Class, elapsed)
			timer.Reset(getPollInterval(elapsed))
		}
	}
}

func (p *Peers) observeError(id cluster.NodeID, err error) {
	if attempt.IsUnanswered(err) {
		p.getState(id).quietUntil.Store(0)
		p.probe(id)
	}
}

// reply is the completion of one request. Peer is nil for a read's alternate.
type reply = attempt.Result[*cluster.Node]
