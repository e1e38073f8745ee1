package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/metadata/control"
)

func TestCopyRestartsWhenItsSourceDropsThePartition(t *testing.T) {
	s := newScript(t, 1, 3)
	h := &partitionReplica{partition: s.state.GetPartition(0), copyAfter: 1}
	near, far := s.getPeer(2), s.getPeer(4)
	near.report.Health.Executors = []control.ExecutorHealth{{PartitionCount: 1, Durable: h.copyAfter}}
	far.report.Health.Executors = near.report.Health.Executors
	s.partitions.manageTransfer(h)
	require.Equal(t, near.id, h.transfer.node)
	near.report.Health.Executors = nil
	s.partitions.manageTransfer(h)
	require.Equal(t, far.id, h.transfer.node)
}
