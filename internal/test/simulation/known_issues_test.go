package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// No node can tell a restored snapshot of a device from a power loss. See journal/bug-36-rolled-back-site.md.
func TestSiteOnOldDeviceSnapshotsLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	s, write := rollBackSite(t, 1, nil)
	s.runFor(15 * time.Second)
	version := s.readVersion(s.getSiteNodes(2), write.outcome.Version)
	expectedfailure.Run(t, "A site on an old snapshot of its devices", func(t require.TestingT) {
		require.Equal(t, write.outcome.Version, version)
	})
}

func TestPausedGatedMemberDelaysIdleWriteByOneShortLease(t *testing.T) {
	runScenario(t, 1, 5, useGates, func(s scenario) {
		writer := s.getExecutorNode(0)
		s.runFor(3 * time.Second)
		baseline := s.commitWrite(writer, s.chooseLocalKey(writer)).operation
		s.runFor(3 * time.Second)
		s.pauseNodes(s.getGatedNodes(1)[:1], time.Second)
		write := s.commitWrite(writer, s.chooseLocalKey(writer))
		expectedfailure.Run(s.t, "A paused non-voter on an idle cluster", func(t require.TestingT) {
			require.Less(t, write.operation.Return-write.operation.Call, baseline.Return-baseline.Call+60*time.Millisecond)
		})
	})
}
