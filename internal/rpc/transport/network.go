package transport

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/peerhealth"
	"tierstore.example/tierstore/internal/rpc/security"
)

// Config configures a Network.
type Config struct {
	// Identity is a node's, and determines the Network's node ID and site.
	Identity *security.Identity
	// Listener is a TCP listener, which the Network closes.
	Listener net.Listener
	// Initial gives the addresses of nodes that the map source does not list.
	Initial *cluster.Map
	// Faults is nil outside development clusters and tests.
	Faults LinkFaults
	// Logger may be nil.
	Logger *slog.Logger
	// AdmitClient, unless it is nil, precedes each call of a client, except to AccessObserver methods and MethodAdminBootstrap.
	// It may block the client's connection. False means that the node cannot know who is revoked, and fails the call.
	AdmitClient func() bool
	// Audit, unless it is nil, receives each AuditEvent. It must not block.
	Audit func(AuditEvent)
	// MaxUnreadBytes, unless it is zero, bounds the unread replies and unfinished requests of clients that have stopped.
	MaxUnreadBytes int64
}

// Network is a node's endpoint. It is safe for concurrent use.
type Network struct {
	config        Config
	self          *security.Credential
	ctx           context.Context
	cancel        context.CancelFunc
	mapSource     atomic.Pointer[cluster.Source]
	handlers      [256]atomic.Pointer[registeredHandler]
	local         localPeer
	dialSlots     dialSlots
	handshakes    handshakeQueue
	replyPacer    replyPacer
	unreadReplies unreadReplies
	// peers is indexed by the high and the low byte of a node ID.
	peers [256]atomic.Pointer[[256][classCount]atomic.Pointer[Peer]]
	// sentCounters is indexed by site, and its last element counts clients.
	sentCounters [cluster.SiteCount + 1]trafficCounters
	// clusterVersion is the highest argument of RaiseClusterVersion.
	clusterVersion atomic.Uint32
	// stripedLinks maps a cluster.NodeID to its *stripedLink.
	stripedLinks sync.Map
	// routes is indexed by site.
	routes         [cluster.SiteCount]atomic.Pointer[route]
	failedRelays   peerhealth.Table
	forwardedCount atomic.Int64
	linkProbeSlots *semaphore.Weighted

	mutex    sync.Mutex
	dialled  []*Peer
	accepted map[*connection]struct{}
}

type registeredHandler struct {
	access  Access
	handler Handler
	// isTransient says that handler keeps neither the request nor its payload.
	isTransient bool
}

// New starts accepting connections. A call to a method that has no handler yet
// fails with object.ErrUnavailable.
func New(config Config) (*Network, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.AdmitClient == nil {
		config.AdmitClient = func() bool { return true }
	}
	n := &Network{config: config, self: config.Identity.GetCredential(), accepted: make(map[*connection]struct{})}
	if n.self.Node == 0 {
		return nil, fmt.Errorf("credential %q belongs to a client, expected a node: %w", n.self.Name, object.ErrPermission)
	}
	n.local.network, n.unreadReplies.network, n.dialSlots = n, n, newDialSlots()
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.Handle(methodPiece, AccessNode, n.handlePiece)
	n.linkProbeSlots = semaphore.NewWeighted(maxRunningLinkProbes)
	n.Handle(methodProbeLink, AccessNode, n.handleLinkProbe)
	for site := range cluster.SiteCount {
		n.setRoute(site, false)
	}
	n.startLinkMonitors()
	go n.acceptConnections()
	return n, nil
}

// GetSelf returns the node's own ID.
func (n *Network) GetSelf() cluster.NodeID { return n.self.Node }

// SetMapSource lets the Network reach nodes that joined after Config.Initial.
func (n *Network) SetMapSource(source cluster.Source) { n.mapSource.Store(&source) }

// Handle sets the handler of method.
func (n *Network) Handle(method Method, access Access, handler Handler) {
	n.handlers[method].Store(&registeredHandler{access: access, handler: handler})
}

// HandleTransient is Handle without an allocation for each message. The request
// and its Payload are reused once handler returns, so a handler that replies later
// keeps a copy of the Request.
func (n *Network) HandleTransient(method Method, access Access, handler Handler) {
	n.handlers[method].Store(&registeredHandler{access: access, handler: handler, isTransient: true})
}

// Send queues a one-way message and reports whether it was accepted. It encodes
// before returning and never blocks. A message to the node itself runs the
// handler before Send returns.
func (n *Network) Send(to cluster.NodeID, class TrafficClass, method Method, message codec.Message) bool {
	if to == n.self.Node {
		return n.local.send(method, message)
	}
	peer := n.getPeer(to, class)
	return peer != nil && peer.Send(method, message)
}

