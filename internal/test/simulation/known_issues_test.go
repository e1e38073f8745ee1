package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// No node can tell a restored snapshot of a device from a power loss.
func TestSiteOnOldDeviceSnapshotsLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	s, write := rollBackSite(t, 0, nil)
	s.runFor(15 * time.Second)
	version := s.readVersion(s.getSiteNodes(2), write.outcome.Version)
	expectedfailure.Run(t, "A site on an old snapshot of its devices", func(t require.TestingT) {
		require.Equal(t, write.outcome.Version, version)
	})
}

// A restarted voter delays its vote until it has caught up. See journal/bug-stall-after-successive-site-losses.md.
func TestSiteLossDuringRestartOfOtherSiteStallsWritesBriefly(t *testing.T) {
	runScenario(t, 4, 3, useDefaultInterval, func(s scenario) {
		load := s.startWriteLoad(s.getSiteNodes(2), 10*time.Millisecond)
		s.runFor(time.Second)
		s.crashNodes(s.getSiteNodes(0), untilRemoved)
		s.runFor(3 * time.Second)
		s.removeOutage()
		start := s.now
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(6 * time.Second)
		// A stall beyond that of the known issue is an ordinary failure.
		s.requireStallAtMost(load, start, 4*time.Second)
		expectedfailure.Run(s.t, "Writes stall for seconds after successive site losses", func(t require.TestingT) {
			require.Less(t, load.getLongestStall(start, s.now), time.Second)
		})
	})
}
