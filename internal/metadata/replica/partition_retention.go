package replica

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/control"
)

// getFullness returns the fullness of this node's disk, to which checkpoints have yet to copy the log.
func (s *partitionSet) getFullness() diskio.Fullness {
	if s.config.GetDiskSpace == nil {
		return diskio.NotFull
	}
	return s.config.GetDiskSpace().GetFullness(s.getUnflushedSize())
}

// getUnflushedSize returns the bytes of log that a local executor has not made durable.
func (s *partitionSet) getUnflushedSize() (size int64) {
	for _, h := range s.hosted {
		if h.executor != nil {
			size = max(size, s.log.getLogSizeAfter(h.executor.GetProgress().Durable))
		}
	}
	return size
}

// getProtected returns the timestamp through which live executors of partition
// hold its state durably on a set that satisfies I1, and the lowest timestamp
// after which one of its executors still needs the log.
func (s *partitionSet) getProtected(partition cluster.Partition) (protected, needed object.Timestamp) {
	type replica struct {
		site    int
		durable object.Timestamp
	}
	var replicas []replica
	needed = s.log.highest
	for _, id := range s.state.GetExecutors(partition) {
		var health *control.ExecutorHealth
		p := s.detector.getPeer(id)
		if p.report != nil {
			health = p.report.Health.GetExecutor(partition)
		}
		if health != nil && s.detector.isLive(p) && p.mapVersion == s.state.Version {
			replicas = append(replicas, replica{s.getSite(id), health.Durable})
		}
		switch {
		case s.state.GetNode(id).State == cluster.NodeOut: // H7
		case health != nil && health.HasFailed && s.log.getLogSize() >= s.config.LogRetention:
		case health == nil:
			needed = 0
		default:
			needed = min(needed, health.Needed)
		}
	}
	slices.SortFunc(replicas, func(a, b replica) int { return int(int64(b.durable - a.durable)) })
	var counts [cluster.SiteCount]int
	for _, candidate := range replicas {
		counts[candidate.site]++
		if cluster.IsDurable(counts) {
			return candidate.durable, needed
		}
	}
	return 0, needed
}

// hasLogRoom reports whether the log could be factor times as long as it is. Nodes of the previous release
// keep all of it in memory. The log leaves the disk as many bytes as it takes, because copies need them.
func (s *partitionSet) hasLogRoom(factor int) bool {
	if s.state.GetClusterVersion() < protocol.V5 || factor*s.log.getLogLength() > s.config.MaxLogLength {
		return false
	}
	for _, id := range s.state.Voters {
		if p := s.detector.getPeer(id); s.detector.isLive(p) && p.report.Health.Fullness != diskio.NotFull {
			return false
		}
	}
	if s.config.GetDiskSpace == nil {
		return true
	}
	space := s.config.GetDiskSpace()
	return space == diskio.Space{} || int64(factor)*s.log.getLogSize() < space.FreeBytes-space.ReserveBytes
}

// isLogFull reports whether this process must refuse writes.
func (s *partitionSet) isLogFull() bool {
	limit := s.config.GetLogLimit()
	return s.log.getLogSize() > limit && (s.log.getResidentSize() > limit || !s.hasLogRoom(1))
}

// getTruncationPoint returns the timestamp through which executors protect the log. It leaves
// entries for lagging executors, which would otherwise need a copy, while the log has room to spare.
func (s *partitionSet) getTruncationPoint() object.Timestamp {
	const retentionRoomFactor = 2
	through := s.reads.stable.Get()
	isRetained := s.log.getLogSize() < s.config.LogRetention || s.hasLogRoom(retentionRoomFactor)
	for partition := range s.state.IteratePartitions() {
		protected, needed := s.getProtected(partition)
		// Until a split is complete, the current partitions protect the state.
		if partition.Count == len(s.state.Partitions) {
			through = min(through, protected)
		}
		if isRetained {
			through = min(through, needed)
		}
	}
	return through
}
