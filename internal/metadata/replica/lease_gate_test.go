package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/timeouts"
)

func TestPausedGateIsAvoidedUntilItIsHeardUnlessItFailsAgain(t *testing.T) {
	s := newScript(t, 4, 5)
	s.readLease.lease.isGated, s.readLease.lease.expiry = true, s.now+time.Hour
	s.tree.chooseParent()
	gate, holder := s.tree.parent, &s.readLease.gateHolder
	pauseGate := func() {
		s.tree.parent, s.readLease.lease.gateExpiry = gate, s.now
		holder.askedAt = s.now + 1
		s.advanceTime(timeouts.Heartbeat, gate.id)
		s.readLease.renewGateLease()
		require.NotSame(t, gate, s.tree.parent)
		s.readLease.lease.gateExpiry = s.now + time.Hour
		s.advanceTime(timeouts.Heartbeat, gate.id)
		s.readLease.renewGateLease()
		require.True(t, s.tree.isAvoided(gate), "while the gate is silent")
		s.advanceTime(time.Millisecond)
		s.readLease.renewGateLease()
	}
	pauseGate()
	require.False(t, s.tree.isAvoided(gate), "after its first pause")
	pauseGate()
	require.True(t, s.tree.isAvoided(gate), "after a pause in its probation")
}
