package control

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
)

func TestStallCountsAsStarvationUnlessNodeHearsNoQuorum(t *testing.T) {
	const stalled, otherMember = 4, 8
	for name, testCase := range map[string]struct {
		unheard   []cluster.NodeID
		isStarved bool
	}{
		"another member is paused too": {[]cluster.NodeID{otherMember}, true},
		"it hears no quorum":           {[]cluster.NodeID{1, 2, 3, 5, 6}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.state.ClusterVersion = protocol.V6
			health := f.observations[stalled].Health
			health.Stall = timeouts.Suspicion
			for _, id := range testCase.unheard {
				health.Silences = append(health.Silences, Silence{id, time.Second})
			}
			f.advanceTime(timeouts.Heartbeat)
			f.requireEqual("isStarved", f.planner.isStarved(f.state, stalled), testCase.isStarved)
		})
	}
}
