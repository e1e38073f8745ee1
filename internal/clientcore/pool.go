package clientcore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// maxCandidatesPerSite bounds the nodes of a site that one client uses for
	// everything but the reads and commits that it sends to a key's home.
	maxCandidatesPerSite = 8
	// The limit of a backlog never falls below minBacklog, so a light client is not starved.
	minBacklog, initialBacklog = 64, 1024
	// maxWindow bounds the requests in flight of one kind of traffic to one node.
	maxWindow = 8192
	// A connection without requests closes after one to two times idleConnectionTimeout.
	idleConnectionTimeout = time.Minute
)

// traffic selects a node's connection and window.
type traffic uint8

const (
	trafficRead traffic = iota
	trafficCommit
	trafficBulk
	trafficAdvisoryLock
	trafficCount
)

// peer is a *transport.Peer, except in a simulation.
type peer interface {
	Go(method transport.Method, request codec.Message, timeout time.Duration, done func(payload []byte, err error))
	Call(ctx context.Context, method transport.Method, request, response codec.Message) error
	Send(method transport.Method, message codec.Message) bool
	HasSlowLink() bool
	DisconnectIfIdle() bool
	CancelDial()
	Close()
}

// endpoint is the client's state for one node.
type endpoint struct {
	Node
	requests peer
	// leases is a connection of its own, because writes wait for its acknowledgements.
	leases *transport.Peer
	// grantorID is one more than the node's index in nodeSet.grantors.
	grantorID cluster.NodeID
	// roundTrip is the duration of the last probe.
	roundTrip atomic.Int64
	// bulk is several connections, because one processor encrypts each.
	bulk      [2]*transport.Peer
	bulkCount atomic.Uint32
	// windows are separate so that stalled commits cannot crowd out reads. backlog
	// follows the delay on the requests connection, and sheds reads and commits alike.
	windows     [trafficCount]*admission.Limiter
	backlog     *admission.Backlog
	addressHash uint64
	// localPartitions is that of the node's last HelloReply.
	localPartitions atomic.Pointer[[]bool]
	// nodeID and weight are those of the node's HelloReply, or zero before the first.
	nodeID, weight atomic.Uint32
	// isReserved is that of the node's last HelloReply.
	isReserved atomic.Bool
	// preference is random, and orders the nodes of a site.
	preference uint64
	// listing is the node's entry in the cluster's list, or zero. pool.mutex guards it.
	listing clientwire.ListedNode
	// isUnlisted marks a configured address that no list has matched. It is stale, or an alias of a listed node.
	isUnlisted atomic.Bool
	// isCandidate says that the node is in nodeSet.candidates.
	isCandidate atomic.Bool
	// needsDial says that a read would have gone to the node if it were connected.
	needsDial atomic.Bool
	// isDisconnected says that requests was closed for lack of use, and has answered no probe since.
	isDisconnected atomic.Bool
	health
	slowness
}

func newEndpoint(node Node, identity *security.Identity, clientSite int) *endpoint {
	newPeer := transport.NewPeer
	if node.Site != clientSite {
		newPeer = transport.NewOtherSitePeer
	}
	e := &endpoint{Node: node, addressHash: xxh3.HashString(node.Address), preference: rand.Uint64()}
	e.requests = newPeer(identity, node.Address)
	e.leases = newPeer(identity, node.Address)
	for index := range e.bulk {
		e.bulk[index] = newPeer(identity, node.Address)
	}
	for kind := range e.windows {
		e.windows[kind] = admission.NewLimiter("requests to one node", maxWindow, 0)
	}
	e.backlog = admission.NewBacklog(minBacklog, initialBacklog)
	e.probeEnded.Store(new(make(chan struct{})))
	e.countSilence(true)
	return e
}

func (e *endpoint) close() {
	e.requests.Close()
	e.leases.Close()
	for _, connection := range e.bulk {
		connection.Close()
	}
}

func (e *endpoint) runsExecutor(key string) bool {
	isLocal := e.localPartitions.Load()
	return isLocal != nil && len(*isLocal) > 0 && (*isLocal)[cluster.GetPartition(key, len(*isLocal))]
}

func (e *endpoint) hasAnsweredProbe() bool { return e.nodeID.Load() != 0 }

func (e *endpoint) isConnected() bool { return e.hasAnsweredProbe() && !e.isDisconnected.Load() }

// disconnectIdlePeers closes the connections that have had no request since its last call.
func (e *endpoint) disconnectIdlePeers() {
	if e.requests.DisconnectIfIdle() {
		e.isDisconnected.Store(true)
	}
	e.leases.DisconnectIfIdle()
	for _, connection := range e.bulk {
		connection.DisconnectIfIdle()
	}
}

