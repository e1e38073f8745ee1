package admin

import (
	"fmt"
	"io"
	"slices"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

// maxDiskFindings bounds the lines that name single disks.
const maxDiskFindings = 12

// assessDisks adds the risks of full disks and of replaced writes, and the first reason for which metadata has stopped on a node.
func (s *ClusterStatus) assessDisks() {
	s.addFinding(&s.Risks, "take no new data until objects are deleted from their full disk", func(r *NodeReport) bool {
		return r.Status != nil && (r.Status.IsDiskFull || r.Status.areBlockDisksFull())
	})
	s.addFinding(&s.Risks, "hold writes, perhaps acknowledged, that voters with old disks have replaced; move their metadata/replaced-entries-* files elsewhere",
		func(r *NodeReport) bool { return r.Status != nil && r.Status.ReplacedEntriesPath != "" })
	s.assessBlockDisks()
	s.assessRacks()
	hasFailure := func(r NodeReport) bool { return r.Status != nil && r.Status.Failure != "" }
	if first := slices.IndexFunc(s.Nodes, hasFailure); first >= 0 {
		predicate := "have stopped a metadata replica (" + s.Nodes[first].Status.Failure + ")"
		s.addFinding(&s.Risks, predicate, func(r *NodeReport) bool { return hasFailure(*r) })
	}
}

// areBlockDisksFull reports whether a block directory is full, and none takes new blocks.
func (s *NodeStatus) areBlockDisksFull() bool {
	hasState := func(states ...blockstore.DiskState) bool {
		return slices.ContainsFunc(s.Disks, func(disk blockstore.DiskStatus) bool { return slices.Contains(states, disk.State) })
	}
	return hasState(blockstore.DiskFull) && !hasState(blockstore.DiskOK, blockstore.DiskVerifying, blockstore.DiskStalled)
}

// getFreeBytes returns the free space for blocks.
func (s *NodeStatus) getFreeBytes() (freeBytes int64) {
	if len(s.Disks) == 0 {
		return s.DiskFreeBytes
	}
	for _, disk := range s.Disks {
		freeBytes += disk.FreeBytes
	}
	return freeBytes
}

// assessBlockDisks names each disk that needs attention. The loss of its blocks is a risk of its own until they are rebuilt.
func (s *ClusterStatus) assessBlockDisks() {
	findingCount := 0
	add := func(findings *[]string, format string, arguments ...any) {
		if findingCount++; findingCount <= maxDiskFindings {
			*findings = append(*findings, fmt.Sprintf(format, arguments...))
		}
	}
	for _, node := range s.Nodes {
		if node.Status == nil {
			continue
		}
		for _, disk := range node.Status.Disks {
			switch disk.State {
			case blockstore.DiskStalled:
				add(&s.Risks, "disk %s of %s is stalled", disk.Directory, node.Name)
			case blockstore.DiskOut:
				add(&s.Warnings, "disk %s of %s is out: %s", disk.Directory, node.Name, disk.Problem)
			case blockstore.DiskFull, blockstore.DiskUnwritable:
				add(&s.Warnings, "disk %s of %s is %s, and gets no new blocks", disk.Directory, node.Name, disk.State)
			case blockstore.DiskOK, blockstore.DiskVerifying, blockstore.DiskRetiring:
				if disk.DamagedBlocks > 0 {
					add(&s.Warnings, "disk %s of %s has %d damaged blocks", disk.Directory, node.Name, disk.DamagedBlocks)
				}
			}
		}
		if node.Status.CacheProblem != "" {
			add(&s.Warnings, "the disk cache of %s does not work: %s", node.Name, node.Status.CacheProblem)
		}
	}
	if findingCount > maxDiskFindings {
		s.Warnings = append(s.Warnings, fmt.Sprintf("%d more disks need attention", findingCount-maxDiskFindings))
	}
}

// assessRacks warns of voters that share a rack although their site has one without a voter.
func (s *ClusterStatus) assessRacks() {
	hasVoter := func(matches func(*NodeReport) bool) bool {
		return slices.ContainsFunc(s.Nodes, func(voter NodeReport) bool { return voter.IsVoter && matches(&voter) })
	}
	s.addFinding(&s.Warnings, "vote in one rack, because another rack of their site has no metadata node to take over", func(r *NodeReport) bool {
		return r.IsVoter && hasVoter(func(voter *NodeReport) bool { return voter.SharesRack(&r.Node) }) &&
			slices.ContainsFunc(s.Nodes, func(other NodeReport) bool {
				return other.Site == r.Site && other.Rack != "" && !other.IsVoter && !hasVoter(func(voter *NodeReport) bool { return voter.SharesRack(&other.Node) })
			})
	})
}

// writeDiskTable lists the block directories that are not ok, or all.
func (s *ClusterStatus) writeDiskTable(table io.Writer, listsAll bool) {
	heading := "\nNODE\tDISK\tSTATE\tBLOCKS\tFREE\n"
	for _, node := range s.Nodes {
		if node.Status == nil {
			continue
		}
		for _, disk := range node.Status.Disks {
			if listsAll || disk.State != blockstore.DiskOK {
				fmt.Fprintf(table, "%s%s\t%s\t%s\t%s\t%s\n", heading, node.Name, disk.Directory, disk.State, FormatBytes(disk.BlockBytes), FormatBytes(disk.FreeBytes))
				heading = ""
			}
		}
	}
}
