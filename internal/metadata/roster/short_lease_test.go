package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
)

var firstTenure = Tenure{JoinedAt: 3, Epoch: 1}

func isBypassIssued(g *ShortGrantor, now time.Duration, tenure Tenure) bool {
	isIssued, _ := g.IssueBypass(now, Bypass{Node: 1, Tenure: tenure, Through: 700})
	return isIssued
}

func TestH33GrantAndBypassExcludeEachOther(t *testing.T) {
	var g ShortGrantor
	g.Start(0)
	g.RecordTenure(0, 1, firstTenure)
	request := GateGrant{Duration: 80 * time.Millisecond}
	require.Zero(t, g.Grant(time.Second, 1, request).Floor)
	expiry := clock.GetGrantorExpiry(time.Second, request.Duration)
	g.Grant(time.Second, 1, GateGrant{Duration: time.Millisecond})
	require.False(t, isBypassIssued(&g, expiry-1, firstTenure))
	require.True(t, isBypassIssued(&g, expiry, firstTenure))
	require.Equal(t, object.Timestamp(700), g.Grant(expiry, 1, request).Floor)
}

func TestH34RestartedGrantorCoversItsPreviousProcess(t *testing.T) {
	var g ShortGrantor
	g.RecordTenure(time.Second, 1, firstTenure)
	request := GateGrant{Duration: time.Hour}
	require.Zero(t, g.Grant(time.Second, 1, request))
	require.False(t, isBypassIssued(&g, time.Second+timeouts.RosterLease, firstTenure))
	g.Start(900)
	require.Equal(t, GateGrant{Duration: timeouts.RosterLease, Floor: 900}, g.Grant(time.Second, 1, request))
}

func TestH35BypassNeedsAnnouncedTenure(t *testing.T) {
	var g ShortGrantor
	nextTenure := Tenure{JoinedAt: 3, Epoch: 8}
	require.False(t, isBypassIssued(&g, time.Hour, firstTenure))
	g.RecordTenure(time.Hour, 1, firstTenure)
	require.False(t, isBypassIssued(&g, 2*time.Hour, nextTenure))
	g.RecordTenure(2*time.Hour, 1, nextTenure)
	require.False(t, isBypassIssued(&g, 2*time.Hour+timeouts.RosterLease, nextTenure))
	require.True(t, isBypassIssued(&g, 3*time.Hour, nextTenure))
}

func TestH35QuorumOfBypassesSharesTenure(t *testing.T) {
	bypasses := []Bypass{{1, Tenure{3, 8}, 90}, {1, Tenure{2, 1}, 90}, {2, firstTenure, 90}}
	for through := range object.Timestamp(4) {
		bypasses = append(bypasses, Bypass{1, firstTenure, 10 + through})
	}
	require.Zero(t, getBypassedThrough(bypasses, 1, firstTenure))
	require.Equal(t, object.Timestamp(10), getBypassedThrough(append(bypasses, Bypass{1, firstTenure, 50}), 1, firstTenure))
}
