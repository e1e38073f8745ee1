// Package router implements object.Metadata on every node. It sends each call to
// the nearest replica that can answer, fails over to the others, and serves the
// calls that other routers send to this node's replica.
package router

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/expiry"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/peerhealth"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const commandTimeout = 10 * time.Second

// Network is a *transport.Network, except in a simulation.
type Network interface {
	GetClusterVersion() protocol.Version
	Handle(method transport.Method, access transport.Access, handler transport.Handler)
	HandleTransient(method transport.Method, access transport.Access, handler transport.Handler)
	Send(to cluster.NodeID, class transport.TrafficClass, method transport.Method, message codec.Message) bool
	Go(
		to cluster.NodeID, class transport.TrafficClass, method transport.Method, request codec.Message, timeout time.Duration,
		done func(payload []byte, err error),
	)
	Call(ctx context.Context, to cluster.NodeID, class transport.TrafficClass, method transport.Method, request, response codec.Message) error
}

// Config configures a Router.
type Config struct {
	Self cluster.NodeID
	// Initial lists the nodes to contact until the cluster map is known.
	Initial *cluster.Map
	// IsJoined says that the node was added after the bootstrap, so that the Initial of older nodes lacks it.
	IsJoined bool
	Network  Network
	// GetReplica returns the local replica, or nil while it restarts. It is nil on a node
	// without the metadata role.
	GetReplica func() *replica.Replica
	// CacheBytes limits the cache of records read from other nodes. Zero disables it.
	CacheBytes int64
	// IsDiskStalled, which may be nil, reports whether the disk of the node's blocks makes no progress.
	IsDiskStalled func() bool
	// GetQueueDelay is transport.GetQueueDelay if it is nil.
	GetQueueDelay func() time.Duration
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Router implements object.Metadata and cluster.Source.
type Router struct {
	config      Config
	incarnation uint64
	// cache is the table of holder. Both are nil if Config.CacheBytes is zero.
	cache         *cachelease.MemoryTable[*object.Record]
	holder        *cachelease.Cache[*object.Record]
	firstAttempts attemptList
	// budget pays for the hedges and retries of all calls.
	budget      admission.RetryBudget
	breakers    circuitBreakers
	lookupSlots lookupSlots
	readLimits  readLimits
	// scanRenewalInterval is the constant of that name, except in tests.
	scanRenewalInterval time.Duration

	clusterMap    atomic.Pointer[cluster.Map]
	lastHeartbeat atomic.Pointer[heartbeatSample]
	// hasSeenOtherBootstrap is set from an update of another bootstrap until a serving replica has sent its own.
	hasSeenOtherBootstrap atomic.Bool
	mapUpdates            mapUpdates
	submitBackoff         submitBackoff
	exclusiveBackoff      submitBackoff
	// decodedSubmits admits the large transactions that other nodes submit here.
	decodedSubmits *admission.Limiter
	// health holds the nodes that are tried last.
	health peerhealth.Table
	// lookupTargets maps a cluster.NodeID to its *lookupTarget.
	lookupTargets sync.Map
	// reportedSuspicion is nil unless a voter has just fallen silent.
	reportedSuspicion atomic.Pointer[reportedSuspicion]
	remoteLookupTimes remoteLookupTimes
	// expiry is nil without Config.GetReplica.
	expiry *expiry.Service

	hedgeCount, failoverCount, hitCount, lookupCount, renewalCount, watchCount prometheus.Counter

	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
}

var _ object.Metadata = (*Router)(nil)

// heartbeatSample is the log time that a serving replica reported.
type heartbeatSample struct {
	logTime    object.Timestamp
	stall      string
	receivedAt time.Time
	validity   *validityTimer
}

// New starts a Router and, on a metadata node, registers its handlers.
func New(config Config) *Router {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.GetQueueDelay == nil {
		config.GetQueueDelay = transport.GetQueueDelay
	}
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Namespace: "tierstore", Subsystem: "router", Name: name, Help: help})
	}
	r := &Router{
		config: config, incarnation: rand.Uint64() | 1, scanRenewalInterval: scanRenewalInterval,
		hedgeCount:    newCounter("hedges_total", "Requests also sent to another replica because the first had not replied."),
		failoverCount: newCounter("failovers_total", "Attempts that failed with a retryable error."),
		hitCount:      newCounter("binding_hits_total", "Lookups answered from a binding, without a message."),
		lookupCount:   newCounter("lookups_total", "Lookups sent to another node."),
		renewalCount:  newCounter("renewals_total", "Cache lease renewals that were not part of a lookup."),
		watchCount:    newCounter("watches_total", "Requests for pushed invalidations, each acknowledging the last."),
	}
	r.readLimits = newReadLimits()
	r.decodedSubmits = admission.NewLimiter("large transactions", maxDecodedSubmitCount, maxDecodedSubmitSize)
	r.clusterMap.Store(config.Initial)
	if config.CacheBytes > 0 {
		r.cache = cachelease.NewTable(config.CacheBytes, (*object.Record).GetMemorySize)
		r.holder = cachelease.NewCache(r.incarnation, r.cache, leaseEnvironment{router: r})
	}
	if config.GetReplica != nil {
		r.registerHandlers()
		r.registerDirectoryMetrics()
	}
	r.firstAttempts.wakeups, r.firstAttempts.sweepRequests = make(chan struct{}, 1), make(chan struct{}, 1)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.group.Go(func() { r.runTimesCollection(r.ctx) })
	if config.GetReplica != nil {
		r.group.Go(func() { r.runPruning(r.ctx) })
		r.startExpiry()
		r.group.Go(func() { r.runPolicyUpkeep(r.ctx) })
	}
	r.group.Go(func() { r.runHeartbeats(r.ctx) })
	r.group.Go(func() { r.hedgeAttempts(r.ctx) })
	config.Network.Handle(transport.MethodMetadataAnnounce, transport.AccessNode, r.handleAnnouncement)
	if config.IsJoined && config.GetReplica != nil {
		r.group.Go(func() { r.runAnnouncements(r.ctx) })
	}
	return r
}

