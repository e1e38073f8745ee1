package admin

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
)

// LostDisk names a process whose blocks may be unavailable: it does not answer, has lost a disk, or
// started without blocks. Only holders count under-replicated blocks, so a block whose
// copies were all on such disks shows only in a check of the metadata's references.
type LostDisk struct {
	Node cluster.NodeID `json:"node"`
	// Incarnation is that of the process, XOR its storage epoch, so that each loss of a disk needs its own check.
	Incarnation uint64 `json:"incarnation"`
	IsAbsent    bool   `json:"absent,omitempty"`
}

// ReferenceCheck is what checks of the metadata's references have shown.
type ReferenceCheck struct {
	// Cleared lists the disks without which every referenced block had an intact copy.
	Cleared []LostDisk `json:"cleared,omitempty"`
	// MissingBlocks is the result of the node's last check.
	MissingBlocks int64 `json:"missing_blocks,omitempty"`
}

func (r *NodeReport) getLostDisk() (disk LostDisk, isLost bool) {
	if r.Status == nil {
		return LostDisk{Node: r.ID, Incarnation: r.Incarnation, IsAbsent: true}, true
	}
	return LostDisk{Node: r.ID, Incarnation: r.Status.Incarnation ^ r.Status.StorageEpoch}, r.Status.HasStartedEmpty
}

// ListLostDisks returns the lost disks that a check of the references has covered, and the others.
func (s *ClusterStatus) ListLostDisks() (cleared, unchecked []LostDisk) {
	isCleared := make(map[LostDisk]bool)
	for _, report := range s.Nodes {
		if report.Status != nil {
			for _, disk := range report.Status.References.Cleared {
				isCleared[disk] = true
			}
		}
	}
	for _, report := range s.Nodes {
		if disk, isLost := report.getLostDisk(); isLost && isCleared[disk] {
			cleared = append(cleared, disk)
		} else if isLost {
			unchecked = append(unchecked, disk)
		}
	}
	return cleared, unchecked
}

func (s *ClusterStatus) countMissingBlocks() (count int64) {
	for _, report := range s.Nodes {
		if report.Status != nil {
			count = max(count, report.Status.References.MissingBlocks)
		}
	}
	return count
}

// checkReferences returns an error unless every referenced block is known to have a holder that answers.
func (s *ClusterStatus) checkReferences() error {
	if count := s.countMissingBlocks(); count > 0 {
		return fmt.Errorf("%d blocks have no intact copy on a running node; start the nodes that hold them, "+
			"or restore or delete the objects that `tierstore fsck` names", count)
	}
	cleared, unchecked := s.ListLostDisks()
	var diskCounts [cluster.SiteCount]int
	for _, report := range s.Nodes {
		if disk, _ := report.getLostDisk(); slices.Contains(unchecked, disk) || slices.Contains(cleared, disk) {
			diskCounts[report.Site]++
		}
	}
	isAnyAbsent := slices.ContainsFunc(slices.Concat(cleared, unchecked), func(disk LostDisk) bool { return disk.IsAbsent })
	// Every acknowledged block was on a durable set of disks, so fewer empty ones cannot have had all its copies.
	// The cleared disks count too, because a check accepts a block with one copy.
	if len(unchecked) > 0 && (isAnyAbsent || cluster.IsDurable(diskCounts)) {
		return fmt.Errorf("no check has yet shown that every block has a copy outside %d absent or empty nodes", len(unchecked))
	}
	return nil
}

// NeedsReferenceCheck reports whether a check of the references is missing, and no node is expected back.
func (s *ClusterStatus) NeedsReferenceCheck() bool {
	return s.checkReferences() != nil && !slices.ContainsFunc(s.Nodes, func(r NodeReport) bool {
		if r.State == cluster.NodeOut {
			// A node with a stalled disk answers, but stays out.
			return r.Status != nil && !r.Status.IsDiskStalled
		}
		return r.Status == nil && !r.Draining || r.Status != nil && r.State != cluster.NodeUp
	})
}

// isOutdated reports whether a node answered about another cluster map than the reporter's,
// or from a process that this map does not list as up.
func (s *ClusterStatus) isOutdated(r *NodeReport) bool {
	return r.Status != nil &&
		(r.Status.MapVersion != s.MapVersion || r.Status.Incarnation != r.Incarnation || r.State != cluster.NodeUp)
}

// IsMapAssessed reports whether every node that is up has offered its blocks to their targets under the current map.
func (s *ClusterStatus) IsMapAssessed() bool {
	return !slices.ContainsFunc(s.Nodes, func(r NodeReport) bool {
		return r.State == cluster.NodeUp && (r.Status == nil || s.isOutdated(&r) || !r.Status.IsMapAssessed)
	})
}

// HasDeferredBlocks reports whether the nodes of site get the blocks that they lack only once more of them have returned.
func (s *ClusterStatus) HasDeferredBlocks(site int) bool {
	upCount, absentCount, hasDeferredBlocks := 0, 0, false
	for index := range s.Nodes {
		r := &s.Nodes[index]
		hasDeferredBlocks = hasDeferredBlocks || r.Status != nil && r.Status.DeferredBlocks > 0
		if r.Site == site && r.State == cluster.NodeUp {
			upCount++
		} else if r.Site == site {
			absentCount++
		}
	}
	return hasDeferredBlocks && upCount < absentCount
}

// assessEvidence adds a risk for each reason why the nodes' answers may not describe the present.
func (s *ClusterStatus) assessEvidence() {
	if !s.IsServing {
		return
	}
	s.addFinding(&s.Risks, "have just started, or do not have the current cluster map", func(r *NodeReport) bool {
		return s.isOutdated(r) && !r.Status.IsDiskStalled
	})
	s.addFinding(&s.Risks, "have a stalled disk", func(r *NodeReport) bool { return r.Status != nil && r.Status.IsDiskStalled })
	s.addFinding(&s.Risks, "answer but do not serve", func(r *NodeReport) bool { return r.Status != nil && !r.IsServing() })
	s.addFinding(&s.Risks, "take part in an unfinished change of voters", func(r *NodeReport) bool {
		return r.IsOutgoingVoter || r.Status != nil && r.Status.IsChangingVoters
	})
	if err := s.checkReferences(); err != nil {
		s.Risks = append(s.Risks, err.Error())
	}
}
