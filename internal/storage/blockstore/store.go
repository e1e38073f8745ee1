// Package blockstore is the durable tier: immutable, checksummed blocks that are
// replicated across sites, repaired and scrubbed. Placement is computed from the
// cluster map, so no service records where a copy is.
//
// A Device keeps the files of one directory, a Layout decides where copies belong and
// which to make, and the Store carries that out over the network.
package blockstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Tuning holds the settings of the block store. Zero values are defaults.
type Tuning struct {
	// MaxRunningReads bounds the reads that use this node's disk at once.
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
	// ScrubInterval is the time over which every local copy is verified once.
	ScrubInterval time.Duration `yaml:"scrub_interval,omitempty"`
	// ReconcileInterval is the delay before a node checks the other copies of its
	// blocks after a write or a change of the cluster map.
	ReconcileInterval time.Duration `yaml:"reconcile_interval,omitempty"`
	// SuspectAfter is the least time that a ping takes before reads bypass the peer.
	// A longer one saves cache misses on hosts that pause, and makes reads wait instead.
	SuspectAfter time.Duration `yaml:"suspect_after,omitempty"`
	// MinHedgeDelay raises the delay before a read is hedged. Only tests that assert a read's source set it.
	MinHedgeDelay time.Duration `yaml:"-"`
	// MaxPendingRepairBytes bounds the queued repairs of each urgency. Only tests set it.
	MaxPendingRepairBytes int64 `yaml:"-"`
}

func (t Tuning) applyDefaults() Tuning {
	t.MaxRunningReads = cmp.Or(t.MaxRunningReads, 48)
	t.MaxQueuedReads = cmp.Or(t.MaxQueuedReads, 1024)
	t.SiteRepairMiBPerSecond = cmp.Or(t.SiteRepairMiBPerSecond, 4096)
	t.SiteRestoreAfter = cmp.Or(t.SiteRestoreAfter, time.Hour)
	t.MaxPendingRepairBytes = cmp.Or(t.MaxPendingRepairBytes, defaultPendingRepairBytes)
	t.ScrubInterval = cmp.Or(t.ScrubInterval, 7*24*time.Hour)
	t.ReconcileInterval = cmp.Or(t.ReconcileInterval, time.Second)
	t.SuspectAfter = cmp.Or(t.SuspectAfter, defaultSuspicionDelay)
	return t
}

// Config holds what a Store needs from its node.
type Config struct {
	Self cluster.NodeID
	// Directory holds only this store's files.
	Directory string
	FS        vfs.FS
	Network   *transport.Network
	Cluster   cluster.Source
	Logger    *slog.Logger
	Tuning    Tuning
	// DiskDamage, which may be nil, is ready when other files on the disk were found damaged.
	DiskDamage <-chan struct{}
}

// Store is one node's share of the durable tier, and its client of the others.
type Store struct {
	config Config
	device *Device
	peers  *Peers
	// The admissions bound the requests that this node serves.
	reads, writes, delegations, checks *Admission
	// writeSlots bounds the blocks that this node is replicating.
	writeSlots chan struct{}
	// copyLatency is a moving average, in nanoseconds, of the time to store a copy.
	copyLatency atomic.Int64
	// hedgeBudget grows only with prompt reads, so hedges stop when the whole tier is slow.
	hedgeBudget admission.RetryBudget
	repairs     *repairQueue
	budget      *siteBudget
	// writeProbes paces the repairs of an unwritable disk.
	writeProbes *rate.Limiter
	// dropMutex orders the dropping of surplus copies with confirmations to other
	// nodes; see dropSurplusCopy.
	dropMutex sync.Mutex
	lastPass  atomic.Pointer[passResult]
	// processID is random, and tells a damageWitness of a restart.
	processID uint64
	witness   damageWitness
	// Each of the requests carries a channel that runProber closes.
	listRequests, sampleRequests chan chan struct{}
	// nextListedSubdirectory belongs to findDeletedFiles, and wraps at subdirectoryCount.
	nextListedSubdirectory uint8
	// sampleStalls has a shorter timeout than the disk's monitor, and affects only the status.
	sampleStalls StallMonitor

	servedReadCount, hedgedReadCount, fallbackWriteCount   atomic.Int64
	listedCount                                            atomic.Int64
	repairedCount, repairedBytes, droppedCount, scrubCount atomic.Int64

	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// Open loads the local blocks, registers the handlers and starts repair and scrub.
func Open(config Config) (*Store, error) {
	config.Tuning = config.Tuning.applyDefaults()
	// From version 5 on, no node that reads only flat files can open the directory again.
	device, err := openDevice(config.FS, config.Directory, func() bool { return config.Cluster.GetMap().GetClusterVersion() >= protocol.V5 })
	if err != nil {
		return nil, fmt.Errorf("open block directory %q: %w", config.Directory, err)
	}
	s := &Store{
		config: config, device: device,
		peers:          &Peers{self: config.Self, network: config.Network, source: config.Cluster, stalls: &device.stalls, minSuspicionDelay: config.Tuning.SuspectAfter},
		reads:          NewAdmission("read block", config.Tuning.MaxRunningReads, config.Tuning.MaxQueuedReads),
		writes:         NewAdmission("write block", 16, 64),
		delegations:    NewAdmission("replicate pack", 128, 64),
		checks:         NewAdmission("check blocks", 6, 1024),
		processID:      rand.Uint64(),
		witness:        damageWitness{processIDs: make(map[cluster.NodeID]uint64)},
		listRequests:   make(chan chan struct{}),
		sampleRequests: make(chan chan struct{}),
		writeSlots:     make(chan struct{}, maxRunningWrites),
		writeProbes:    rate.NewLimiter(rate.Every(writeProbeIntervals*config.Tuning.ReconcileInterval), 1),
		repairs:        newRepairQueue(config.Tuning),
		budget:         newSiteBudget(config.Tuning.SiteRepairMiBPerSecond << 20),
	}
	s.lastPass.Store(&passResult{})
	sample := device.index.sampleBlocks(startupSampleCount)
	ctx, stop := context.WithCancel(context.Background())
	s.lifetime, s.stop = ctx, stop
	s.registerHandlers()
	s.background.Go(func() { device.runPacer(ctx) })
	s.background.Go(func() { s.repairs.fetches.Run(ctx, s.MeasureQueueDelay) })
	s.background.Go(func() { s.runMigration(ctx) })
	s.background.Go(func() { s.runReconciler(ctx) })
	s.background.Go(func() { s.runScrubber(ctx) })
	s.background.Go(func() { runProber(ctx, s.listRequests, s.findDeletedFiles) })
	s.background.Go(func() { runProber(ctx, s.sampleRequests, s.verifySample) })
	s.background.Go(func() { s.runVerifier(ctx, sample) })
	for repairUrgency, count := range repairWorkerCounts {
		for range count {
			s.background.Go(func() { s.runRepairWorker(ctx, urgency(repairUrgency)) })
		}
	}
	return s, nil
}

// Close stops the background work and waits for the requests being served.
func (s *Store) Close() {
	s.stop()
	s.peers.isClosed.Store(true)
	s.background.Wait()
	s.reads.Close()
	s.delegations.Close()
	s.writes.Close()
	s.checks.Close()
	s.device.files.Close()
}

// GetPeers returns the store's failure detector.
func (s *Store) GetPeers() *Peers { return s.peers }
