// Package service assembles a node's block store, cache tiers and background
// maintenance behind one interface.
package service

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/cache"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

const (
	// MaxBlockSize is the most bytes that WriteBlock accepts.
	MaxBlockSize = blockstore.MaxBlockSize
	// MaxReadLength is the most bytes that Read returns.
	MaxReadLength      = cache.MaxReadLength
	cacheDirectoryName = "cache"
)

// Tuning holds the settings of the three parts in one flat YAML section. Zero
// values are defaults.
type Tuning struct {
	Blocks      blockstore.Tuning  `yaml:",inline"`
	Cache       cache.Tuning       `yaml:",inline"`
	Maintenance maintenance.Tuning `yaml:",inline"`
}

// Validate returns an error that names the first setting that is out of range.
func (t *Tuning) Validate() error {
	for _, setting := range []struct {
		name       string
		value      any
		isNegative bool
	}{
		{"max_running_reads", t.Blocks.MaxRunningReads, t.Blocks.MaxRunningReads < 0},
		{"max_queued_reads", t.Blocks.MaxQueuedReads, t.Blocks.MaxQueuedReads < 0},
		{"repair_mib_per_second", t.Blocks.RepairMiBPerSecond, t.Blocks.RepairMiBPerSecond < 0},
		{"site_repair_mib_per_second", t.Blocks.SiteRepairMiBPerSecond, t.Blocks.SiteRepairMiBPerSecond < 0},
		{"site_restore_after", t.Blocks.SiteRestoreAfter, t.Blocks.SiteRestoreAfter < 0},
		{"disk_out_after", t.Blocks.DiskOutAfter, t.Blocks.DiskOutAfter < 0},
		{"reweight_after", t.Blocks.ReweightAfter, t.Blocks.ReweightAfter < 0},
		{"scrub_interval", t.Blocks.ScrubInterval, t.Blocks.ScrubInterval < 0},
		{"reconcile_interval", t.Blocks.ReconcileInterval, t.Blocks.ReconcileInterval < 0},
		{"destage_age", t.Maintenance.DestageAge, t.Maintenance.DestageAge < 0},
		{"collect_interval", t.Maintenance.CollectInterval, t.Maintenance.CollectInterval < 0},
		{"collect_grace", t.Maintenance.CollectGrace, t.Maintenance.CollectGrace < 0},
		{"collect_shard_mib", t.Maintenance.CollectShardMiB, t.Maintenance.CollectShardMiB < 0},
		{"compact_mib_per_second", t.Maintenance.CompactMiBPerSecond, t.Maintenance.CompactMiBPerSecond < 0},
		{"encode_age", t.Maintenance.EncodeAge, t.Maintenance.EncodeAge < 0},
		{"encode_mib_per_second", t.Maintenance.EncodeMiBPerSecond, t.Maintenance.EncodeMiBPerSecond < 0},
	} {
		if setting.isNegative {
			return fmt.Errorf("storage setting %s is %v, expected a positive value: %w", setting.name, setting.value, object.ErrInvalid)
		}
	}
	if delay := t.Blocks.SuspectAfter; delay < 0 || delay > blockstore.MaxSuspicionDelay {
		return fmt.Errorf("storage setting suspect_after is %v, expected a positive value of at most %v: %w", delay, blockstore.MaxSuspicionDelay, object.ErrInvalid)
	}
	return nil
}

// Metadata is what a Store needs of the metadata service.
type Metadata interface {
	maintenance.Metadata
	// GetHolders returns the nodes that have a binding of key.
	GetHolders(ctx context.Context, key string) ([]cluster.NodeID, error)
}

// Config holds what a Store needs from its node.
type Config struct {
	Self cluster.NodeID
	// Directory gets the subdirectories blocks and cache, unless BlockDisks and CacheDisk do.
	Directory  string
	FS         vfs.FS
	BlockDisks []blockstore.Disk
	CacheDisk  *blockstore.Disk
	// Owner is blockstore.Config.Owner.
	Owner    string
	Network  *transport.Network
	Cluster  cluster.Source
	Metadata Metadata
	Logger   *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// MemoryCacheBytes and DiskCacheBytes limit this node's tiers; zero disables one.
	MemoryCacheBytes, DiskCacheBytes int64
	// PartitionInlineBudget returns the inline bytes that one partition may hold.
	PartitionInlineBudget func() int64
	Tuning                Tuning
	// DiskDamage, which may be nil, is ready when other files on the disk were found damaged.
	DiskDamage <-chan struct{}
}

// Store is one node's storage. It is safe for concurrent use.
type Store struct {
	config      Config
	blocks      *blockstore.Store
	cache       *cache.Cache
	maintenance *maintenance.Service
	// checkMutex admits one check at a time.
	checkMutex sync.Mutex
	lifetime   context.Context
	stop       context.CancelFunc
	closeOnce  sync.Once
}

