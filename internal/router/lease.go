package router

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/replica"
	"tierstore.example/tierstore/internal/transport"
)

const watchTimeout = 20 * time.Second

// startRenewal extends a lease before it ends. If it fails, lookups take over.
func (r *Router) startRenewal(grantor cluster.NodeID) {
	lease := r.holder.NewCall(clock.Now(), grantor)
	r.renewalCount.Inc()
	r.config.Network.Go(grantor, transport.ClassControl, methodRenew, &lease.Renewal, readHedgeDelay, func(payload []byte, err error) {
		var grant binding.Grant
		if err == nil && codec.Decode(payload, &grant) == nil {
			r.holder.AcceptGrant(&lease, &grant)
			r.watchGrantor(grantor, &grant)
		}
	})
}

// watchGrantor keeps a watch open at a grantor that pushes its invalidations.
// After an error the next grant starts it again.
func (r *Router) watchGrantor(grantor cluster.NodeID, grant *binding.Grant) {
	if !grant.IsPushed {
		return
	}
	if _, isWatched := r.watchedGrantors.LoadOrStore(grantor, true); !isWatched {
		go func() {
			defer r.watchedGrantors.Delete(grantor)
			for r.awaitInvalidations(grantor) {
			}
		}()
	}
}

// awaitInvalidations acknowledges the last push, and reports whether another came.
func (r *Router) awaitInvalidations(grantor cluster.NodeID) bool {
	lease := r.holder.NewCall(clock.Now(), grantor)
	if lease.AcknowledgeAt != 0 {
		time.Sleep(lease.AcknowledgeAt - lease.SentAt)
		lease = r.holder.NewCall(clock.Now(), grantor)
	}
	ctx, cancel := context.WithTimeout(r.ctx, watchTimeout)
	defer cancel()
	var grant binding.Grant
	r.watchCount.Inc()
	if err := r.config.Network.Call(ctx, grantor, transport.ClassControl, methodWatch, &lease.Renewal, &grant); err != nil {
		return false
	}
	r.holder.AcceptGrant(&lease, &grant)
	return grant.Epoch != 0
}

// GetDirectory returns the cache directory of the node's replica, or nil.
func (r *Router) GetDirectory() *binding.Directory {
	if local := r.getReplica(); local != nil {
		return local.GetDirectory()
	}
	return nil
}

func serveRenew(local *replica.Replica, request *transport.Request, renewal *binding.Renewal) error {
	grant := local.GetDirectory().Renew(clock.Now(), request.From, renewal)
	request.Reply(&grant)
	return nil
}

func serveWatch(local *replica.Replica, request *transport.Request, renewal *binding.Renewal) error {
	local.GetDirectory().Watch(clock.Now(), request.From, renewal, func(grant binding.Grant) { request.Reply(&grant) })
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
	ctx, cancel := context.WithTimeout(ctx, slowHedgeDelay)
	defer cancel()
	var group sync.WaitGroup
	for index, grantor := range grantors {
		group.Go(func() {
			request := &lookupRequest{Lookup: replica.Lookup{Key: key}}
			errs[index] = r.config.Network.Call(ctx, grantor, transport.ClassRequest, methodGetHolders, request, &responses[index])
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
	getStatistics := func() (statistics binding.Statistics) {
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
