package control

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
)

func newGatedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.planner.UsesGates = true
	f.advanceTime(2 * time.Second)
	return f
}

func TestSilentLinkBetweenGatedMembersEvictsOnlyIfItLasts(t *testing.T) {
	const gated, otherGated, voter = 4, 8, 5
	for _, testCase := range []struct {
		name          string
		unheard       cluster.NodeID
		silence       time.Duration
		expectedCount int
	}{
		{"brief, between gated members", otherGated, timeouts.Eviction + gatedLinkGrace - 1, 12},
		{"lasting, between gated members", otherGated, timeouts.Eviction + gatedLinkGrace, 11},
		{"brief, with a voter", voter, timeouts.Eviction, 11},
	} {
		f := newGatedFixture(t)
		f.observations[gated].Health.Silences = []Silence{{testCase.unheard, testCase.silence}}
		f.advanceTime(timeouts.Heartbeat)
		f.requireEqual(testCase.name+": member count", len(getActiveNodes(f.state)), testCase.expectedCount)
	}
}

func TestGatedNodeJoinsBesideBriefSilenceOfAnother(t *testing.T) {
	const joiner, otherGated = 4, 8
	f := newGatedFixture(t)
	f.observations[joiner].Incarnation++
	f.observations[joiner].Health.Silences = []Silence{{otherGated, timeouts.Suspicion}}
	f.advanceTime(2 * time.Second)
	f.requireEqual("IsActive", f.state.IsActive(joiner), true)
}
