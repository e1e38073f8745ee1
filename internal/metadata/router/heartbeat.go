package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// heartbeatRetryInterval follows a heartbeat that failed or was not needed.
	heartbeatRetryInterval = 50 * time.Millisecond
	// Nodes that do not serve send one heartbeat per probeIntervalPerNode between
	// them. Each may cost a handshake and a whole map, and an unpaced burst from
	// 900 nodes keeps the metadata nodes from forming a roster (journal/node-count.md).
	probeIntervalPerNode = time.Millisecond
	minProbeInterval     = 20 * time.Millisecond
)

// needsHeartbeats holds from the local replica's revocation or the lapse of its lease, so
// that another replica has answered by the time the local one is cut off.
func (r *Router) needsHeartbeats() bool {
	local := r.getReplica()
	return local == nil || !local.IsServing() || !local.GetState().IsActive(r.config.Self)
}

func (r *Router) hasRecentHeartbeat() bool {
	sample := r.lastHeartbeat.Load()
	return sample != nil && time.Since(sample.receivedAt) < timeouts.RouterValidity
}

func (r *Router) runHeartbeats(ctx context.Context) {
	for ctx.Err() == nil {
		r.health.ClearExpired()
		interval := heartbeatRetryInterval
		switch {
		case !r.needsHeartbeats():
			interval = timeouts.RouterHeartbeat / 2
		case !r.hasRecentHeartbeat():
			r.probeUntilServing(ctx)
			// The jitter spreads nodes that started together over the interval.
			interval = rand.N(timeouts.RouterHeartbeat)
		case r.sendHeartbeat(ctx) == nil:
			interval = timeouts.RouterHeartbeat
		}
		if clock.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// GetStall says why the cluster makes no progress, or returns "".
func (r *Router) GetStall() string {
	if local := r.getServingReplica(); local != nil {
		return local.GetStall()
	}
	if r.hasRecentHeartbeat() {
		return r.lastHeartbeat.Load().stall
	}
	return ""
}

func (r *Router) newHeartbeat(known *cluster.Map) *heartbeatRequest {
	mapVersion := known.Version
	if r.hasSeenOtherBootstrap.Load() {
		// The other bootstrap may reach the same version, and would then send no update.
		mapVersion = 0
	}
	return &heartbeatRequest{
		Incarnation: r.incarnation, MapVersion: mapVersion, LogTime: r.GetLogTime(),
		IsDiskStalled: r.config.IsDiskStalled != nil && r.config.IsDiskStalled(),
	}
}

func (r *Router) sendHeartbeat(ctx context.Context) error {
	known := r.GetMap()
	_, err := r.route(ctx, &call{
		method: transport.MethodMetadataHeartbeat, class: transport.ClassControl, hedgeDelay: timeouts.ReadHedge,
		timeout: timeouts.RouterValidity,
		request: r.newHeartbeat(known), accept: func(payload []byte) error { return r.acceptHeartbeat(known, payload) },
	})
	return err
}

// probeUntilServing sends paced heartbeats to one metadata node after another.
func (r *Router) probeUntilServing(ctx context.Context) {
	type probeResult struct {
		known   *cluster.Map
		payload []byte
	}
	results := make(chan probeResult, maxPendingAttempts)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var order probeOrder
	for r.needsHeartbeats() && !r.hasRecentHeartbeat() {
		select {
		case <-ctx.Done():
			return
		case result := <-results:
			// The next probe follows a refusal.
			_ = r.acceptHeartbeat(result.known, result.payload)
		case <-timer.C:
			known := r.GetMap()
			if node := order.selectNext(known, func(excluded []cluster.NodeID) cluster.NodeID { return r.selectNode(0, excluded) }); node != 0 {
				r.config.Network.Go(node, transport.ClassControl, transport.MethodMetadataHeartbeat,
					r.newHeartbeat(known), timeouts.RouterValidity, func(payload []byte, err error) {
						if err == nil {
							select {
							case results <- probeResult{known, slices.Clone(payload)}:
							default:
							}
						}
					})
			}
			interval := max(minProbeInterval, time.Duration(len(known.Nodes))*probeIntervalPerNode)
			timer.Reset(interval/2 + rand.N(interval))
		}
	}
}

// probeOrder visits every metadata node, and each site before any site again,
// so that a lost site delays a node by one probe however many nodes it had.
type probeOrder struct {
	probedNodes  []cluster.NodeID
	isSiteProbed [cluster.SiteCount]bool
}

// selectNext returns the node that selectBest prefers among those that are due, or zero.
func (o *probeOrder) selectNext(m *cluster.Map, selectBest func(excluded []cluster.NodeID) cluster.NodeID) cluster.NodeID {
	for _, reset := range []func(){func() {}, func() { clear(o.isSiteProbed[:]) }, func() { o.probedNodes = nil }} {
		reset()
		excluded := slices.Clone(o.probedNodes)
		for index := range m.Nodes {
			if node := &m.Nodes[index]; node.Metadata && o.isSiteProbed[node.Site] {
				excluded = append(excluded, node.ID)
			}
		}
		if node := m.GetNode(selectBest(excluded)); node != nil {
			o.probedNodes, o.isSiteProbed[node.Site] = append(o.probedNodes, node.ID), true
			return node.ID
		}
	}
	return 0
}

// acceptHeartbeat handles the response to a heartbeat that named the version of known.
func (r *Router) acceptHeartbeat(known *cluster.Map, payload []byte) error {
	var response heartbeatResponse
	if err := codec.Decode(payload, &response); err != nil {
		return err
	}
	if len(response.State) > 0 {
		updated, err := applyMapUpdate(known, mapUpdate{response.State, response.IsDelta})
		if err != nil {
			r.config.Logger.Warn("heartbeat response has an invalid cluster state", "error", err)
			return err
		}
		if response.IsServing {
			r.discardObsoleteMap(updated)
			r.hasSeenOtherBootstrap.Store(false)
		} else if r.isOtherBootstrap(r.GetMap(), updated) {
			r.hasSeenOtherBootstrap.Store(true)
		}
		if response.IsDelta && r.isOtherBootstrap(known, updated) {
			return fmt.Errorf("the base of the delta is map version %d of another bootstrap: %w", known.Version, object.ErrUnavailable)
		}
		r.adoptMap(updated)
	}
	if !response.IsServing {
		return fmt.Errorf("replica has no roster lease: %w", object.ErrUnavailable)
	}
	sample := &heartbeatSample{logTime: response.LogTime, stall: response.Stall, receivedAt: time.Now(), validity: startValidityTimer()}
	if previous := r.lastHeartbeat.Swap(sample); previous != nil {
		previous.validity.first.Stop()
	}
	return nil
}

// needsMapUpdate reports whether the map of sender, which is nil if m omits it, is older than m or may be of
// another bootstrap. A heartbeat does not name its bootstrap, so the sender compares that of the update.
func needsMapUpdate(m *cluster.Map, sender *cluster.Node, message *heartbeatRequest) bool {
	if m.Version == 0 || sender != nil && sender.Metadata {
		return message.MapVersion < m.Version
	}
	return message.MapVersion != m.Version || sender == nil || sender.Incarnation != message.Incarnation
}

func (r *Router) serveHeartbeat(local *replica.Replica, request *transport.Request, message *heartbeatRequest) error {
	local.ObserveLogTime(message.LogTime)
	state := local.GetState()
	node := state.GetNode(request.From)
	if node != nil && !node.Metadata {
		local.ObserveNode(request.From, message.Incarnation, message.IsDiskStalled)
	}
	response := &heartbeatResponse{IsServing: local.IsServing(), Stall: local.GetStall(), LogTime: local.GetLogTime(), Suspects: local.GetSuspects()}
	if !needsMapUpdate(&state.Map, node, message) {
		request.Reply(response)
		return nil
	}
	// A sender that is ahead gets an empty delta, which names the bootstrap.
	knownVersion := min(message.MapVersion, state.Version)
	go func() {
		update := r.mapUpdates.getUpdate(state, knownVersion)
		response.State, response.IsDelta = update.state, update.isDelta
		request.Reply(response)
	}()
	return nil
}
