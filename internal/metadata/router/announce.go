package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// announcementInterval separates two announcements of one voter. Each may cost a handshake and a whole map.
const announcementInterval = 200 * time.Millisecond

// announcement carries the cluster map to a node whose Config.Initial may list no running metadata node.
type announcement struct {
	// State is an encoded control.State.
	State []byte
}

func (m *announcement) Code(c *codec.Coder) { codec.Bytes(c, &m.State) }

// runAnnouncements sends the cluster map to random silent nodes while this node is a serving voter.
func (r *Router) runAnnouncements(ctx context.Context) {
	for clock.Sleep(ctx, announcementInterval) == nil {
		local := r.getServingReplica()
		if local == nil {
			continue
		}
		state := local.GetState()
		if !slices.Contains(state.Voters, r.config.Self) {
			continue
		}
		var targets []cluster.NodeID
		for index := range state.Nodes {
			if node := &state.Nodes[index]; node.State != cluster.NodeUp && node.ID != r.config.Self {
				targets = append(targets, node.ID)
			}
		}
		if len(targets) > 0 {
			r.config.Network.Send(targets[rand.N(len(targets))], transport.ClassBulk, transport.MethodMetadataAnnounce,
				&announcement{State: r.mapUpdates.getUpdate(state, 0).state})
		}
	}
}

func (r *Router) handleAnnouncement(request *transport.Request) {
	if r.IsServing() {
		return
	}
	go func() {
		var message announcement
		var announced *cluster.Map
		err := codec.Decode(request.Payload, &message)
		if err == nil {
			announced, err = applyMapUpdate(nil, mapUpdate{state: message.State})
		}
		if err != nil {
			r.config.Logger.Warn("announcement has an invalid cluster state", "from", request.From, "error", err)
			return
		}
		r.discardObsoleteMap(announced)
		r.adoptMap(announced)
	}()
}
