package router

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// newLargeState returns a state with nodesPerSite nodes in each site, of which the first five hold metadata.
func newLargeState(t *testing.T, nodesPerSite int) *control.State {
	var nodes []cluster.Node
	for index := range cluster.SiteCount * nodesPerSite {
		nodes = append(nodes, cluster.Node{ID: cluster.NodeID(index + 1), Name: fmt.Sprint("n", index), Site: index / nodesPerSite, Metadata: index%nodesPerSite < 5})
	}
	state, err := control.NewInitialState(nodes, 3)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func TestMapUpdatesReproduceEveryVersion(t *testing.T) {
	random, state := rand.New(rand.NewPCG(1, 1)), newLargeState(t, 100)
	var updates mapUpdates
	known, deltaCount, wholeCount := []*cluster.Map{&state.Map, &state.Map, &state.Map}, 0, 0
	for version := range 200 {
		next := *state
		next.Version, next.Nodes = state.Version+1, slices.Clone(state.Nodes)
		switch index := 205 + random.IntN(50); random.IntN(10) {
		case 0:
			next.Nodes = slices.Delete(next.Nodes, index, index+1)
		case 1:
			next.Nodes = append(next.Nodes, cluster.Node{ID: cluster.NodeID(1000 + version)})
		default:
			next.Nodes[index].Incarnation++
		}
		state = &next
		// The last receiver falls further behind than the sender remembers.
		for receiver, period := range []int{1, 3, 2 * maxBaseCount} {
			if version%period != 0 {
				continue
			}
			update := updates.getUpdate(state, known[receiver].Version)
			actual, err := applyMapUpdate(known[receiver], update)
			if err != nil || !reflect.DeepEqual(actual.Nodes, state.Nodes) || actual.Version != state.Version {
				t.Fatalf("update from version %d to %d: error %v, or the maps differ", known[receiver].Version, state.Version, err)
			}
			known[receiver] = actual
			if !update.isDelta {
				wholeCount++
			} else {
				deltaCount++
				if len(update.state) > len(state.Encode())/2 {
					t.Fatalf("delta to version %d has %d bytes, and the whole state %d", state.Version,
						len(update.state), len(state.Encode()))
				}
			}
		}
	}
	if deltaCount < 150 || wholeCount < 10 || len(updates.sent) > maxBaseCount+1 {
		t.Errorf("%d deltas, %d whole states and %d bases, expected at least 150, at least 10 and at most %d", deltaCount, wholeCount, len(updates.sent), maxBaseCount+1)
	}
}

func TestProbesAlternateSitesAndReachEveryMetadataNode(t *testing.T) {
	m := &newLargeState(t, 10).Map
	var order probeOrder
	var actual []cluster.NodeID
	for range 17 {
		actual = append(actual, order.selectNext(m, func(excluded []cluster.NodeID) cluster.NodeID {
			for _, node := range m.Nodes {
				if node.Metadata && !slices.Contains(excluded, node.ID) {
					return node.ID
				}
			}
			return 0
		}))
	}
	if expected := []cluster.NodeID{1, 11, 21, 2, 12, 22, 3, 13, 23, 4, 14, 24, 5, 15, 25, 1, 11}; !slices.Equal(actual, expected) {
		t.Errorf("probed nodes = %v, expected %v", actual, expected)
	}
}

func TestRouterAdoptsMapOfNewBootstrap(t *testing.T) {
	r, _ := startRouter(t, transport.MethodMetadataLookup, func(*transport.Request) {})
	bootstrapped, previous := r.GetMap(), *r.GetMap()
	previous.Version += 100
	previous.BootstrapLogTime++
	r.clusterMap.Store(&previous)
	waitUntil(t, "a replica of the new cluster answers", func() bool { return r.sendHeartbeat(t.Context()) == nil })
	require.Equal(t, bootstrapped.Version, r.GetMap().Version)
}

func TestUpdateOfAnotherBootstrapReplacesWholeMap(t *testing.T) {
	const previousVersion, senderID = 20, 10
	for _, version := range []uint64{previousVersion - 1, previousVersion, previousVersion + 1} {
		previous, bootstrapped := newLargeState(t, 10), newLargeState(t, 10)
		previous.Version, previous.GetNode(senderID).Incarnation = previousVersion, 1
		bootstrapped.Version, bootstrapped.BootstrapLogTime = version, time.Hour
		r := &Router{config: Config{Initial: &cluster.Map{}, Logger: slog.New(slog.DiscardHandler)}, incarnation: 1}
		r.clusterMap.Store(&previous.Map)
		var updates mapUpdates
		exchangeHeartbeat := func(isServing bool) error {
			known := r.GetMap()
			require.True(t, needsMapUpdate(&bootstrapped.Map, bootstrapped.GetNode(senderID), r.newHeartbeat(known)))
			update := updates.getUpdate(bootstrapped, min(known.Version, version))
			return r.acceptHeartbeat(known, codec.Append(nil, &heartbeatResponse{IsServing: isServing, State: update.state, IsDelta: update.isDelta}))
		}
		require.Error(t, exchangeHeartbeat(false))
		require.Same(t, &previous.Map, r.GetMap(), "after a response of a replica that does not serve")
		require.Equal(t, version > previousVersion, exchangeHeartbeat(true) == nil, "only a whole map is accepted")
		require.NoError(t, exchangeHeartbeat(true))
		require.Equal(t, &bootstrapped.Map, r.GetMap())
		bootstrapped.GetNode(senderID).Incarnation = r.incarnation
		require.False(t, needsMapUpdate(&bootstrapped.Map, bootstrapped.GetNode(senderID), r.newHeartbeat(r.GetMap())))
	}
}

func TestRouterAdoptsNewBootstrapThatReachesItsVersionBeforeServing(t *testing.T) {
	const version, senderID = 5, 10
	previous, bootstrapped := newLargeState(t, 10), newLargeState(t, 10)
	previous.Version, previous.GetNode(senderID).Incarnation = version, 1
	bootstrapped.Version, bootstrapped.BootstrapLogTime = version-1, time.Hour
	r := &Router{config: Config{Initial: &cluster.Map{}, Logger: slog.New(slog.DiscardHandler)}, incarnation: 1}
	r.clusterMap.Store(&previous.Map)
	exchangeHeartbeat := func(isServing bool) error {
		known := r.GetMap()
		request, response := r.newHeartbeat(known), &heartbeatResponse{IsServing: isServing}
		if needsMapUpdate(&bootstrapped.Map, bootstrapped.GetNode(senderID), request) {
			update := new(mapUpdates).getUpdate(bootstrapped, min(request.MapVersion, bootstrapped.Version))
			response.State, response.IsDelta = update.state, update.isDelta
		}
		return r.acceptHeartbeat(known, codec.Append(nil, response))
	}
	require.Error(t, exchangeHeartbeat(false))
	bootstrapped.Version, bootstrapped.GetNode(senderID).Incarnation = version, r.incarnation
	require.NoError(t, exchangeHeartbeat(true))
	require.Equal(t, &bootstrapped.Map, r.GetMap())
	require.EqualValues(t, version, r.newHeartbeat(r.GetMap()).MapVersion)
}
