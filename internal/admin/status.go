package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/cluster"
)

// NodeStatus is what a node reports about itself.
type NodeStatus struct {
	IsServing bool `json:"serving"`
	// IsReady says that the node serves and its metadata replicas have caught up.
	IsReady           bool      `json:"ready"`
	UptimeSeconds     float64   `json:"uptime_seconds"`
	CertificateSerial string    `json:"certificate_serial"`
	CertificateExpiry time.Time `json:"certificate_expiry"`
	DiskFreeBytes     int64     `json:"disk_free_bytes"`
	MemoryCacheBytes  int64     `json:"memory_cache_bytes"`
	DiskCacheBytes    int64     `json:"disk_cache_bytes"`
	BlockCount        int64     `json:"block_count"`
	BlockBytes        int64     `json:"block_bytes"`
	// IsRedundancyFull says that every block on the node has all its replicas.
	IsRedundancyFull      bool  `json:"redundancy_full"`
	UnderReplicatedBlocks int64 `json:"under_replicated_blocks"`
	RepairedBlocks        int64 `json:"repaired_blocks"`
	// Details holds the full status of each service, whose fields may change.
	Details map[string]any `json:"details,omitempty"`
	// Samples holds the requested Prometheus samples, keyed as name{label="value"}.
	Samples map[string]float64 `json:"samples,omitempty"`
}

// NodeReport is a node's entry in the cluster map with its answer, if any.
type NodeReport struct {
	cluster.Node
	IsVoter bool `json:"voter"`
	// IsOutgoingVoter says that a Raft group may still count the node's vote.
	IsOutgoingVoter bool `json:"outgoing_voter,omitempty"`
	// IsInRoster says that the node's executors may answer reads.
	IsInRoster     bool `json:"in_roster"`
	PartitionCount int  `json:"partition_count"`
	// Status is nil, and Error set, if the node did not answer.
	Status *NodeStatus `json:"status,omitempty"`
	Error  string      `json:"error,omitempty"`
}

// IsServing reports whether the node answered that it serves.
func (r *NodeReport) IsServing() bool { return r.Status != nil && r.Status.IsServing }

func (r *NodeReport) isReady() bool { return r.Status != nil && r.Status.IsReady }

// GetRole returns the node's most important role.
func (r *NodeReport) GetRole() string {
	switch {
	case r.IsVoter:
		return "voter"
	case r.Metadata:
		return "metadata"
	}
	return "storage"
}

// GetCondition summarizes the node in a word or two.
func (r *NodeReport) GetCondition() string {
	switch {
	case r.Status == nil && r.State == cluster.NodeOut:
		return "out"
	case r.Status == nil:
		return "unreachable"
	case r.Draining:
		return "draining"
	case !r.IsServing():
		return "not serving"
	case !r.isReady():
		return "catching up"
	}
	return "serving"
}

// SiteStatus sums the nodes of one site.
type SiteStatus struct {
	NodeCount        int   `json:"node_count"`
	ServingNodeCount int   `json:"serving_node_count"`
	VoterCount       int   `json:"serving_voter_count"`
	MemoryCacheBytes int64 `json:"memory_cache_bytes"`
	DiskCacheBytes   int64 `json:"disk_cache_bytes"`
	BlockBytes       int64 `json:"block_bytes"`
}

// ClusterStatus is one node's view of the whole cluster.
type ClusterStatus struct {
	// IsServing says that at least one node accepts reads and writes.
	IsServing bool `json:"serving"`
	// SurvivesSitePlusNode says that the cluster would keep its data and keep
	// serving if any site and any other node were lost now.
	SurvivesSitePlusNode bool `json:"survives_site_plus_node"`
	// Risks explains why SurvivesSitePlusNode is false.
	Risks []string `json:"risks"`
	// Warnings need attention but do not affect the two answers.
	Warnings              []string                      `json:"warnings"`
	ReportedBy            string                        `json:"reported_by"`
	MapVersion            uint64                        `json:"map_version"`
	UnderReplicatedBlocks int64                         `json:"under_replicated_blocks"`
	RepairedBlocks        int64                         `json:"repaired_blocks"`
	Sites                 [cluster.SiteCount]SiteStatus `json:"sites"`
	Nodes                 []NodeReport                  `json:"nodes"`
}

const (
	voterQuorum              = 5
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
		reportsByID[node.ID] = report
		status.addNode(report)
	}
	status.assessVoters()
	status.assessPartitions(clusterMap, reportsByID)
	status.addFinding(&status.Risks, "have blocks that are not yet confirmed on enough replicas", func(r *NodeReport) bool {
		return r.Status != nil && !r.Status.IsRedundancyFull
	})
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
	if site.NodeCount++; report.Status == nil {
		return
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
}

func (s *ClusterStatus) assessVoters() {
	counts := []int{s.Sites[0].VoterCount, s.Sites[1].VoterCount, s.Sites[2].VoterCount}
	if remaining := max(0, counts[0]+counts[1]+counts[2]-slices.Max(counts)-1); remaining < voterQuorum {
		s.Risks = append(s.Risks, fmt.Sprintf("%d+%d+%d voters are caught up; losing a site plus a node would leave %d, and a quorum is %d",
			counts[0], counts[1], counts[2], remaining, voterQuorum))
	}
}

func (s *ClusterStatus) assessPartitions(clusterMap *cluster.Map, reportsByID map[cluster.NodeID]*NodeReport) {
	exposedCount := 0
	for _, executors := range clusterMap.Partitions {
		var copyCounts [cluster.SiteCount]int
		for _, id := range executors {
			if report := reportsByID[id]; report != nil {
				if report.PartitionCount++; report.isReady() && report.IsInRoster {
					copyCounts[report.Site]++
				}
			}
		}
		if !cluster.IsDurable(copyCounts) {
			exposedCount++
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

// FindNode returns the report of the node called name, or nil.
func (s *ClusterStatus) FindNode(name string) *NodeReport {
	if index := slices.IndexFunc(s.Nodes, func(report NodeReport) bool { return report.Name == name }); index >= 0 {
		return &s.Nodes[index]
	}
	return nil
}
