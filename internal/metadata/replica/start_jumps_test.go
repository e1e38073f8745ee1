package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func TestGainAtStartIsJumpUnlessMemberHasKeptRunning(t *testing.T) {
	const lastBatch, peerLogTime = time.Hour, time.Hour + time.Minute
	const peerID cluster.NodeID = 7
	jump := object.TimeJumps{{Start: object.NewTimestamp(lastBatch), End: object.NewTimestamp(peerLogTime)}}
	var peerMapVersion uint64
	receivePacket := func(s *script, highest time.Duration) {
		p := s.getPeer(peerID)
		s.handlePacket(p, &packet{
			status: status{Disk: p.disk}, BootSequence: p.disk.Sequence, ToIncarnation: s.detector.self.disk.Incarnation,
			MapVersion: peerMapVersion, LogTime: peerLogTime, Highest: object.NewTimestamp(highest),
		})
	}
	evictPeer := func(s *script) {
		s.state.Roster = slices.DeleteFunc(s.state.Roster, func(member cluster.Member) bool { return member.Node == peerID })
	}
	for name, testCase := range map[string]struct {
		run      func(*script)
		expected object.TimeJumps
	}{
		"running member": {func(s *script) { receivePacket(s, lastBatch) }, nil},
		"member in a map that arrives later": {func(s *script) {
			evictPeer(s)
			s.ObserveLogTime(object.NewTimestamp(peerLogTime - time.Second))
			peerMapVersion++
			receivePacket(s, lastBatch)
			s.state.Roster = append(s.state.Roster, cluster.Member{Node: peerID, Incarnation: 1, JoinedAt: peerMapVersion})
			receivePacket(s, lastBatch)
		}, nil},
		"evicted process": {func(s *script) {
			evictPeer(s)
			receivePacket(s, time.Second)
		}, jump},
		"evicted process that joins again": {func(s *script) {
			evictPeer(s)
			receivePacket(s, time.Second)
			s.state.Roster = append(s.state.Roster, cluster.Member{Node: peerID, Incarnation: 1, JoinedAt: s.state.Version + 1})
			receivePacket(s, lastBatch)
		}, jump},
		"restarted member": {func(s *script) {
			s.state.GetMember(peerID).Incarnation++
			receivePacket(s, lastBatch)
		}, jump},
		"log that has continued": {func(s *script) {
			evictPeer(s)
			receivePacket(s, peerLogTime)
		}, nil},
		"batch that arrives later": {func(s *script) {
			evictPeer(s)
			receivePacket(s, lastBatch)
			s.appendRound(lastBatch + 10*time.Second)
		}, nil},
		"batch after the gain": {func(s *script) {
			evictPeer(s)
			receivePacket(s, lastBatch)
			s.appendRound(peerLogTime)
		}, jump},
		"node without a replica": {func(s *script) { s.ObserveLogTime(object.NewTimestamp(peerLogTime)) }, jump},
	} {
		s := newScript(t, 1, 3)
		peerMapVersion = s.state.Version
		s.appendRound(lastBatch)
		testCase.run(s)
		require.Equal(t, testCase.expected, s.TakeStartJumps(), name)
		s.ObserveLogTime(object.NewTimestamp(2 * peerLogTime))
		require.Empty(t, s.TakeStartJumps(), name)
	}
}
