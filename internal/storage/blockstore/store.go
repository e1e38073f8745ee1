// Package blockstore is the durable tier: immutable, checksummed blocks that are
// replicated across sites, repaired and scrubbed. Placement is computed from the
// cluster map, so no service records where a copy is.
//
// A Device keeps the files of one disk, a DeviceSet chooses among a node's disks, a Layout
// decides on which nodes copies belong and which to make, and the Store carries that out over the network.
package blockstore

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Tuning holds the settings of the block store. Zero values are defaults.
type Tuning struct {
	// MaxRunningReads bounds the reads that use one disk at once.
	MaxRunningReads int `yaml:"max_running_reads,omitempty"`
	// MaxQueuedReads bounds the reads of each priority that wait for the disk.
	MaxQueuedReads int `yaml:"max_queued_reads,omitempty"`
	// RepairMiBPerSecond, unless zero, bounds the rate at which this node fetches missing copies and verifies
	// a damaged disk. The latency of clients always does.
	RepairMiBPerSecond int `yaml:"repair_mib_per_second,omitempty"`
	// SiteRepairMiBPerSecond bounds the rate at which all nodes of a site fetch blocks that have more than one copy.
	SiteRepairMiBPerSecond int `yaml:"site_repair_mib_per_second,omitempty"`
	// SiteRestoreAfter is the outage of a site after which the others make a second copy of each block.
	SiteRestoreAfter time.Duration `yaml:"site_restore_after,omitempty"`
	// DiskOutAfter is the time for which one of several disks may stall before its blocks are rebuilt.
	DiskOutAfter time.Duration `yaml:"disk_out_after,omitempty"`
	// ReweightAfter is the time for which a disk may be out before its share of the node's weight goes to the site's other nodes.
	ReweightAfter time.Duration `yaml:"reweight_after,omitempty"`
	// ScrubInterval is the time over which every local copy is verified once.
	ScrubInterval time.Duration `yaml:"scrub_interval,omitempty"`
	// ReconcileInterval is the delay before a node checks the other copies of its
	// blocks after a write or a change of the cluster map.
	ReconcileInterval time.Duration `yaml:"reconcile_interval,omitempty"`
	// SuspectAfter is the least time that a ping takes before reads bypass the peer.
	// A longer one saves cache misses on hosts that pause, and makes reads wait instead.
	SuspectAfter time.Duration `yaml:"suspect_after,omitempty"`
	// MinHedgeDelay raises the delay before a read is hedged. Only tests set it.
	MinHedgeDelay time.Duration `yaml:"-"`
	// MinLateCopyDelay is the least time after which a write replaces a copy that is not stored yet. Only tests set it.
	MinLateCopyDelay time.Duration `yaml:"-"`
	// MaxPendingRepairBytes bounds the queued repairs of each urgency. Only tests set it.
	MaxPendingRepairBytes int64 `yaml:"-"`
}

func (t Tuning) applyDefaults() Tuning {
	t.MaxRunningReads = cmp.Or(t.MaxRunningReads, 48)
	t.MaxQueuedReads = cmp.Or(t.MaxQueuedReads, 1024)
	t.SiteRepairMiBPerSecond = cmp.Or(t.SiteRepairMiBPerSecond, 4096)
	t.SiteRestoreAfter = cmp.Or(t.SiteRestoreAfter, time.Hour)
	t.MaxPendingRepairBytes = cmp.Or(t.MaxPendingRepairBytes, defaultPendingRepairBytes)
	t.DiskOutAfter = cmp.Or(t.DiskOutAfter, 30*time.Second)
	t.ReweightAfter = cmp.Or(t.ReweightAfter, time.Hour)
	t.ScrubInterval = cmp.Or(t.ScrubInterval, 7*24*time.Hour)
	t.ReconcileInterval = cmp.Or(t.ReconcileInterval, time.Second)
	t.SuspectAfter = cmp.Or(t.SuspectAfter, defaultSuspicionDelay)
	t.MinLateCopyDelay = cmp.Or(t.MinLateCopyDelay, defaultLateCopyDelay)
	return t
}

