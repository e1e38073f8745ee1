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

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/metadata"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/replica"
	"tierstore.example/tierstore/internal/transport"
)

const commandTimeout = 10 * time.Second

// Config configures a Router.
type Config struct {
	Self cluster.NodeID
	// Initial lists the nodes to contact until the cluster map is known.
	Initial *cluster.Map
	Network *transport.Network
	// Service is nil on a node without the metadata role.
	Service *metadata.Service
	// CacheBytes limits the cache of records read from other nodes. Zero disables it.
	CacheBytes int64
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Router implements object.Metadata and cluster.Source.
type Router struct {
	config      Config
	incarnation uint64
	// cache is the table of holder. Both are nil if Config.CacheBytes is zero.
	cache  *otter.Cache[string, binding.Entry]
	holder *binding.Holder
	// watchedGrantors has a cluster.NodeID key for each open watch.
	watchedGrantors sync.Map
	firstAttempts   attemptList

	clusterMap    atomic.Pointer[cluster.Map]
	lastHeartbeat atomic.Pointer[heartbeatSample]
	mapUpdates    mapUpdates
	submitBackoff submitBackoff
	forwarded     forwardedPacer
	// avoidedUntil maps a cluster.NodeID to the time.Time until which it is tried last.
	avoidedUntil sync.Map
	isAnyAvoided atomic.Bool

	hedgeCount, failoverCount, hitCount, lookupCount, renewalCount, watchCount prometheus.Counter

	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
}

var _ object.Metadata = (*Router)(nil)

// heartbeatSample is the log time that a serving replica reported.
type heartbeatSample struct {
	logTime    object.Timestamp
	receivedAt time.Time
}

// New starts a Router and, on a metadata node, registers its handlers.
func New(config Config) *Router {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Namespace: "tierstore", Subsystem: "router", Name: name, Help: help})
	}
	r := &Router{
		config: config, incarnation: rand.Uint64() | 1, forwarded: newForwardedPacer(),
		hedgeCount:    newCounter("hedges_total", "Requests also sent to another replica because the first had not replied."),
		failoverCount: newCounter("failovers_total", "Attempts that failed with a retryable error."),
		hitCount:      newCounter("binding_hits_total", "Lookups answered from a binding, without a message."),
		lookupCount:   newCounter("lookups_total", "Lookups sent to another node."),
		renewalCount:  newCounter("renewals_total", "Cache lease renewals that were not part of a lookup."),
		watchCount:    newCounter("watches_total", "Requests for pushed invalidations, each acknowledging the last."),
	}
	r.clusterMap.Store(config.Initial)
	if config.CacheBytes > 0 {
		r.cache = otter.Must(&otter.Options[string, binding.Entry]{
			MaximumWeight: uint64(config.CacheBytes),
			Weigher:       func(key string, entry binding.Entry) uint32 { return uint32(len(key) + entry.Record.GetMemorySize()) },
		})
		r.holder = binding.NewHolder(r.incarnation, r.cache)
	}
	if config.Service != nil {
		r.registerHandlers()
		r.registerDirectoryMetrics()
	}
	r.firstAttempts.wakeups = make(chan struct{}, 1)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.group.Go(func() { r.runHeartbeats(r.ctx) })
	r.group.Go(func() { r.hedgeAttempts(r.ctx) })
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
	if r.config.Service == nil {
		return nil
	}
	return r.config.Service.GetReplica()
}

func (r *Router) isReplicaServing() bool {
	local := r.getReplica()
	return local != nil && local.IsServing()
}

// IsServing reports whether the local replica serves, or another did recently.
func (r *Router) IsServing() bool {
	if r.isReplicaServing() {
		return true
	}
	sample := r.lastHeartbeat.Load()
	return sample != nil && time.Since(sample.receivedAt) < heartbeatValidity
}

// GetLogTime implements object.Metadata.
func (r *Router) GetLogTime() object.Timestamp {
	local, sample := r.getReplica(), r.lastHeartbeat.Load()
	switch {
	case local != nil && (sample == nil || local.IsServing()):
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

// adoptMap keeps and returns the newer of candidate and the known map.
func (r *Router) adoptMap(candidate *cluster.Map) *cluster.Map {
	for {
		known := r.clusterMap.Load()
		if candidate.Version <= known.Version {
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
		method: methodPropose, class: transport.ClassRequest, hedgeDelay: slowHedgeDelay, timeout: commandTimeout,
		request: &command, accept: decodeInto(&codec.Empty{}),
	})
	return err
}
