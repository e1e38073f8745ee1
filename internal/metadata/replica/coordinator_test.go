package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
)

func TestCoordinatorSendsAgainInNewTermAndAnswersOnceStable(t *testing.T) {
	s := newScript(t, 4, 4)
	s.openPartition()
	s.joinRoster()
	s.receiveGrants(1, 2, 3, 5, 6)
	s.publishIfStale()
	require.True(t, s.coordinator.setRoute(route{0, 1, 2}, streamLeaders{terms: [streamCount]uint64{2, 2, 2}}))
	var outcomes []object.Outcome
	put := newPut("a")
	s.Submit(put, func(outcome object.Outcome, err error) {
		require.NoError(t, err)
		outcomes = append(outcomes, outcome)
	})
	require.Len(t, s.process.sent, 1)

	s.coordinator.setRoute(route{1, 5, 2}, streamLeaders{terms: [streamCount]uint64{2, 2, 2}})
	s.coordinator.reviewSubmissions()
	require.Len(t, s.process.sent, 1, "the first leader is still in its term")
	s.coordinator.setRoute(route{0, 2, 3}, streamLeaders{terms: [streamCount]uint64{3, 2, 2}})
	s.coordinator.reviewSubmissions()
	require.Equal(t, []outgoingMessage{{destination{2, ClassLog}, s.process.sent[0].message}}, s.process.sent[1:])

	expected := object.Outcome{Version: object.NewTimestamp(time.Second)}
	s.coordinator.completeSubmissions([]executor.Completion{{Version: expected.Version, ID: put.ID, Outcome: expected}})
	require.Empty(t, outcomes)
	s.stable.Advance(expected.Version)
	require.Equal(t, []object.Outcome{expected}, outcomes)
}

func TestHeldTransactionsPassOnlyThroughARoot(t *testing.T) {
	const leader, relay = 1, 2
	s := newScript(t, 4, 9)
	s.coordinator.setRoute(route{leader: leader, term: 1}, streamLeaders{terms: [streamCount]uint64{}})
	s.getPeer(relay).status.Parent = leader
	expected := [][]byte{stream.AppendSubmissionChecksum([]byte("transaction"))}
	releaseTo := func(parent *peer) (toParent packet) {
		s.tree.parent, s.deferred = parent, nil
		require.True(t, s.coordinator.forwarder.holdTransaction(expected[0]))
		s.releaseHeldTransactions(&toParent)
		for _, action := range s.deferred {
			action()
		}
		return toParent
	}
	require.Equal(t, expected, releaseTo(s.getPeer(leader)).Transactions)
	require.Empty(t, s.process.sent)
	require.Empty(t, releaseTo(s.getPeer(relay)).Transactions)
	forwarded := outgoingMessage{destination{leader, ClassLog}, &message{Forward: &forward{Transactions: expected}}}
	require.Equal(t, []outgoingMessage{forwarded}, s.process.sent)
}
