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