func (e *endpoint) getPeer(kind traffic) peer {
	if kind == trafficBulk {
		return e.bulk[int(e.bulkCount.Add(1))%len(e.bulk)]
	}
	return e.requests
}

// tryAcquire returns the request's sequence number in e.backlog, or zero if it
// does not count there.
func (e *endpoint) tryAcquire(kind traffic) (sequence int64, isAcquired bool) {
	if kind > trafficCommit {
		return 0, e.windows[kind].Acquire(0) == nil
	}
	if e.backlog.IsFull() || e.windows[kind].Acquire(0) != nil {
		return 0, false
	}
	return e.backlog.Add(), true
}

// pool chooses the node for each request.
type pool struct {
	timeout   time.Duration
	site      int
	isPinned  bool
	preferred *endpoint
	siteSeed  uint64
	identity  *security.Identity
	// hasStaticNodes says that nodes never changes.
	hasStaticNodes   bool
	isSiteConfigured map[int]bool
	nodes            atomic.Pointer[nodeSet]
	// route is the healthy candidates of the most preferred site that has any.
	route atomic.Pointer[route]
	queue queueLimiter
	// usesAllHomes says that the client is too busy for choosePreferredHome.
	usesAllHomes atomic.Bool
	// budget pays for every hedge and retry of the client.
	budget admission.RetryBudget
	clock  atomic.Pointer[logClock]
	// remoteLookupTime is that of the last HelloReply from the client's own site.
	remoteLookupTime atomic.Int64
	// medianProbeTime is that of slowness.probeTime in the client's own site.
	medianProbeTime atomic.Int64
	// clusterVersion is the highest HelloReply.ClusterVersion.
	clusterVersion atomic.Uint32

	// invocations holds unused values of *invocation.
	invocations sync.Pool

	// mutex serializes changes of health, of nodes and of route.
	mutex   sync.Mutex
	monitor monitor
	ctx     context.Context
	cancel  context.CancelFunc
}

type route struct {
	endpoints []*endpoint
	// replaced is closed when any candidate's health changes.
	replaced chan struct{}
}

