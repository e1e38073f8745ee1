package router

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// maxSharedRoundTrip is the longest round trip of lookups at which a lease still lasts three of them.
const maxSharedRoundTrip = timeouts.MaxCacheLease / 3

type recordHit = cachelease.Hit[*object.Record]

// leaseEnvironment implements cachelease.Environment.
type leaseEnvironment struct {
	clock.System
	router *Router
}

func (e leaseEnvironment) SendRenewal(call *cachelease.Call, done func(cachelease.Grant)) {
	e.router.renewalCount.Inc()
	accept := cachelease.DecodeGrant(done)
	// A renewal shares the packets of the lookups, whose rate limits an executor, unless their queue
	// would use up its lease (I8).
	class := transport.ClassRequest
	if call.RoundTrip > maxSharedRoundTrip {
		class = transport.ClassControl
	}
	e.router.config.Network.Go(call.Grantor, class, transport.MethodMetadataRenew, &call.Renewal, timeouts.ReadHedge, accept)
}

func (e leaseEnvironment) SendWatch(call *cachelease.Call, done func(cachelease.Grant)) {
	e.router.watchCount.Inc()
	accept := cachelease.DecodeGrant(done)
	e.router.config.Network.Go(call.Grantor, transport.ClassControl, transport.MethodMetadataWatch, &call.Renewal,
		timeouts.CacheWatch, accept)
}

// GetDirectory returns the cache directory of the node's replica, or nil.
func (r *Router) GetDirectory() *cachelease.Directory {
	if local := r.getReplica(); local != nil {
		return local.GetDirectory()
	}
	return nil
}

func serveRenew(local *replica.Replica, request *transport.Request, renewal *cachelease.Renewal) error {
	grant := local.GetDirectory().Renew(clock.Now(), request.From, renewal)
	request.Reply(&grant)
	return nil
}

func serveWatch(local *replica.Replica, request *transport.Request, renewal *cachelease.Renewal) error {
	local.GetDirectory().Watch(clock.Now(), request.From, renewal, func(grant cachelease.Grant) { request.Reply(&grant) })
	return nil
}

func serveGetHolders(local *replica.Replica, request *transport.Request, message *lookupRequest) error {
	request.Reply(&holdersResponse{Nodes: local.GetDirectory().GetHolders(message.Key)})
	return nil
}

// GetHolders returns the nodes that were given a binding of key since its last
// change, in ID order. It asks every executor of key, and fails if none answers.
func (r *Router) GetHolders(ctx context.Context, key string) ([]cluster.NodeID, error) {
	clusterMap := r.GetMap()
	if len(clusterMap.Partitions) == 0 {
		return nil, errNotServing
	}
	grantors := clusterMap.Partitions[cluster.GetPartition(key, len(clusterMap.Partitions))]
	responses, errs := make([]holdersResponse, len(grantors)), make([]error, len(grantors))
	ctx, cancel := context.WithTimeout(ctx, timeouts.SlowHedge)
	defer cancel()
	var group sync.WaitGroup
	for index, grantor := range grantors {
		group.Go(func() {
			request := &lookupRequest{Lookup: replica.Lookup{Key: key}}
			errs[index] = r.config.Network.Call(ctx, grantor, transport.ClassRequest,
				transport.MethodMetadataGetHolders, request, &responses[index])
		})
	}
	group.Wait()
	if !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	var holders []cluster.NodeID
	for _, response := range responses {
		holders = append(holders, response.Nodes...)
	}
	slices.Sort(holders)
	return slices.Compact(holders), nil
}

func (r *Router) registerDirectoryMetrics() {
	factory := promauto.With(r.config.Registerer)
	getStatistics := func() (statistics cachelease.Statistics) {
		if local := r.getReplica(); local != nil {
			statistics = local.GetDirectory().GetStatistics()
		}
		return statistics
	}
	addCounter := func(name, help string, getCount func() int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "tierstore_directory_" + name, Help: help}, func() float64 { return float64(getCount()) })
	}
	addCounter("bindings_total", "Lookups that were given a binding.", func() int64 { return getStatistics().LookupCount })
	addCounter("invalidations_total", "Invalidations queued for holders.", func() int64 { return getStatistics().InvalidationCount })
	addCounter("held_receipts_total", "Log timestamps whose receipt waited for a validity or a node's cache lease.", func() int64 { return getStatistics().HeldCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tierstore_directory_bytes", Help: "Memory of the cache directory."},
		func() float64 { return float64(getStatistics().Size) })
}
