package transport_test

import (
	"net"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

func TestConcurrentDialsAreBoundedPerSite(t *testing.T) {
	const nodesPerSite, expectedDialCount = 16, 4
	c := transporttest.Start(t, nodesPerSite)
	silent, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	sender := c.GetNetwork(1)
	var silentNodes []cluster.NodeID
	for index := range c.Map.Nodes {
		if node := &c.Map.Nodes[index]; node.Site == 1 && !node.Metadata {
			node.Address, silentNodes = silent.Addr().String(), append(silentNodes, node.ID)
		}
	}
	for _, id := range silentNodes {
		sender.Send(id, transport.ClassRequest, methodIgnore, nil)
	}
	acceptConnection := func(timeout time.Duration) error {
		_ = silent.SetDeadline(time.Now().Add(timeout))
		accepted, err := silent.Accept()
		if err == nil {
			t.Cleanup(func() { accepted.Close() })
		}
		return err
	}
	for range expectedDialCount {
		if err := acceptConnection(time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	if acceptConnection(100*time.Millisecond) == nil {
		t.Errorf("more than %d of %d silent nodes were dialled at once", expectedDialCount, len(silentNodes))
	}
	for _, id := range silentNodes {
		if !sender.IsDialing(id, transport.ClassRequest) {
			t.Errorf("IsDialing(%d) = false before its handshake has ended", id)
		}
	}
	// Neither a metadata node of the silent site nor a node of another site waits for a slot.
	for _, id := range []cluster.NodeID{nodesPerSite + 1, 3 * nodesPerSite} {
		c.GetNetwork(id).Handle(methodEcho, transport.AccessNode, func(request *transport.Request) { request.Reply(nil) })
		if err := sender.Call(t.Context(), id, transport.ClassRequest, methodEcho, nil, nil); err != nil {
			t.Errorf("call to node %d: %v", id, err)
		}
		if sender.IsDialing(id, transport.ClassRequest) {
			t.Errorf("IsDialing(%d) = true after a reply", id)
		}
	}
	if acceptConnection(time.Millisecond) == nil {
		t.Error("the calls to live nodes ended only after a silent handshake had timed out")
	}
}

// Hundreds of nodes that redial a starved metadata node keep it starved.
func TestLargeClusterKeepsConnectionToStarvedMetadataNode(t *testing.T) {
	const nodesPerSite, metadataNode, stallDuration = 67, 1, 3 * time.Second
	t.Parallel()
	c := transporttest.Start(t, nodesPerSite)
	c.GetNetwork(metadataNode).Handle(methodEcho, transport.AccessNode, func(request *transport.Request) {
		time.Sleep(stallDuration) // The connection's reader answers no probe meanwhile.
		request.Reply(nil)
	})
	if err := c.GetNetwork(nodesPerSite).Call(t.Context(), metadataNode, transport.ClassControl, methodEcho, nil, nil); err != nil {
		t.Errorf("call to a metadata node that is silent for %v = %v, expected a reply", stallDuration, err)
	}
}
