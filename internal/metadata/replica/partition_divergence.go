package replica

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// checkDivergence compares the hashes of h's executor with its peers' (I2). The
// error matches object.ErrCorrupt, and means that most executors of the partition
// share a hash that this one contradicts. Without such a majority nothing says
// which state is right, so the disagreement is only logged.
func (s *partitionSet) checkDivergence(h *partitionReplica) error {
	samples := h.executor.GetProgress().Hashes
	peers := s.detector.findNearest(func(p *peer) bool {
		health := p.report.Health.GetExecutor(h.partition)
		return p != s.detector.self && health != nil && health.Durable|health.HashedThrough != 0
	})
	var contradicted []executor.HashSample
	for _, p := range peers {
		health := p.report.Health.GetExecutor(h.partition)
		other := executor.HashSample{Timestamp: health.HashedThrough, Hash: health.Hash}
		if !slices.ContainsFunc(samples, func(s executor.HashSample) bool { return s.Timestamp == other.Timestamp && s.Hash != other.Hash }) {
			continue
		}
		contradicted = append(contradicted, other)
		count := len(slices.DeleteFunc(slices.Clone(contradicted), func(s executor.HashSample) bool { return s != other }))
		// The lease shows that this process is not partitioned with a diverged minority.
		if 2*count > len(peers)+1 && s.reads.IsServing() {
			return fmt.Errorf("state has diverged: %d of %d executors have hash %x at timestamp %d and this one has another; rebuilding it: %w",
				count, len(peers)+1, other.Hash, other.Timestamp, object.ErrCorrupt)
		}
		if other.Timestamp > h.divergedAt {
			h.divergedAt = other.Timestamp
			s.config.Logger.Error("replicas have diverged", "partition", h.partition, "peer", p.id, "timestamp", other.Timestamp)
		}
	}
	return nil
}
