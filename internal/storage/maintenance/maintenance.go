// Package maintenance moves bytes between the metadata service and the block
// store and reclaims space: destaging, defragmentation, garbage collection,
// compaction, erasure coding and consistency checks.
//
// Bytes move by writing a new block under I1 and then submitting Relayout
// mutations, each of which applies only if its range still has the same digest.
// No step keeps state on disk, so a node may die at any point, or two nodes may do
// the same work, and the worst result is an unreferenced block.
//
// A collection or a check is a round in which every node does its share: an
// executor of each partition scans it, and the references meet the nodes' lists of
// copies at each block's owner.
package maintenance

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// Tuning holds the settings of background work. Zero values are defaults.
type Tuning struct {
	// DestageAge is the time without a change after which inline bytes are destaged
	// even though their partition is within its budget.
	DestageAge time.Duration `yaml:"destage_age,omitempty"`
	// CollectInterval is the period at which the amount of garbage is estimated.
	CollectInterval time.Duration `yaml:"collect_interval,omitempty"`
	// CollectGrace is how long an unreferenced block stays for running readers.
	CollectGrace time.Duration `yaml:"collect_grace,omitempty"`
	// CollectShardMiB, unless zero, bounds the stored bytes per node that one round of the
	// collector or of a check covers. The number of blocks always does.
	CollectShardMiB int64 `yaml:"collect_shard_mib,omitempty"`
	// CompactMiBPerSecond bounds the rate at which compaction reads sparse blocks.
	CompactMiBPerSecond int `yaml:"compact_mib_per_second,omitempty"`
	// ErasureCoding makes collections move cold bytes from three copies to stripes, which take 1.75 or 2.25
	// times the bytes. It is off because the loss of two sites then destroys them, and their cold reads may cross
	// the WAN. Turn it on where disks cost more than that risk; see journal/erasure-coding.md.
	ErasureCoding bool `yaml:"erasure_coding,omitempty"`
	// EncodeAge is the time without a change after which bytes are cold.
	EncodeAge time.Duration `yaml:"encode_age,omitempty"`
	// EncodeMiBPerSecond bounds the rate at which the cold bytes of one partition are encoded.
	EncodeMiBPerSecond int `yaml:"encode_mib_per_second,omitempty"`
	// CompactionBatchLength is the number of extents that compaction moves at a time. Only tests set it.
	CompactionBatchLength int `yaml:"-"`
	// DisableDestage stops all destaging by age and by pressure, so that writers are
	// refused once the inline budget is used up. It gains nothing in service. Turn
	// it on only to measure that; see journal/destage.md.
	DisableDestage bool `yaml:"disable_destage,omitempty"`
}

func (t Tuning) applyDefaults() Tuning {
	t.DestageAge = cmp.Or(t.DestageAge, 10*time.Minute)
	t.CollectInterval = cmp.Or(t.CollectInterval, 30*time.Second)
	t.CollectGrace = cmp.Or(t.CollectGrace, time.Minute)
	t.CompactionBatchLength = cmp.Or(t.CompactionBatchLength, defaultCompactionBatchLength)
	t.CompactMiBPerSecond = cmp.Or(t.CompactMiBPerSecond, 32)
	t.EncodeAge = cmp.Or(t.EncodeAge, 24*time.Hour)
	t.EncodeMiBPerSecond = cmp.Or(t.EncodeMiBPerSecond, 64)
	return t
}

// Metadata is the metadata service, with scans that several nodes can share.
type Metadata interface {
	object.Metadata
	// AdvanceSnapshot returns a snapshot at about the current log time, even if the
	// log is idle. It stays readable for a few seconds.
	AdvanceSnapshot(ctx context.Context) (object.Timestamp, error)
	// ScanPartition visits every record of partition at the snapshot at, or fails.
	ScanPartition(ctx context.Context, partition cluster.Partition, at object.Timestamp, visit func([]object.KeyedRecord) error) error
}

// Config holds what a Service needs from its node.
type Config struct {
	Self     cluster.NodeID
	Cluster  cluster.Source
	Metadata Metadata
	Network  *transport.Network
	Blocks   *blockstore.Store
	Logger   *slog.Logger
	// PartitionInlineBudget returns the inline bytes that one partition may hold.
	PartitionInlineBudget func() int64
	Tuning                Tuning
}

