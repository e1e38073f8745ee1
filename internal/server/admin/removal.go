package admin

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
)

// SelectNodes returns the nodes whose names match one of patterns. Each pattern must match.
func (s *ClusterStatus) SelectNodes(patterns []string) ([]*NodeReport, error) {
	var selected []*NodeReport
	for _, pattern := range patterns {
		hasMatched := false
		for index := range s.Nodes {
			if isMatch, _ := path.Match(pattern, s.Nodes[index].Name); isMatch {
				hasMatched = true
				if !slices.Contains(selected, &s.Nodes[index]) {
					selected = append(selected, &s.Nodes[index])
				}
			}
		}
		if !hasMatched {
			return nil, fmt.Errorf("no node of the cluster matches %q: %w", pattern, object.ErrNotFound)
		}
	}
	return selected, nil
}

// CheckCanSpare returns an error if, without nodes, a site that loses a metadata
// node would have too few left to fill its votes.
func (s *ClusterStatus) CheckCanSpare(nodes []*NodeReport) error {
	var remainingCounts [cluster.SiteCount]int
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.Metadata && !node.Draining && node.Status != nil && !slices.Contains(nodes, node) {
			remainingCounts[node.Site]++
		}
	}
	for _, node := range nodes {
		if count := remainingCounts[node.Site]; node.Metadata && count < control.VotersPerSite {
			return fmt.Errorf("without node %s, site %d has %d running metadata nodes, expected at least %d; add one first, and wait until status lists it: %w",
				node.Name, node.Site, count, control.VotersPerSite, object.ErrInvalid)
		}
	}
	return nil
}

// CheckCanDrain is CheckCanSpare, except for the nodes of a site in which no node
// is up. Their drain takes no vote away, and starts the copies in the other sites.
func (s *ClusterStatus) CheckCanDrain(nodes []*NodeReport) error {
	return s.CheckCanSpare(slices.DeleteFunc(slices.Clone(nodes), func(node *NodeReport) bool {
		return !slices.ContainsFunc(s.Nodes, func(other NodeReport) bool { return other.Site == node.Site && other.State == cluster.NodeUp })
	}))
}

// CheckDrained returns an error that names what still depends on the node. The
// blocks of a node that does not answer are rebuilt from their other replicas.
func (r *NodeReport) CheckDrained() error {
	switch {
	case r.IsVoter:
		return fmt.Errorf("the node still votes, and runs %d partitions", r.PartitionCount)
	case r.IsOutgoingVoter:
		return errors.New("the Raft groups are still handing the node's vote to its successor")
	case r.PartitionCount > 0:
		return fmt.Errorf("the node still runs %d partitions", r.PartitionCount)
	case r.IsInRoster || r.IsLeavingRoster:
		return errors.New("the node has not yet left the roster")
	case r.Status == nil && r.State == cluster.NodeUp:
		return fmt.Errorf("the node is up but did not answer: %s", r.Error)
	case r.Status != nil && !r.Draining:
		return fmt.Errorf("the node is in service, and holds %d blocks", r.Status.BlockCount)
	case r.Status != nil && r.Status.BlockCount > 0:
		return fmt.Errorf("the node still holds %d blocks", r.Status.BlockCount)
	}
	return nil
}

// CheckRebuilt returns an error if node does not answer or started empty, and it is not
// known that all blocks have their replicas. Until then, its disk may be worth recovering.
func (s *ClusterStatus) CheckRebuilt(node *NodeReport) error {
	if _, isLost := node.getLostDisk(); !isLost {
		return nil
	}
	isUnconfirmed := func(other NodeReport) bool { return other.lacksRedundancy() || s.isOutdated(&other) }
	if node.Status == nil && (!s.IsServing || slices.ContainsFunc(s.Nodes, isUnconfirmed)) {
		return fmt.Errorf("the node does not answer, and the others have not confirmed all replicas; "+
			"%d block copies are under-replicated", s.UnderReplicatedBlocks)
	}
	return s.checkReferences()
}

// CheckRemovable returns an error that names what may still depend on node.
func (s *ClusterStatus) CheckRemovable(node *NodeReport) error {
	if node.Status != nil && (node.Status.IsDiskStalled || node.State == cluster.NodeOut) {
		return errors.New("the node answers, but its disk is stalled or it sends no heartbeats; unless it recovers, stop its process")
	}
	if s.isOutdated(node) {
		return errors.New("the node has just started, or does not have the current cluster map")
	}
	return cmp.Or(node.CheckDrained(), s.CheckRebuilt(node))
}
