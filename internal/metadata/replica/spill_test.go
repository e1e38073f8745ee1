package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// spillLog commits the feeds, and moves all of them to the spill log.
func (s *script) spillLog() {
	s.config.LogRetention = 0
	s.commitFeeds()
	s.consensus.spiller.spillOldEntries(s.detector.self.disk)
	s.runTasks()
	require.Zero(s, s.log.getResidentSize())
}

func TestDamagedSpillLogDoesNotDiscardTheWriteAheadLog(t *testing.T) {
	s := newScript(t, 4, 4)
	s.appendRound(time.Second, newPut("key"))
	s.spillLog()
	directory := getSpillDirectory(&s.config)
	names, err := s.config.FS.List(directory)
	require.NoError(t, err)
	file, err := s.config.FS.OpenReadWrite(s.config.FS.PathJoin(directory, names[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 4096), 0)
	require.NoError(t, err)
	stub := s.log.feeds[0].GetLast().Raft
	require.True(t, stream.IsStub(stub))
	require.Nil(t, s.consensus.spiller.loadEntry(0, stub))
	s.runTasks()
	require.ErrorContains(t, s.err, "is damaged")
	require.NotErrorIs(t, s.err, object.ErrCorrupt)
}

func TestExecutorBehindTheLogInMemoryKeepsNoMarks(t *testing.T) {
	const batchLength = 1000
	s := newScript(t, 4, 4)
	h := s.openPartition()
	var puts []*object.Transaction
	for index := range batchLength {
		puts = append(puts, newPut(fmt.Sprint("key", index)))
	}
	// The script runs no executor, so the backlog fills.
	for round := range maxBacklog/batchLength + 5 {
		s.appendRound(time.Second+time.Duration(round)*time.Millisecond, puts...)
		s.commitFeeds()
		s.partitions.feedExecutors()
	}
	s.spillLog()
	marked := h.executor
	for range 3 {
		s.partitions.managePartitions(s.coordinator.awaitsOutcome)
		s.runTasks()
		s.advanceTime(maxReadyLag)
	}
	require.NotNil(t, h.executor)
	require.NotSame(t, marked, h.executor)
	timestamp := s.appendRound(2*time.Second, newPut("late"))
	s.partitions.receiveEntry(0, s.log.feeds[0].GetLast())
	require.False(t, h.isMarking)
	require.Equal(t, timestamp, h.attachedThrough, "the executor must apply the batch before it answers (H13)")
}