// Service runs one node's share of the background work.
type Service struct {
	config Config
	growth growthTracker
	// The flights coalesce the rewrites of one key, and keySlots bounds them.
	// Requests of other nodes never join forwardFlights, so two nodes cannot wait for each other.
	forwardFlights, destageFlights, defragmentFlights singleflight.Group
	keySlots                                          chan struct{}
	// stripeSlot admits one stripe at a time, whose shards take up to 168 MiB.
	stripeSlot chan struct{}
	// collectMutex admits one collection at a time.
	collectMutex sync.Mutex
	rounds       roundTable
	retentions   retentionTable
	// coordinatedRounds has a roundID key for each round that this node is running.
	coordinatedRounds sync.Map

	packCount, destagedBytes, compactedBytes, encodedBytes, collectedCount atomic.Int64

	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// Start starts the destager and the collector. They work only while the cluster
// map assigns them to this node.
func Start(config Config) *Service {
	config.Tuning = config.Tuning.applyDefaults()
	s := &Service{config: config, keySlots: make(chan struct{}, maxRunningKeyDestages), stripeSlot: make(chan struct{}, 1)}
	s.growth.grownKeys = make(chan string, maxQueuedGrownKeys)
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.rounds.rounds = make(map[roundID]*round)
	config.Network.Handle(transport.MethodMaintenanceStep, transport.AccessNode, s.handleStep)
	config.Network.Handle(transport.MethodMaintenanceDeliver, transport.AccessNode, s.handleDelivery)
	config.Network.Handle(transport.MethodMaintenanceListRetained, transport.AccessNode, s.handleListRetained)
	config.Network.Handle(transport.MethodMaintenanceDestageKey, transport.AccessNode, s.handleDestageKey)
	if !config.Tuning.DisableDestage {
		s.background.Go(func() { s.runDestagers(s.lifetime) })
	}
	for range maxRunningKeyDestages / 2 {
		s.background.Go(func() { s.runGrowthWorker(s.lifetime) })
	}
	s.background.Go(func() { s.runCollector(s.lifetime) })
	s.background.Go(func() { s.runDiscarder(s.lifetime) })
	return s
}

// Close stops the background work.
func (s *Service) Close() {
	// The mutex orders the start of a round's work with the wait below.
	s.rounds.mutex.Lock()
	s.stop()
	s.rounds.mutex.Unlock()
	s.background.Wait()
}

// Status counts one node's background work since its process started.
type Status struct {
	WrittenPacks    int64 `json:"written_packs"`
	DestagedBytes   int64 `json:"destaged_bytes"`
	CompactedBytes  int64 `json:"compacted_bytes"`
	CollectedBlocks int64 `json:"collected_blocks"`
	EncodedBytes    int64 `json:"encoded_bytes"`
	// EncodingProblem says why erasure coding, although it is on, writes no stripes.
	EncodingProblem string `json:"encoding_problem,omitempty"`
}

// GetStatus returns the current status.
func (s *Service) GetStatus() Status {
	return Status{
		WrittenPacks: s.packCount.Load(), DestagedBytes: s.destagedBytes.Load(),
		CompactedBytes: s.compactedBytes.Load(), CollectedBlocks: s.collectedCount.Load(),
		EncodedBytes: s.encodedBytes.Load(), EncodingProblem: s.getEncodingProblem(),
	}
}

// A partition lists two executors for each site in turn. These functions therefore spread
// the work over the sites, and in a cluster of nine they avoid the first stream leaders.
const executorsPerSite = 2

func selectDestager(m *cluster.Map, partition int) cluster.NodeID {
	return selectAvailable(m, m.Partitions[partition], executorsPerSite*partition+1)
}

func selectMarker(m *cluster.Map, executors []cluster.NodeID, partition int) cluster.NodeID {
	return selectAvailable(m, executors, executorsPerSite*(partition+1))
}

// selectAvailable returns the first of nodes, counting from index preferred, that
// is up and in the roster, or zero.
func selectAvailable(m *cluster.Map, nodes []cluster.NodeID, preferred int) cluster.NodeID {
	for step := range nodes {
		id := nodes[(preferred+step)%len(nodes)]
		if node := m.GetNode(id); node != nil && node.State == cluster.NodeUp && m.IsActive(id) {
			return id
		}
	}
	return 0
}
