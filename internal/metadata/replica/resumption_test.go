package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/timeouts"
)

func TestOnlyOwnPauseExplainsLapsedLease(t *testing.T) {
	for stall, expectedCount := range map[time.Duration]int{0: 0, time.Second: resumptionHeartbeatCount} {
		var s resumption
		now, activeCount := time.Minute, 0
		require.False(t, s.isActive(now), "before the first lease")
		s.recordHeartbeat(now, 0, leaseLive)
		require.True(t, s.isActive(now+time.Second), "during a pause")
		require.False(t, s.isActive(now+timeouts.Request), "in a hung replica")
		for range 3 * resumptionHeartbeatCount {
			now += timeouts.Heartbeat + stall
			if s.recordHeartbeat(now, stall, leaseLost); s.isActive(now) {
				activeCount++
			}
		}
		require.Equal(t, expectedCount, activeCount, "heartbeats that are %v late", stall)
	}
}

func TestSecondPauseDoesNotEndResumption(t *testing.T) {
	var s resumption
	now := time.Minute
	s.recordHeartbeat(now, 0, leaseLive)
	for _, stall := range []time.Duration{time.Second, 0, 2 * time.Second, 0, 0, 0} {
		now += timeouts.Heartbeat + stall
		require.True(t, s.isActive(now), "before the heartbeat at %v", now)
		s.recordHeartbeat(now, stall, leaseLost)
	}
	require.True(t, s.isActive(now))
}

func TestPauseDuringAHeartbeatExplainsLapsedLease(t *testing.T) {
	s := newScript(t, 1, 3)
	s.readLease.trackMembership()
	s.readLease.lease.joinedThrough, s.readLease.lease.expiry = 1, s.now+timeouts.RosterLease
	s.process.now += time.Second
	s.runHeartbeat()
	require.False(t, s.IsServing())
	require.True(t, s.ExpectsLease(), "after the interrupted heartbeat")
	s.advanceTime(time.Second)
	s.runHeartbeat()
	require.True(t, s.ExpectsLease(), "after the next heartbeat")
}

// startWithLease runs a heartbeat at which the roster lease has remaining left, which may be negative.
func startWithLease(t *testing.T, remaining time.Duration) *script {
	s := newScript(t, 1, 3)
	s.readLease.trackMembership()
	s.readLease.lease.joinedThrough, s.readLease.lease.expiry = 1, s.now+remaining
	s.runHeartbeat()
	return s
}

func TestEarlyHeartbeatAfterPauseDoesNotIsolate(t *testing.T) {
	s := startWithLease(t, timeouts.RosterLease)
	for _, interval := range []time.Duration{700 * time.Millisecond, 30 * time.Millisecond, timeouts.Heartbeat, timeouts.Heartbeat} {
		s.advanceTime(interval, s.state.Voters...)
		s.runHeartbeat()
		require.True(t, s.ExpectsLease(), "after an interval of %v", interval)
	}
	s.advanceTime(30*time.Millisecond, s.state.Voters...)
	s.runHeartbeat()
	require.True(t, s.IsIsolated(), "once the peers have had time to answer")
}

func TestPauseDuringBriefLapseExplainsLostLease(t *testing.T) {
	s := startWithLease(t, -timeouts.LeaseLapse/2)
	s.advanceTime(time.Second)
	require.True(t, s.IsCutOff())
	require.True(t, s.ExpectsLease(), "before the late heartbeat")
	s.runHeartbeat()
	require.True(t, s.ExpectsLease(), "after the late heartbeat")
}
