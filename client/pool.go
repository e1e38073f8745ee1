package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/admission"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/security"
	"tierstore.example/tierstore/internal/transport"
)

const (
	// maxCandidatesPerSite bounds the nodes of a site that one client uses, and
	// thus its connections in a large cluster.
	maxCandidatesPerSite = 8
	// A window never closes below minWindow, so a light client is not starved.
	minWindow      = 64
	maxWindow      = 4096
	initialBacklog = 1024
)

// traffic selects a node's connection and window.
type traffic uint8

const (
	trafficRead traffic = iota
	trafficCommit
	trafficBulk
	trafficTurn
	trafficCount
)

// endpoint is the client's state for one node.
type endpoint struct {
	Node
	requests *transport.Peer
	grantor  grantor
	// bulk is several connections, because one processor encrypts each.
	bulk      [2]*transport.Peer
	bulkCount atomic.Uint32
	// windows follow the node's rejections, separately so that stalled commits
	// cannot crowd out reads. backlog follows the delay on the requests
	// connection, and sheds reads and commits alike.
	windows     [trafficCount]*admission.Window
	backlog     *admission.Backlog
	addressHash uint64
	// localPartitions is that of the node's last HelloReply.
	localPartitions atomic.Pointer[[]bool]
	// nodeID is that of the node's HelloReply, or zero before the first.
	nodeID atomic.Uint32
	health
}

func (e *endpoint) runsExecutor(key string) bool {
	isLocal := e.localPartitions.Load()
	return isLocal != nil && len(*isLocal) > 0 && (*isLocal)[cluster.GetPartition(key, len(*isLocal))]
}

func (e *endpoint) getPeer(kind traffic) *transport.Peer {
	if kind == trafficBulk {
		return e.bulk[int(e.bulkCount.Add(1))%len(e.bulk)]
	}
	return e.requests
}

