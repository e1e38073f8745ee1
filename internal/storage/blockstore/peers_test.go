package blockstore

import (
	"sync/atomic"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

type fixedMap struct{ *cluster.Map }

func (m fixedMap) GetMap() *cluster.Map { return m.Map }

func TestPeerThatAnsweredIsProbedAgainOnlyAfterAnError(t *testing.T) {
	const peerID = 2
	c := transporttest.Start(t, 3)
	var pingCount atomic.Int32
	c.GetNetwork(peerID).Handle(transport.MethodBlockPing, transport.AccessNode, func(request *transport.Request) {
		pingCount.Add(1)
		request.Reply(nil)
	})
	// With this many nodes the quiet time is 15 s.
	peers := &Peers{self: 1, minSuspicionDelay: defaultSuspicionDelay, network: c.GetNetwork(1), source: fixedMap{buildMap(20_000)}}
	countPings := func(action func()) int32 {
		for action(); peers.getState(peerID).isProbing.Load(); {
			time.Sleep(time.Millisecond)
		}
		return pingCount.Load()
	}
	probe := func() { peers.probe(peerID) }
	actual := [...]int32{countPings(probe), countPings(probe), countPings(func() { peers.observeError(peerID, transport.ErrNoReply) })}
	if expected := [...]int32{1, 1, 2}; actual != expected {
		t.Errorf("pings after a probe, a second probe and an error = %v, expected %v", actual, expected)
	}
}