// Open loads the node's blocks, registers its handlers and starts its background work.
func Open(config Config) (*Store, error) {
	if err := config.Tuning.Validate(); err != nil {
		return nil, err
	}
	blocks, err := blockstore.Open(blockstore.Config{
		Self: config.Self, Directory: config.FS.PathJoin(config.Directory, blockstore.DirectoryName), FS: config.FS, Disks: config.BlockDisks, Owner: config.Owner,
		Network: config.Network, Cluster: config.Cluster, Logger: config.Logger, Tuning: config.Tuning.Blocks, DiskDamage: config.DiskDamage,
	})
	if err != nil {
		return nil, err
	}
	s := &Store{config: config, blocks: blocks}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	cacheDisk := blockstore.Disk{Directory: config.Directory, FS: config.FS}
	if config.CacheDisk != nil && config.CacheDisk.Directory != config.Directory {
		cacheDisk = *config.CacheDisk
		if err := config.FS.RemoveAll(config.FS.PathJoin(config.Directory, cacheDirectoryName)); err != nil {
			config.Logger.Warn("removing the disk cache from the data directory failed", "error", err)
		}
	}
	s.cache = cache.Open(cache.Config{
		Self: config.Self, Directory: cacheDisk.FS.PathJoin(cacheDisk.Directory, cacheDirectoryName), FS: cacheDisk.FS,
		Network: config.Network, Cluster: config.Cluster, Blocks: blocks, Logger: config.Logger,
		MemoryBytes: config.MemoryCacheBytes, DiskBytes: config.DiskCacheBytes, Tuning: config.Tuning.Cache,
	})
	s.maintenance = maintenance.Start(maintenance.Config{
		Self: config.Self, Cluster: config.Cluster, Metadata: config.Metadata, Network: config.Network, Blocks: blocks, Logger: config.Logger,
		PartitionInlineBudget: config.PartitionInlineBudget, Tuning: config.Tuning.Maintenance,
	})
	CheckProcedure.Handle(config.Network, s.Check)
	if config.Registerer != nil {
		if err := config.Registerer.Register(statusCollector{s}); err != nil {
			_ = s.Close() // Close always returns nil.
			return nil, fmt.Errorf("register storage metrics: %w", err)
		}
	}
	return s, nil
}

// Close stops the background work and waits for the requests being served. Every
// block is already durable, so it cannot fail; the result satisfies io.Closer.
func (s *Store) Close() error {
	s.closeOnce.Do(func() {
		s.stop()
		s.maintenance.Close()
		s.cache.Close()
		s.blocks.Close()
	})
	return nil
}

// WriteBlock stores 1 to MaxBlockSize bytes and returns once they are durable under
// I1. No transaction may introduce the extent after deadline. data is not retained.
func (s *Store) WriteBlock(ctx context.Context, data []byte, deadline object.Timestamp) (object.Extent, error) {
	return s.blocks.Write(ctx, data, deadline)
}

// WritePack is WriteBlock for the values of transactions that are about to be ordered.
func (s *Store) WritePack(ctx context.Context, data []byte, deadline object.Timestamp) (object.Extent, error) {
	return s.blocks.WritePack(ctx, data, deadline)
}

// Read returns the part of [offset, offset+length) that lies inside value, and the
// farthest tier that supplied any of it. Pass a record's whole value: cache units
// follow its extents, and the bytes after the range may be prefetched. The result
// must not be modified. ErrExpired means that a block of value was collected; a
// newer record of the same version refers to the same bytes elsewhere. key names the
// record, which decides where a small object is cached, or is empty.
func (s *Store) Read(ctx context.Context, key string, value object.Value, offset, length int64) ([]byte, object.Tier, error) {
	return s.cache.Read(ctx, key, value, offset, length)
}

// TryRead is Read from memory alone. It never blocks.
func (s *Store) TryRead(value object.Value, offset, length int64) ([]byte, bool) {
	return s.cache.TryRead(value, offset, length)
}

// StartRead is Read without a goroutine, or returns false. See cache.Cache.StartRead.
func (s *Store) StartRead(key string, value object.Value, offset, length int64, done func([]byte, object.Tier, error)) bool {
	return s.cache.StartRead(key, value, offset, length, done)
}

// LoadHomes is cache.Cache.LoadHomes.
func (s *Store) LoadHomes(ctx context.Context, key string, value object.Value, offset, length int64) (missingBytes int64, _ error) {
	return s.cache.LoadHomes(ctx, key, value, offset, length)
}

// MeasureQueueDelay is blockstore.Store.MeasureQueueDelay.
func (s *Store) MeasureQueueDelay(ctx context.Context) (time.Duration, bool) {
	return s.blocks.MeasureQueueDelay(ctx)
}

// PauseCacheWrites is cache.Cache.PauseDiskWrites.
func (s *Store) PauseCacheWrites() { s.cache.PauseDiskWrites() }

// NoteGrowth records an applied append or patch, so that an object that grows fast
// is destaged before it reaches a per-record limit. It never blocks.
func (s *Store) NoteGrowth(key string, inlineBytes int) { s.maintenance.NoteGrowth(key, inlineBytes) }

// DestageKey moves the inline bytes of key to the block store and merges its short
// extents, so that a write that hit a per-record limit can be retried.
func (s *Store) DestageKey(ctx context.Context, key string) error {
	return s.maintenance.DestageKey(ctx, key)
}

// ClearCaches empties this node's memory and disk tiers.
func (s *Store) ClearCaches() error { return s.cache.Clear() }

// RetainBlocks is maintenance.Service.RetainBlocks.
func (s *Store) RetainBlocks(ids []object.BlockID) error { return s.maintenance.RetainBlocks(ids) }