func newPool(config *Config, identity *security.Identity) (*pool, error) {
	for _, name := range append(slices.Clip(config.PinnedNodes), config.PreferredNode) {
		if name != "" && !slices.ContainsFunc(config.Nodes, func(node Node) bool { return node.Name == name }) {
			return nil, fmt.Errorf("node %q is not among the %d configured nodes: %w", name, len(config.Nodes), ErrInvalid)
		}
	}
	p := &pool{
		timeout: config.Timeout, site: config.Site, siteSeed: rand.Uint64(), identity: identity,
		isPinned: len(config.PinnedNodes) > 0, isSiteConfigured: make(map[int]bool),
	}
	p.invocations.New = newInvocation
	p.monitor.measureSchedulingDelay = admission.MeasureSchedulingDelay
	p.hasStaticNodes = config.HasStaticNodes || p.isPinned
	configured := new(nodeSet)
	for _, node := range config.Nodes {
		p.isSiteConfigured[node.Site] = true
		e := p.addEndpoint(configured, node)
		if config.PreferredNode != "" && node.Name == config.PreferredNode {
			p.preferred = e
		}
	}
	p.publishNodes(configured, config.PinnedNodes)
	if len(configured.candidates) == 0 {
		return nil, fmt.Errorf("the client configuration has no usable node: %w", ErrInvalid)
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	if !p.hasStaticNodes {
		go p.refreshNodes()
	}
	go p.closeIdleConnections()
	return p, nil
}

// updateRoute follows a change of health. The caller holds p.mutex.
func (p *pool) updateRoute() {
	next := &route{replaced: make(chan struct{})}
	for _, e := range p.getNodes().candidates {
		if p.isPinned || e.isHealthy() && (len(next.endpoints) == 0 || e.Site == next.endpoints[0].Site) {
			next.endpoints = append(next.endpoints, e)
		}
	}
	others := slices.DeleteFunc(slices.Clone(next.endpoints), func(e *endpoint) bool {
		return e.isReserved.Load() || (e.isUnlisted.Load() || e.isSlow.Load()) && e != p.preferred
	})
	if len(others) > 0 && !p.isPinned {
		next.endpoints = others
	}
	previous := p.route.Swap(next)
	if previous != nil {
		close(previous.replaced)
	}
}

// setReserved records whether the route should omit e while its site has other nodes.
func (p *pool) setReserved(e *endpoint, isReserved bool) {
	if e.isReserved.Swap(isReserved) != isReserved {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.updateRoute()
	}
}

// chooseEndpoint returns a healthy node that is not in tried, or nil. It leaves
// the current site only if mayLeaveSite is set. Requests for one key go to the same
// node, so that its caches hold the key: its home in a large site, and otherwise if possible one
// that runs its executor, which saves a hop. Other requests spread at random.
func (p *pool) chooseEndpoint(key string, tried []*endpoint, mayLeaveSite bool) *endpoint {
	home := p.chooseHome(key, tried)
	if home != nil {
		return home
	}
	return p.rankEndpoints(key, false, tried, mayLeaveSite)
}

// chooseReadEndpoint is chooseEndpoint, but spreads a key that could saturate its node in a small site too.
func (p *pool) chooseReadEndpoint(key string, tried []*endpoint, mayLeaveSite bool) *endpoint {
	home := p.chooseHome(key, tried)
	if home != nil {
		return home
	}
	return p.rankEndpoints(key, true, tried, mayLeaveSite)
}

// chooseBlockEndpoint returns the node of the current site that holds block, which
// saves its bytes a hop, or nil to leave the choice to rankEndpoints. part names
// the range that is read.
func (p *pool) chooseBlockEndpoint(block object.BlockID, part string) (best *endpoint) {
	endpoints := p.route.Load().endpoints
	if p.isPinned || len(endpoints) > 0 && endpoints[0] == p.preferred || p.getNodes().hotKeys.recordRequest(xxh3.HashString(part)) {
		return nil
	}
	hash, bestRank := cluster.GetGroupHash(block.Random), cluster.Rank{}
	for _, e := range endpoints {
		id := cluster.NodeID(e.nodeID.Load())
		if id == 0 {
			// Only nodes that get requests are probed, so the reads must spread until all are known.
			return nil
		}
		if rank := cluster.RankNode(hash, id, cluster.Weight(e.weight.Load())); best == nil || rank.Compare(bestRank) > 0 {
			best, bestRank = e, rank
		}
	}
	return best
}

func (p *pool) rankEndpoints(key string, spreadsHotKey bool, tried []*endpoint, mayLeaveSite bool) (best *endpoint) {
	endpoints := p.route.Load().endpoints
	if len(endpoints) > 0 && endpoints[0] == p.preferred && !slices.Contains(tried, p.preferred) {
		return p.preferred
	}
	var hash, bestScore uint64
	if key == "" || p.isPinned {
		key, hash = "", rand.Uint64()
	} else {
		hash = xxh3.HashString(key)
		if spreadsHotKey && p.getNodes().hotKeys.recordRequest(hash) {
			hash = rand.Uint64()
		}
	}
	for _, e := range endpoints {
		score := cluster.ScoreForKey(hash, e.addressHash, key != "" && e.runsExecutor(key))
		if score >= bestScore && !slices.Contains(tried, e) {
			best, bestScore = e, score
		}
	}
	// Forwarding a request to an overloaded executor's node would only add to its load.
	if best != nil && (mayLeaveSite || key == "" || best.runsExecutor(key) || !slices.ContainsFunc(tried, func(e *endpoint) bool { return e.runsExecutor(key) })) {
		return best
	}
	for _, e := range p.getNodes().candidates {
		if mayLeaveSite && e.isHealthy() && !slices.Contains(tried, e) {
			return e
		}
	}
	return nil
}

// chooseAdvisoryLockEndpoint returns the node that all clients of the current site use
// for the advisory locks of key, or nil.
func (p *pool) chooseAdvisoryLockEndpoint(key string) (best *endpoint) {
	current := p.route.Load().endpoints
	var bestScore uint64
	keyHash := xxh3.HashString(key)
	for _, e := range p.getNodes().endpoints {
		if len(current) == 0 || e.Site != current[0].Site || !e.isHealthy() {
			continue
		}
		if score := cluster.ScoreForKey(keyHash, e.addressHash, false); score >= bestScore {
			best, bestScore = e, score
		}
	}
	return best
}

// getDeadline returns the time at which a request that starts now gives up.
func (p *pool) getDeadline(ctx context.Context) time.Time { return getDeadline(ctx, p.timeout) }

func getDeadline(ctx context.Context, timeout time.Duration) time.Time {
	deadline := time.Now().Add(timeout)
	if callerDeadline, exists := ctx.Deadline(); exists && callerDeadline.Before(deadline) {
		return callerDeadline
	}
	return deadline
}

// closeIdleConnections frees the memory that the client's connections take at nodes which it no longer uses.
func (p *pool) closeIdleConnections() {
	for clock.Sleep(p.ctx, idleConnectionTimeout) == nil {
		for _, e := range p.getNodes().endpoints {
			e.disconnectIdlePeers()
		}
	}
}

func (p *pool) close() {
	// No node is added once the mutex has been released.
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	for _, e := range p.getNodes().endpoints {
		e.close()
	}
}
