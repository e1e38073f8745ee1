package admin

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// NodeStatus is what a node reports about itself.
type NodeStatus struct {
	// Release is that of the binary, and Versions holds the protocol versions that it supports.
	Release   string         `json:"release"`
	Versions  protocol.Range `json:"versions"`
	IsServing bool           `json:"serving"`
	// Stall says why the metadata service makes no progress. The node is then not serving.
	Stall string `json:"stall,omitempty"`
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
	// Secrets has no secret itself.
	Secrets SecretStatus `json:"secrets,omitzero"`
	// IsRedundancyFull says that every block on the node has all its replicas.
	IsRedundancyFull      bool  `json:"redundancy_full"`
	UnderReplicatedBlocks int64 `json:"under_replicated_blocks"`
	RepairedBlocks        int64 `json:"repaired_blocks"`
	// DeferredBlocks counts the blocks that get a further copy only once a site has returned or is given up.
	DeferredBlocks int64 `json:"deferred_blocks,omitempty"`
	// MisplacedBlocks are waiting to move to other nodes.
	MisplacedBlocks int64 `json:"misplaced_blocks"`
	DamagedBlocks   int64 `json:"damaged_blocks"`
	// LoadingPartitionCount counts the executors that are copying their partition or replaying the log.
	LoadingPartitionCount int `json:"loading_partition_count"`
	// IsDiskFull says that the disk has less free space than its reserve.
	IsDiskFull bool `json:"disk_full"`
	// IsDiskStalled says that an operation on the node's blocks has not returned in time.
	IsDiskStalled bool `json:"disk_stalled,omitempty"`
	// Disks describes the block directories, if the node has any. StorageEpoch changes when it loses one.
	Disks        []blockstore.DiskStatus `json:"disks,omitempty"`
	StorageEpoch uint64                  `json:"storage_epoch,omitempty"`
	// CacheProblem says why the disk cache in a directory of its own does not work.
	CacheProblem string `json:"cache_problem,omitempty"`
	// EncodingProblem says why erasure coding, which the node has on, writes no stripes.
	EncodingProblem string `json:"encoding_problem,omitempty"`
	// Failure says why the node's metadata replica or one of its executors has stopped.
	Failure string `json:"failure,omitempty"`
	// ReplacedEntriesPath is a file in which the node has saved writes that may have been acknowledged and then lost.
	ReplacedEntriesPath string `json:"replaced_entries_path,omitempty"`
	// RelayedSites lists the sites that the node reaches only through the third site.
	RelayedSites []int `json:"relayed_sites,omitempty"`
	// Incarnation is that of the process, which the cluster map may not have yet.
	Incarnation uint64 `json:"incarnation"`
	// MapVersion is the cluster map that IsRedundancyFull refers to. IsMapAssessed says that
	// the node has offered its blocks to their targets under that map.
	MapVersion    uint64 `json:"map_version"`
	IsMapAssessed bool   `json:"map_assessed"`
	// IsChangingVoters says that the node knows of an unfinished replacement of a voter.
	IsChangingVoters bool `json:"changing_voters,omitempty"`
	// HasStartedEmpty says that the node has lost a disk, or has started without blocks or with known damage, since the cluster was last fully redundant.
	HasStartedEmpty bool `json:"started_empty"`
	// References is set on the nodes that assess the cluster in the background.
	References ReferenceCheck `json:"references,omitzero"`
	// Details holds the full status of each service, whose fields may change.
	Details map[string]any `json:"details,omitempty"`
	// Samples holds the requested Prometheus samples, keyed as name{label="value"}.
	Samples map[string]float64 `json:"samples,omitempty"`
	// Diagnosis is nil in a ClusterStatus, which has the sum.
	Diagnosis *Diagnosis `json:"diagnosis,omitempty"`
}

// NodeReport is a node's entry in the cluster map with its answer, if any.
type NodeReport struct {
	cluster.Node
	IsVoter bool `json:"voter"`
	// IsOutgoingVoter says that a Raft group may still count the node's vote.
	IsOutgoingVoter bool `json:"outgoing_voter,omitempty"`
	// IsInRoster says that the node's executors may answer reads.
	IsInRoster bool `json:"in_roster"`
	// IsLeavingRoster says that the node's last read lease may not have ended yet.
	IsLeavingRoster bool `json:"leaving_roster,omitempty"`
	// IsGated says that the node answers under a lease from a voter of its site.
	IsGated bool `json:"gated"`
	// PartitionCount includes the parts of a split in progress.
	PartitionCount int `json:"partition_count"`
	// Condition summarizes the node in a word or two.
	Condition string `json:"condition"`
	// Status is nil, and Error set, if the node did not answer.
	Status *NodeStatus `json:"status,omitempty"`
	Error  string      `json:"error,omitempty"`
}

// IsServing reports whether the node answered that it serves.
func (r *NodeReport) IsServing() bool { return r.Status != nil && r.Status.IsServing }

func (r *NodeReport) isStalled() bool { return r.Status != nil && r.Status.Stall != "" }

func (r *NodeReport) isReady() bool { return r.Status != nil && r.Status.IsReady }

func (r *NodeReport) lacksRedundancy() bool { return r.Status != nil && !r.Status.IsRedundancyFull }

// GetRole returns the node's most important role.
func (r *NodeReport) GetRole() string {
	switch {
	case r.IsVoter:
		return "voter"
	case r.IsGated:
		return "gated"
	case r.Metadata:
		return "metadata"
	}
	return "storage"
}

func (r *NodeReport) getCondition() string {
	switch {
	case r.Status == nil && r.State == cluster.NodeOut:
		return "out"
	case r.Status == nil:
		return "unreachable"
	case r.Draining && r.CheckDrained() == nil:
		return "drained"
	case r.Draining:
		return "draining"
	case r.isStalled():
		return "stalled"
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

// PartitionStatus sums the partitions of the metadata.
type PartitionStatus struct {
	Count int `json:"count"`
	// SplittingInto is the count after the split in progress, or zero.
	SplittingInto int `json:"splitting_into"`
	// MinCopyCount is the lowest number of ready executors of any partition.
	MinCopyCount int `json:"min_copy_count"`
	// LoadingCopyCount counts the executors that are not yet ready, those of a split included.
	LoadingCopyCount int `json:"loading_copy_count"`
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
	MisplacedBlocks       int64                         `json:"misplaced_blocks"`
	DamagedBlocks         int64                         `json:"damaged_blocks"`
	Upgrade               UpgradeStatus                 `json:"upgrade"`
	Partitions            PartitionStatus               `json:"partitions"`
	Sites                 [cluster.SiteCount]SiteStatus `json:"sites"`
	Nodes                 []NodeReport                  `json:"nodes"`
	// Diagnosis is nil unless it was requested from a node of this release.
	Diagnosis *Diagnosis `json:"diagnosis,omitempty"`
}

// FindNode returns the report of the node called name, or nil.
func (s *ClusterStatus) FindNode(name string) *NodeReport {
	if index := slices.IndexFunc(s.Nodes, func(report NodeReport) bool { return report.Name == name }); index >= 0 {
		return &s.Nodes[index]
	}
	return nil
}
