package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/control"
)

const (
	voterQuorum              = cluster.SiteCount*control.VotersPerSite/2 + 1
	certificateWarningPeriod = 30 * 24 * time.Hour
	lowDiskBytes             = 1 << 30
)

// Assess builds the status of a cluster. reports is parallel to clusterMap.Nodes
// and needs only Status and Error.
func Assess(clusterMap *cluster.Map, reports []NodeReport, now time.Time) *ClusterStatus {
	status := &ClusterStatus{MapVersion: clusterMap.Version, Nodes: reports, Risks: []string{}, Warnings: []string{}}
	reportsByID := make(map[cluster.NodeID]*NodeReport, len(reports))
	for index, node := range clusterMap.Nodes {
		report := &reports[index]
		report.Node, report.IsVoter, report.IsInRoster = node, slices.Contains(clusterMap.Voters, node.ID), clusterMap.IsActive(node.ID)
		report.IsOutgoingVoter = slices.Contains(clusterMap.OutgoingVoters, node.ID)
		if member := clusterMap.GetMember(node.ID); member != nil {
			report.IsGated, report.IsLeavingRoster = member.IsGated, !report.IsInRoster
		}
		reportsByID[node.ID] = report
		status.addNode(report)
	}
	if clusterMap.Version == 0 && !status.IsServing {
		status.Risks = append(status.Risks, "the reporting node has no cluster map yet; start the other nodes, and if the deployment is new, run `tierstore cluster bootstrap`")
	}
	status.assessUpgrade(clusterMap.GetClusterVersion())
	status.assessDisks()
	// In a stall no node is ready, which says nothing about the voters.
	if status.IsServing || !slices.ContainsFunc(reports, func(report NodeReport) bool { return report.isStalled() }) {
		status.assessVoters()
	}
	status.assessDrains()
	status.assessPartitions(clusterMap, reportsByID)
	status.assessEvidence()
	status.assessLinks()
	status.assessSecrets()
	for index := range reports {
		reports[index].Condition = reports[index].getCondition()
	}
	status.addFinding(&status.Risks, "have blocks that are not yet confirmed on enough replicas", (*NodeReport).lacksRedundancy)
	status.addFinding(&status.Risks, "do not answer, and their replicas are not yet rebuilt elsewhere", func(r *NodeReport) bool {
		return r.Status == nil && r.State != cluster.NodeOut
	})
	status.addFinding(&status.Warnings, "are out of the cluster", func(r *NodeReport) bool { return r.Status == nil && r.State == cluster.NodeOut })
	status.addFinding(&status.Warnings, "have a certificate that expires within 30 days", func(r *NodeReport) bool {
		return r.Status != nil && r.Status.CertificateExpiry.Sub(now) < certificateWarningPeriod
	})
	status.addFinding(&status.Warnings, "have less than 1 GiB of free disk space", func(r *NodeReport) bool {
		return r.Status != nil && r.Status.DiskFreeBytes < lowDiskBytes
	})
	status.SurvivesSitePlusNode = status.IsServing && len(status.Risks) == 0
	return status
}

func (s *ClusterStatus) addNode(report *NodeReport) {
	site := &s.Sites[report.Site]
	site.NodeCount++
	if report.Status == nil {
		return
	}
	if stall := report.Status.Stall; stall != "" && !slices.Contains(s.Risks, stall) {
		s.Risks = append(s.Risks, stall)
	}
	if warning := "erasure coding is paused: " + report.Status.EncodingProblem; report.Status.EncodingProblem != "" && !slices.Contains(s.Warnings, warning) {
		s.Warnings = append(s.Warnings, warning)
	}
	if report.IsServing() {
		s.IsServing = true
		site.ServingNodeCount++
		if report.IsVoter && report.isReady() {
			site.VoterCount++
		}
	}
	site.MemoryCacheBytes += report.Status.MemoryCacheBytes
	site.DiskCacheBytes += report.Status.DiskCacheBytes
	site.BlockBytes += report.Status.BlockBytes
	s.UnderReplicatedBlocks += report.Status.UnderReplicatedBlocks
	s.RepairedBlocks += report.Status.RepairedBlocks
	s.MisplacedBlocks += report.Status.MisplacedBlocks
	s.DamagedBlocks += report.Status.DamagedBlocks
	s.Partitions.LoadingCopyCount += report.Status.LoadingPartitionCount
}

func (s *ClusterStatus) assessVoters() {
	counts := []int{s.Sites[0].VoterCount, s.Sites[1].VoterCount, s.Sites[2].VoterCount}
	if remaining := max(0, counts[0]+counts[1]+counts[2]-slices.Max(counts)-1); remaining < voterQuorum {
		s.Risks = append(s.Risks, fmt.Sprintf("%d+%d+%d voters are caught up; losing a site plus a node would leave %d, and a quorum is %d",
			counts[0], counts[1], counts[2], remaining, voterQuorum))
	}
}

// assessDrains names the running voters whose drain cannot finish, as after the return of a lost site.
// They take no blocks, and leave the roster with their last partition.
func (s *ClusterStatus) assessDrains() {
	var candidateCounts [cluster.SiteCount]int
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.Metadata && !node.Draining && node.State != cluster.NodeOut {
			candidateCounts[node.Site]++
		}
	}
	const predicate = "are draining voters without a successor, and take no blocks; add metadata nodes to their site, or run `tierstore cluster drain --cancel` on them"
	s.addFinding(&s.Risks, predicate, func(r *NodeReport) bool {
		return r.IsVoter && r.Draining && r.Status != nil && candidateCounts[r.Site] < control.VotersPerSite
	})
}

func (s *ClusterStatus) assessPartitions(clusterMap *cluster.Map, reportsByID map[cluster.NodeID]*NodeReport) {
	s.Partitions.Count, s.Partitions.SplittingInto = len(clusterMap.Partitions), len(clusterMap.NextPartitions)
	exposedCount := 0
	for index, executors := range clusterMap.Partitions {
		var copyCounts [cluster.SiteCount]int
		for _, id := range executors {
			if report := reportsByID[id]; report != nil {
				report.PartitionCount++
				if report.isReady() && report.IsInRoster {
					copyCounts[report.Site]++
				}
			}
		}
		if count := copyCounts[0] + copyCounts[1] + copyCounts[2]; index == 0 || count < s.Partitions.MinCopyCount {
			s.Partitions.MinCopyCount = count
		}
		if !cluster.IsDurable(copyCounts) {
			exposedCount++
		}
	}
	for _, id := range slices.Concat(clusterMap.NextPartitions...) {
		if report := reportsByID[id]; report != nil {
			report.PartitionCount++
		}
	}
	if exposedCount > 0 {
		s.Risks = append(s.Risks, fmt.Sprintf("%d of %d partitions have too few executors outside one site", exposedCount, len(clusterMap.Partitions)))
	}
}

// addFinding appends one line to findings that names the nodes that match, if any.
func (s *ClusterStatus) addFinding(findings *[]string, predicate string, matches func(*NodeReport) bool) {
	const maxNameCount = 6
	var names []string
	for index := range s.Nodes {
		if matches(&s.Nodes[index]) {
			names = append(names, s.Nodes[index].Name)
		}
	}
	if extraCount := len(names) - maxNameCount; extraCount > 0 {
		names = append(names[:maxNameCount], fmt.Sprintf("and %d more", extraCount))
	}
	if len(names) > 0 {
		*findings = append(*findings, fmt.Sprintf("nodes that %s: %s", predicate, strings.Join(names, ", ")))
	}
}