// Config holds what a Store needs from its node.
type Config struct {
	Self cluster.NodeID
	// Directory, which is in the node's data directory, holds only this store's files.
	Directory string
	FS        vfs.FS
	// Disks, unless it is empty, replaces Directory, whose blocks move to them.
	Disks []Disk
	// Owner names the cluster and the node on each of Disks.
	Owner   string
	Network *transport.Network
	Cluster cluster.Source
	Logger  *slog.Logger
	Tuning  Tuning
	// DiskDamage, which may be nil, is ready when other files on the disk of Directory were found damaged.
	DiskDamage <-chan struct{}
}

// Store is one node's share of the durable tier, and its client of the others.
type Store struct {
	config  Config
	devices *DeviceSet
	peers   *Peers
	// The admissions bound the requests that this node serves.
	delegations, checks *Admission
	// writeSlots bounds the blocks that this node is replicating.
	writeSlots   chan struct{}
	packGroups   packGroups
	directBudget directBudget
	// copyLatency is a moving average, in nanoseconds, of the time to store a copy.
	copyLatency atomic.Int64
	// hedgeBudget grows only with prompt reads, so hedges stop when the whole tier is slow.
	hedgeBudget admission.RetryBudget
	repairs     *repairQueue
	budget      *siteBudget
	// writeProbes paces the repairs of an unwritable disk.
	writeProbes *rate.Limiter
	// dropMutex orders the dropping of surplus copies with confirmations to other
	// nodes; see dropCopy.
	dropMutex sync.Mutex
	lastPass  atomic.Pointer[passResult]
	// processID is random, and tells a damageWitness of a restart.
	processID uint64
	witness   damageWitness
	uploads   uploadTable

	servedReadCount, hedgedReadCount, fallbackWriteCount           atomic.Int64
	listedCount, decodedBytes, fetchedShardBytes, remoteShardBytes atomic.Int64
	repairedCount, repairedBytes, droppedCount, scrubCount         atomic.Int64

	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// Open loads the local blocks, registers the handlers and starts repair and scrub.
func Open(config Config) (*Store, error) {
	config.Tuning = config.Tuning.applyDefaults()
	devices, err := openDeviceSet(config)
	if err != nil {
		return nil, err
	}
	s := &Store{
		config: config, devices: devices,
		peers:       &Peers{self: config.Self, network: config.Network, source: config.Cluster, isStalled: devices.isStalled, minSuspicionDelay: config.Tuning.SuspectAfter},
		delegations: NewAdmission("replicate pack", 128, 64),
		checks:      NewAdmission("check blocks", 6, 1024),
		processID:   rand.Uint64(),
		witness:     damageWitness{processIDs: make(map[cluster.NodeID]uint64)},
		writeSlots:  make(chan struct{}, maxRunningWrites),
		writeProbes: rate.NewLimiter(rate.Every(writeProbeIntervals*config.Tuning.ReconcileInterval), 1),
		repairs:     newRepairQueue(config.Tuning),
		budget:      newSiteBudget(config.Tuning.SiteRepairMiBPerSecond << 20),
	}
	s.lastPass.Store(&passResult{})
	ctx, stop := context.WithCancel(context.Background())
	s.lifetime, s.stop = ctx, stop
	devices.start(ctx, s.maintainDevice)
	s.registerHandlers()
	s.background.Go(func() { s.repairs.fetches.Run(ctx, s.MeasureQueueDelay) })
	s.background.Go(func() { s.runReconciler(ctx) })
	for repairUrgency, count := range repairWorkerCounts {
		for range count {
			s.background.Go(func() { s.runRepairWorker(ctx, urgency(repairUrgency)) })
		}
	}
	return s, nil
}

// maintainDevice runs until ctx ends.
func (s *Store) maintainDevice(ctx context.Context, d *Device) {
	var workers sync.WaitGroup
	workers.Go(func() { s.runMigration(ctx, d) })
	workers.Go(func() { s.runScrubber(ctx, d) })
	s.runVerifier(ctx, d)
	workers.Wait()
}

// Close stops the background work and waits for the requests being served.
func (s *Store) Close() {
	s.stop()
	s.peers.isClosed.Store(true)
	s.background.Wait()
	s.delegations.Close()
	s.checks.Close()
	s.devices.close()
}

// GetPeers returns the store's failure detector.
func (s *Store) GetPeers() *Peers { return s.peers }
