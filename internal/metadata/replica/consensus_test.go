package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
)

func TestClusterIsBootstrappedOnceAllVotersAnswerAndTheLogIsDurable(t *testing.T) {
	s := newScript(t, 1, 3)
	s.state.Version = 0
	for _, p := range s.detector.peers {
		p.mapVersion = 0
	}
	s.consensus.bootstrapCluster()
	s.consensus.startWrite()
	require.Empty(t, s.tasks, "without a permission")

	s.consensus.bootstrap.permittedUntil = s.now + time.Minute
	s.advanceTime(time.Second, 9)
	s.consensus.bootstrapCluster()
	s.consensus.startWrite()
	require.Empty(t, s.tasks, "while a voter is silent")

	s.advanceTime(time.Millisecond)
	s.consensus.bootstrapCluster()
	s.consensus.startWrite()
	require.Nil(t, s.consensus.committedState, "before the write")
	s.runTasks()
	state, err := control.DecodeState(s.consensus.committedState)
	require.NoError(t, err)
	require.Len(t, state.VoterIDs, stream.VoterCount)

	s.consensus.processGroup(0)
	output := s.consensus.takeOutput()
	require.Len(t, output.messages, stream.VoterCount-1)
	require.Equal(t, raftpb.MsgPreVote, output.messages[0].Raft.GetType())
	require.Empty(t, s.process.sent)
}

func TestRouteLeadsToNearestStreamThatIsOpen(t *testing.T) {
	s := newScript(t, 4, 4)
	for index, id := range []cluster.NodeID{1, 5, 9} {
		s.getPeer(id).report.Groups[index] = groupReport{IsLeader: true, Term: 2}
	}
	s.getPeer(5).roundTrip, s.getPeer(9).roundTrip = 40*time.Millisecond, 20*time.Millisecond
	for _, step := range []struct {
		name     string
		apply    func()
		expected route
	}{
		{"all streams are open", func() {}, route{0, 1, 2}},
		{"the site's is closed ahead", func() { s.log.closedAhead[0] = object.NewTimestamp(time.Minute) }, route{2, 9, 2}},
		{"the next leader is silent", func() { s.advanceTime(time.Second, 9) }, route{1, 5, 2}},
	} {
		step.apply()
		actual, _ := s.consensus.findRoute()
		require.Equal(t, step.expected, actual, step.name)
	}
}