// tryAcquire returns the request's sequence number in e.backlog, or zero if it
// does not count there.
func (e *endpoint) tryAcquire(kind traffic) (sequence int64, isAcquired bool) {
	if kind > trafficCommit {
		return 0, e.windows[kind].TryAcquire()
	}
	if e.backlog.IsFull() || !e.windows[kind].TryAcquire() {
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
	endpoints []*endpoint
	// candidates is the endpoints in use, in order of preference.
	candidates []*endpoint
	// route is the healthy candidates of the most preferred site that has any.
	route atomic.Pointer[route]
	// waitingCount is the number of calls that wait for a node to try.
	waitingCount atomic.Int64
	budget       admission.RetryBudget
	clock        atomic.Pointer[logClock]
	hotKeys      hotKeys

	// mutex serializes changes of health and of route.
	mutex   sync.Mutex
	monitor monitor
	ctx     context.Context
	cancel  context.CancelFunc
}

type route struct {
	endpoints []*endpoint
	// replaced is closed when any node's health changes.
	replaced chan struct{}
}

func newPool(config *Config, identity *security.Identity) (*pool, error) {
	for _, name := range append(slices.Clip(config.PinnedNodes), config.PreferredNode) {
		if name != "" && !slices.ContainsFunc(config.Nodes, func(node Node) bool { return node.Name == name }) {
			return nil, fmt.Errorf("node %q is not among the %d configured nodes: %w", name, len(config.Nodes), ErrInvalid)
		}
	}
	p := &pool{timeout: config.Timeout, site: config.Site, isPinned: len(config.PinnedNodes) > 0}
	p.hotKeys = make(hotKeys, hotSlotsPerNode*max(1, len(config.Nodes)/cluster.SiteCount))
	for _, node := range config.Nodes {
		e := &endpoint{Node: node, addressHash: xxh3.HashString(node.Address)}
		e.requests = transport.NewPeer(identity, node.Address)
		e.grantor.id, e.grantor.peer = cluster.NodeID(len(p.endpoints)+1), transport.NewPeer(identity, node.Address)
		for index := range e.bulk {
			e.bulk[index] = transport.NewPeer(identity, node.Address)
		}
		for kind := range e.windows {
			e.windows[kind] = admission.NewWindow(minWindow, maxWindow)
		}
		e.backlog = admission.NewBacklog(minWindow, initialBacklog)
		e.state.Store(newHealthyState())
		e.countSilence(true)
		if p.endpoints = append(p.endpoints, e); config.PreferredNode != "" && node.Name == config.PreferredNode {
			p.preferred = e
		}
	}
	if p.chooseCandidates(config.PinnedNodes); len(p.candidates) == 0 {
		return nil, fmt.Errorf("the client configuration has no usable node: %w", ErrInvalid)
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.updateRoute()
	return p, nil
}

// chooseCandidates orders the nodes: the preferred one, the client's site, then
// the other sites, at random so that clients spread evenly.
func (p *pool) chooseCandidates(pinnedNames []string) {
	shuffled, siteSeed := slices.Clone(p.endpoints), rand.Uint64()
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	getRank := func(e *endpoint) uint64 {
		if e == p.preferred {
			return 0
		} else if e.Site == p.site {
			return 1
		}
		return 2 + xxh3.HashSeed([]byte{byte(e.Site)}, siteSeed)>>1
	}
	slices.SortStableFunc(shuffled, func(a, b *endpoint) int { return cmp.Compare(getRank(a), getRank(b)) })
	countsBySite := make(map[int]int)
	for _, e := range shuffled {
		countsBySite[e.Site]++
		if slices.Contains(pinnedNames, e.Name) || !p.isPinned && countsBySite[e.Site] <= maxCandidatesPerSite {
			p.candidates = append(p.candidates, e)
		}
	}
}

// updateRoute follows a change of health. The caller holds p.mutex.
func (p *pool) updateRoute() {
	next := &route{replaced: make(chan struct{})}
	for _, e := range p.candidates {
		if p.isPinned || e.isHealthy() && (len(next.endpoints) == 0 || e.Site == next.endpoints[0].Site) {
			next.endpoints = append(next.endpoints, e)
		}
	}
	if previous := p.route.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// chooseEndpoint returns a healthy node that is not in tried, or nil. It leaves
// the current site only if mayLeaveSite is set. Requests for one key go to the same
// node, so that its caches hold the key, and if possible to one that runs the key's
// executor, which saves a hop. Other requests spread at random.
func (p *pool) chooseEndpoint(key string, tried []*endpoint, mayLeaveSite bool) *endpoint {
	return p.rankEndpoints(key, false, tried, mayLeaveSite)
}

// chooseReadEndpoint is chooseEndpoint, but spreads a key that could saturate its node.
func (p *pool) chooseReadEndpoint(key string, tried []*endpoint, mayLeaveSite bool) *endpoint {
	return p.rankEndpoints(key, true, tried, mayLeaveSite)
}

// chooseBlockEndpoint returns the node of the current site that holds block, which
// saves its bytes a hop, or nil to leave the choice to chooseReadEndpoint. part names
// the range that is read.
func (p *pool) chooseBlockEndpoint(block object.BlockID, part string) (best *endpoint) {
	endpoints := p.route.Load().endpoints
	if p.isPinned || len(endpoints) > 0 && endpoints[0] == p.preferred || p.hotKeys.recordRequest(xxh3.HashString(part)) {
		return nil
	}
	hash, bestScore := cluster.GetGroupHash(block.Random), uint64(0)
	for _, e := range endpoints {
		id := cluster.NodeID(e.nodeID.Load())
		if id == 0 {
			// Only nodes that get requests are probed, so the reads must spread until all are known.
			return nil
		}
		if score := cluster.ScoreNode(hash, id); score >= bestScore {
			best, bestScore = e, score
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
	} else if hash = xxh3.HashString(key); spreadsHotKey && p.hotKeys.recordRequest(hash) {
		hash = rand.Uint64()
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
	for _, e := range p.candidates {
		if mayLeaveSite && e.isHealthy() && !slices.Contains(tried, e) {
			return e
		}
	}
	return nil
}

// chooseTurnEndpoint returns the node that all clients of the current site use
// for the turns of key, or nil.
func (p *pool) chooseTurnEndpoint(key string) (best *endpoint) {
	current := p.route.Load().endpoints
	var bestScore uint64
	keyHash := xxh3.HashString(key)
	for _, e := range p.endpoints {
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

func (p *pool) close() {
	p.cancel()
	for _, e := range p.endpoints {
		e.requests.Close()
		e.grantor.peer.Close()
		for _, peer := range e.bulk {
			peer.Close()
		}
	}
}