// Go starts a call and never blocks. A zero timeout means no limit. done runs
// once and must not block. Only in a call to the node itself, which runs the
// handler directly, can done run on the calling goroutine.
func (n *Network) Go(
	to cluster.NodeID, class TrafficClass, method Method, request codec.Message, timeout time.Duration, done func(payload []byte, err error),
) {
	callAsynchronously(n.getCallStarter(to, class), method, request, timeout, done)
}

// Call sends request and decodes the reply into response. Either may be nil.
func (n *Network) Call(
	ctx context.Context, to cluster.NodeID, class TrafficClass, method Method, request, response codec.Message,
) error {
	return callAndWait(ctx, n.getCallStarter(to, class), method, request, response)
}

// Connect starts to dial a node unless it has a connection of class, so that a later request need not wait for that.
func (n *Network) Connect(to cluster.NodeID, class TrafficClass) {
	if to == n.self.Node {
		return
	}
	if peer := n.getPeer(to, class); peer != nil {
		// A peer that is down is being dialled already.
		_, _ = peer.getConnection()
	}
}

// IsDown reports whether requests to a node currently fail without being sent.
func (n *Network) IsDown(to cluster.NodeID, class TrafficClass) bool {
	if to == n.self.Node {
		return false
	}
	peer := n.getPeer(to, class)
	return peer == nil || peer.IsDown()
}

// Close closes the listener and every connection, and fails pending calls.
func (n *Network) Close() {
	n.mutex.Lock()
	n.cancel()
	dialled, accepted := n.dialled, n.accepted
	n.dialled, n.accepted = nil, nil
	n.mutex.Unlock()
	n.config.Listener.Close()
	for _, peer := range dialled {
		peer.Close()
	}
	for c := range accepted {
		c.close(net.ErrClosed)
	}
	n.local.calls.close(ErrNoReply, net.ErrClosed)
}

func (n *Network) getCallStarter(to cluster.NodeID, class TrafficClass) callStarter {
	if to == n.self.Node {
		return &n.local
	}
	if peer := n.getPeer(to, class); peer != nil {
		return peer
	}
	return unknownNode(to)
}

type unknownNode cluster.NodeID

func (id unknownNode) startCall(Method, codec.Message, time.Duration, func([]byte, error)) (*callTable, uint32, error) {
	return nil, 0, fmt.Errorf("%w: node %d is not in the cluster map, or the network is closed", ErrNotSent, id)
}

func (n *Network) getMap() *cluster.Map {
	if source := n.mapSource.Load(); source != nil {
		return (*source).GetMap()
	}
	return n.config.Initial
}

func (n *Network) findNode(id cluster.NodeID) *cluster.Node {
	if node := n.getMap().GetNode(id); node != nil {
		return node
	}
	return n.config.Initial.GetNode(id)
}

func (n *Network) findPeer(id cluster.NodeID, class TrafficClass) *Peer {
	if page := n.peers[id>>8].Load(); page != nil {
		return page[uint8(id)][class].Load()
	}
	return nil
}

// getPeer returns nil if the node is unknown or the Network is closed.
func (n *Network) getPeer(id cluster.NodeID, class TrafficClass) *Peer {
	if peer := n.findPeer(id, class); peer != nil {
		return peer
	}
	node := n.findNode(id)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if peer := n.findPeer(id, class); peer != nil || node == nil || n.ctx.Err() != nil {
		return peer
	}
	peer := newPeer(n.ctx, n.config.Identity, "node "+node.Name, func() string {
		if newest := n.findNode(id); newest != nil {
			return newest.Address
		}
		return node.Address
	})
	peer.network, peer.id, peer.site, peer.class = n, id, node.Site, class
	if class <= ClassLog {
		peer.maxInterval = maxUrgentRedialInterval
	}
	if n.peers[id>>8].Load() == nil {
		n.peers[id>>8].Store(new([256][classCount]atomic.Pointer[Peer]))
	}
	n.peers[id>>8].Load()[uint8(id)][class].Store(peer)
	n.dialled = append(n.dialled, peer)
	return peer
}

func (n *Network) isCut(to cluster.NodeID) bool {
	return n.config.Faults != nil && n.config.Faults.IsCut(n.self.Node, to)
}

// configureConnection attaches the counters and the faults that apply to remote.
func (n *Network) configureConnection(c *connection, remote *security.Credential) {
	if remote.Node == 0 {
		c.sentCounters = &n.sentCounters[cluster.SiteCount]
		return
	}
	c.sentCounters = &n.sentCounters[remote.Site]
	if n.config.Faults != nil {
		c.link = &faultyLink{table: n.config.Faults, from: n.self, to: remote}
	}
}
