package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// A forwarded notice can commit an entry, so the writes behind it must be remembered.
func TestH21ForwardedStatusIsRemembered(t *testing.T) {
	s := newScript(t, 1, 3)
	disk := s.getPeer(2).disk
	require.True(t, s.detector.checkDisk(disk, 0))
	disk.Sequence = 6
	s.handleDescendants([]status{{Disk: disk}})
	require.False(t, s.detector.checkDisk(wal.Disk{ID: disk.ID, Sequence: 5, Incarnation: 3}, 5), "restart from write 5")
}

func TestDetectorExcusesOnlySilenceThatItsOwnStallExplains(t *testing.T) {
	s := newScript(t, 1, 3)
	s.detector.measureStarvation()
	s.advanceTime(time.Second, 2)
	s.detector.measureStarvation()
	require.True(t, s.detector.isLive(s.getPeer(2)), "after this process was paused")
	s.advanceTime(timeouts.Heartbeat, 2)
	s.detector.measureStarvation()
	require.False(t, s.detector.isLive(s.getPeer(2)), "after a heartbeat on time")
	require.True(t, s.detector.isLive(s.getPeer(3)))
}

func TestDetectorIgnoresEarlierProcessUntilItsSuccessorIsSilent(t *testing.T) {
	s := newScript(t, 1, 3)
	p := s.getPeer(2)
	earlier := &packet{status: status{Disk: p.disk}, BootSequence: p.disk.Sequence}
	successor := *earlier
	successor.Disk.Incarnation = 3
	require.True(t, s.detector.acceptSender(p, &successor))
	p.echoedAt = s.now
	require.False(t, s.detector.acceptSender(p, earlier))
	s.advanceTime(timeouts.Suspicion, 2)
	require.True(t, s.detector.acceptSender(p, earlier))
}
