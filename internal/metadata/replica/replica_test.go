package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// eventQueue runs the messages and the spawned work of some replicas in order.
type eventQueue struct {
	now      time.Duration
	replicas map[cluster.NodeID]*Replica
	events   []func()
}

// queuedProcess is the Environment of one replica, and a Stores without any store.
type queuedProcess struct {
	*eventQueue
	Stores
	id cluster.NodeID
}

func (p queuedProcess) Now() time.Duration   { return p.now }
func (p queuedProcess) Spawn(work func())    { p.events = append(p.events, work) }
func (p queuedProcess) GetWallTime() int64   { return 0 }
func (p queuedProcess) Wake()                {}
func (p queuedProcess) List() ([]int, error) { return nil, nil }

func (p queuedProcess) Send(to cluster.NodeID, _ TrafficClass, m codec.Message) {
	if receiver, payload := p.replicas[to], codec.Append(nil, m); receiver != nil {
		p.Spawn(func() { receiver.Receive(p.id, payload) })
	}
}

// In the map of each process the other one has its vote, so each is the other's only possible parent.
func TestProcessesThatChooseEachOtherSendNoPacketStorm(t *testing.T) {
	const maxEventCount = 100
	var nodes []cluster.Node
	for index := range 4 * cluster.SiteCount {
		nodes = append(nodes, cluster.Node{ID: cluster.NodeID(index + 1), Name: fmt.Sprint("node", index+1), Site: index / 4, Metadata: true})
	}
	queue, pair := &eventQueue{now: time.Hour, replicas: make(map[cluster.NodeID]*Replica)}, []cluster.NodeID{3, 4}
	for index, id := range pair {
		process := queuedProcess{eventQueue: queue, id: id}
		r, err := New(Config{
			Self: id, Nodes: nodes, PartitionCount: 1, Environment: process, Stores: process, FS: vfs.NewMem(), LogDirectory: "/log",
			Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(uint64(id), 0)), LogRetention: 1 << 20, SegmentSize: 1 << 20,
		})
		require.NoError(t, err)
		t.Cleanup(r.Close)
		other := pair[1-index]
		r.state.Version, r.state.Voters[2], r.state.Roster = 1, other, []cluster.Member{{Node: other, JoinedAt: 1}}
		queue.replicas[id] = r
	}
	var moveCounts []int
	for range 10 {
		queue.now += timeouts.Heartbeat
		for _, id := range pair {
			queue.replicas[id].Tick()
		}
		for count := 0; len(queue.events) > 0; count++ {
			require.Less(t, count, maxEventCount, "events after the heartbeat at %v", queue.now)
			event := queue.events[0]
			queue.events, queue.now = queue.events[1:], queue.now+time.Microsecond
			event()
		}
		moveCounts = append(moveCounts, queue.replicas[3].tree.moveCount)
	}
	require.Greater(t, slices.Max(moveCounts), 1, "moves between heartbeats; without them the test checks nothing")
}
