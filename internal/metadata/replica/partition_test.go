package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

func TestExecutorRunsOnlyCommittedBatchesAndOneRunAtATime(t *testing.T) {
	s := newScript(t, 4, 4)
	hosted := s.openPartition()
	first := s.appendRound(time.Second, newPut("a"))
	s.partitions.feedExecutors()
	require.Empty(t, s.runs)
	s.commitFeeds()
	s.partitions.feedExecutors()
	require.Equal(t, []executorRun{{hosted, hosted.executor}}, s.runs)
	output, err := hosted.executor.Run()
	require.Equal(t, first, hosted.executor.GetApplied())

	s.appendRound(2*time.Second, newPut("b"))
	s.commitFeeds()
	s.partitions.feedExecutors()
	require.Len(t, s.runs, 1)
	require.True(t, s.partitions.endRun(s.runs[0], output.HasMore, err), "input arrived during the run")
}

func TestExecutorThatTheLogHasPassedIsCopiedFromItsSite(t *testing.T) {
	s := newScript(t, 4, 4)
	hosted := s.openPartition()
	base := object.NewTimestamp(time.Second)
	for id, durable := range map[cluster.NodeID]object.Timestamp{2: base - 1, 3: base, 5: base} {
		s.getPeer(id).report.Health.Executors = []control.ExecutorHealth{{PartitionCount: 1, Durable: durable}}
	}
	s.effects = effects{}
	s.log.resetFeed(0, wal.Position{Index: 9, Term: 1}, stream.Header{Timestamp: base})
	s.partitions.detachStaleExecutors()
	require.Nil(t, hosted.executor)
	require.True(t, s.isServingStale)
	s.partitions.managePartitions(s.coordinator.awaitsOutcome)
	require.Len(t, s.messages, 1)
	require.Equal(t, destination{3, ClassBulk}, s.messages[0].destination)
}

func newLargePut(key string) *object.Transaction {
	transaction := newPut(key)
	transaction.Mutations = slices.Repeat(transaction.Mutations, 5000)
	return transaction
}

func TestH13LargeEntryIsMarkedWithoutTheLockAndBeforeItsReceipt(t *testing.T) {
	s := newScript(t, 4, 4)
	e := s.openPartition().executor
	first := s.appendRound(time.Second, newPut("first"))
	second := s.appendRound(2*time.Second, newLargePut("large"))
	last := s.appendRound(3*time.Second, newPut("last"))
	s.commitFeeds()
	_, err := e.Peek("large")
	require.NoError(t, err)

	s.processEvent()
	require.True(t, e.IsSettled("large", nil), "the entry was marked under the lock")
	for len(s.tasks) > 0 && e.IsSettled("large", nil) {
		require.Equal(t, first, s.reported.Get())
		require.Equal(t, second.Add(-time.Microsecond), e.GetEnqueued())
		s.runNextTask()
		s.processEvent()
	}
	require.False(t, e.IsSettled("large", nil))
	require.Equal(t, last, s.reported.Get())
	require.Equal(t, last, e.GetEnqueued())
}

func TestH32LargeEntryThatCannotBeAppliedStopsTheExecutor(t *testing.T) {
	s := newScript(t, 4, 4)
	hosted := s.openPartition()
	invalid := newLargePut("large")
	invalid.Hints = []object.Hint{{Key: "large", Offset: -1}}
	s.appendRound(time.Second, invalid)
	s.processEvent()
	s.runTasks()
	require.Nil(t, hosted.executor)
	require.ErrorContains(t, hosted.failure, "hint 0 has offset -1")
}

func TestH32ExecutorStopsAtUnknownClusterVersionOfAnotherStream(t *testing.T) {
	s := newScript(t, 4, 4)
	hosted := s.openPartition()
	e := hosted.executor
	timestamp := s.appendRound(time.Second, newPut("a"))
	s.log.feeds[2].GetLast().ClusterVersion = protocol.Newest + 1
	s.commitFeeds()
	s.partitions.feedExecutors()
	require.Less(t, e.GetEnqueued(), timestamp)
	require.Nil(t, hosted.executor)
}
