package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// The delayed pages stand for a partition that takes long to copy.
func TestWritesContinueDuringALongCopyAfterLossOfSiteAndNode(t *testing.T) {
	t.Parallel()
	s := scenario{newSimulator(1, getTrace()), t, 1}
	s.config.PartitionCount, s.config.LogRetention = 1, 64<<10
	s.createCluster(3)
	s.waitUntilHealed()
	lost := append(slices.Clone(s.getSiteNodes(2)), s.getExecutorNode(0))
	survivors := s.getOtherNodes(lost)
	load := s.startWriteLoad(survivors, 10*time.Millisecond)
	s.runFor(5 * time.Second)
	s.crashNodes(lost, untilRemoved)
	s.stallTrafficClasses(survivors, survivors, 15*time.Second, replica.ClassBulk)
	countCommits := func(duration time.Duration) (commitCount int) {
		first := len(load.transactions)
		s.runFor(duration)
		for _, submitted := range load.transactions[first:] {
			if submitted.outcome != nil {
				commitCount++
			}
		}
		return commitCount
	}
	require.Positive(t, countCommits(12*time.Second))
	commitCount := countCommits(2 * time.Second)
	require.Positive(t, countCommits(15*time.Second), "commits after the copy")
	s.requireNoFailure()
	require.Positive(t, commitCount, "commits during the copy")
}