// Close stops the heartbeats.
func (r *Router) Close() {
	r.cancel()
	r.group.Wait()
}

// ClearCache drops every cached record.
func (r *Router) ClearCache() {
	if r.cache != nil {
		r.cache.InvalidateAll()
	}
}

// getReplica returns the local replica, or nil if there is none or it is restarting.
func (r *Router) getReplica() *replica.Replica {
	if r.config.GetReplica == nil {
		return nil
	}
	return r.config.GetReplica()
}

// getServingReplica returns the local replica if it accepts requests, and otherwise nil. It
// accepts them during a brief lapse of its lease too, and checks the lease for each read itself.
func (r *Router) getServingReplica() *replica.Replica {
	if local := r.getReplica(); local != nil && !local.IsCutOff() {
		return local
	}
	return nil
}

// IsServing reports whether the node accepts requests: the local replica does or is resuming
// from a pause, or another had a lease recently or just before a pause.
func (r *Router) IsServing() bool {
	local := r.getReplica()
	return local != nil && (!local.IsCutOff() || local.ExpectsLease()) || r.hasRecentHeartbeat() || r.isResuming()
}

// canRead adds to IsServing a local replica that hears a quorum. While the cluster is starved every lease
// can lapse, and then returns. The replica that answers checks its own lease.
func (r *Router) canRead() bool {
	local := r.getReplica()
	return local != nil && !local.IsIsolated() || r.IsServing()
}

// GetLogTime implements object.Metadata.
func (r *Router) GetLogTime() object.Timestamp {
	local, sample := r.getReplica(), r.lastHeartbeat.Load()
	switch {
	case local != nil && (sample == nil || !local.IsCutOff() || local.ExpectsLease()):
		return local.GetLogTime()
	case sample != nil:
		return sample.logTime.Add(time.Since(sample.receivedAt))
	}
	return 0
}

// GetMap implements cluster.Source.
func (r *Router) GetMap() *cluster.Map {
	if local := r.getReplica(); local != nil {
		return r.adoptMap(&local.GetState().Map)
	}
	return r.clusterMap.Load()
}

// isOtherBootstrap reports whether a node without a replica has known from another bootstrap than candidate.
func (r *Router) isOtherBootstrap(known, candidate *cluster.Map) bool {
	return r.config.GetReplica == nil && known.Version > 0 && candidate.BootstrapLogTime != known.BootstrapLogTime
}

// discardObsoleteMap returns to Config.Initial if served, the map of a serving replica, is of another
// bootstrap than the known map. The next heartbeat then asks for a whole map.
func (r *Router) discardObsoleteMap(served *cluster.Map) {
	if known := r.clusterMap.Load(); r.isOtherBootstrap(known, served) && r.clusterMap.CompareAndSwap(known, r.config.Initial) {
		r.config.Logger.Warn("the cluster was bootstrapped again; discarding the previous cluster map", "map_version", known.Version)
	}
}

// adoptMap keeps and returns the newer of candidate and the known map.
func (r *Router) adoptMap(candidate *cluster.Map) *cluster.Map {
	for {
		known := r.clusterMap.Load()
		if candidate.Version <= known.Version || r.isOtherBootstrap(known, candidate) {
			return known
		}
		if r.clusterMap.CompareAndSwap(known, candidate) {
			return candidate
		}
	}
}

// AddNode adds node to the cluster map.
func (r *Router) AddNode(ctx context.Context, node cluster.Node) error {
	return r.proposeCommand(ctx, control.Command{Kind: control.AddNode, Node: node})
}

// SetDraining starts or cancels moving every replica off node id.
func (r *Router) SetDraining(ctx context.Context, id cluster.NodeID, isDraining bool) error {
	return r.proposeCommand(ctx, control.Command{Kind: control.SetDraining, Node: cluster.Node{ID: id, Draining: isDraining}})
}

// RemoveNode removes node id from the cluster map.
func (r *Router) RemoveNode(ctx context.Context, id cluster.NodeID) error {
	return r.proposeCommand(ctx, control.Command{Kind: control.RemoveNode, Node: cluster.Node{ID: id}})
}

func (r *Router) proposeCommand(ctx context.Context, command control.Command) error {
	_, err := r.route(ctx, &call{
		method: transport.MethodMetadataPropose, class: transport.ClassRequest, hedgeDelay: timeouts.SlowHedge,
		timeout: commandTimeout,
		request: &command, accept: decodeInto(&codec.Empty{}),
	})
	return err
}
