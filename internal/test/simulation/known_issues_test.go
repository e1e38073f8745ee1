package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestRolledBackSiteLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	s := scenario{newSimulator(1, getTrace()), t, 1}
	s.config.PartitionCount, s.config.ReplaceAfter = 1, time.Minute
	s.createCluster(3)
	s.waitUntilHealed()
	rolledBack, intact, lagging := s.getSiteNodes(0), s.getSiteNodes(1), s.getSiteNodes(2)
	s.crashNodes(lagging, untilRemoved)
	s.runFor(3 * time.Second)
	s.backUpDisks(rolledBack)
	write := s.commitWrite(rolledBack[0], 0)
	s.crashNodes(intact, time.Hour)
	s.restoreBackups(rolledBack, untilRemoved)
	s.removeOutage()
	// The checks against the lost history would end the run before any read.
	clear(s.agreement.commits)
	s.runFor(15 * time.Second)
	version := write.outcome.Version
	for _, n := range lagging {
		s.readKey(n.process, 0, executor.Latest, func(record *object.Record) { version = record.GetVersion() })
	}
	s.runFor(time.Second)
	s.requireNoFailure()
	expectedfailure.Run(t, "A site on an old copy of its disks", func(t require.TestingT) {
		require.Equal(t, write.outcome.Version, version)
	})
}

func TestValueDamagedInMemoryIsNotServed(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		n := s.getExecutorNode(0)
		s.commitWrite(n, 0)
		s.runFor(3 * time.Second)
		// readData returns the executor's own bytes, or nil after an error.
		readData := func() (data []byte) {
			s.readKey(n.process, 0, executor.Latest, func(record *object.Record) { data = record.Value[0].Data })
			s.runFor(time.Second)
			return data
		}
		cached := readData()
		expected := slices.Clone(cached)
		cached[0] ^= 1
		actual := slices.Clone(readData())
		cached[0] ^= 1
		expectedfailure.Run(s.t, "Damage in a node's memory", func(t require.TestingT) {
			require.True(t, actual == nil || slices.Equal(actual, expected), "a read returned the damaged value")
		})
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
