// Package service runs a replica.Replica in a real process: it supplies the
// clock, the network, the goroutines and the Pebble stores.
package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// backgroundPause leaves requests the processor for about twice as long as a step of a copy takes.
	backgroundPause   = time.Millisecond
	restartDelay      = time.Second
	leavePollInterval = 10 * time.Millisecond
)

// Config configures a Service.
type Config struct {
	Self cluster.NodeID
	// Initial lists the initial members.
	Initial *cluster.Map
	// Witnesses is that of replica.Config.
	Witnesses []cluster.NodeID
	Directory string
	FS        vfs.FS
	Network   *transport.Network
	// Reserve, unless it is nil, is the file system below FS, and the service sets its size.
	Reserve *diskio.ReserveFS
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Tuning     Tuning
	// InlineBudget is that of replica.Config. Zero selects DefaultInlineBudget.
	InlineBudget int64
	// MemoryLimit is the process's, and scales the caches. Zero selects 4 GiB.
	MemoryLimit int64
	// DiskDamage, which may be nil, is signalled without blocking when the log or a store is damaged.
	DiskDamage chan<- struct{}
}

// Service is the metadata role of one node. It is safe for concurrent use.
type Service struct {
	config       Config
	environment  *environment
	packs        packEnvironment
	stores       *pebbleStores
	current      atomic.Pointer[replica.Replica]
	restartCount prometheus.Counter
	stop         func()
	// failure is the last error that stopped the replica or kept it from opening.
	failure atomic.Pointer[failure]
	// replacedEntriesPath is a recent result of findReplacedEntries.
	replacedEntriesPath atomic.Pointer[string]
	// lastOpened keeps log time running through a restart of the replica. Only openReplica uses it.
	lastOpened *replica.Replica
}

type failure struct {
	err        error
	occurredAt time.Duration
}

// Start opens the replica in config.Directory and runs it until Close.
func Start(config Config) (*Service, error) {
	if err := config.Tuning.Validate(); err != nil {
		return nil, err
	}
	config.Tuning = config.Tuning.applyDefaults()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MemoryLimit = cmp.Or(config.MemoryLimit, defaultMemoryLimit)
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	if err := diskio.SyncDirectory(config.FS, config.FS.PathDir(config.Directory)); err != nil {
		return nil, err
	}
	s := &Service{
		config:      config,
		environment: &environment{network: config.Network, wakeups: make(chan struct{}, 1)},
		stores: &pebbleStores{
			fs: config.FS, directory: config.Directory, logger: config.Logger, damage: config.DiskDamage,
			cache: pebble.NewCache(config.MemoryLimit / 16),
		},
		restartCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tierstore_metadata_restarts_total", Help: "Restarts of the metadata replica after a log error.",
		}),
	}
	stageSeconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tierstore_metadata_commit_stage_seconds", Help: "Samples of the duration of each stage of a commit.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
	}, []string{"stage"})
	s.packs.observeStage = func(stage replica.Stage, duration time.Duration) {
		stageSeconds.WithLabelValues(string(stage)).Observe(duration.Seconds())
	}
	if config.Registerer != nil {
		config.Registerer.MustRegister(s.restartCount, stageSeconds, prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "tierstore_metadata_lock_seconds_total",
			Help: "Time for which the metadata replica's lock was held. A rate near 1 limits commits.",
		}, func() float64 { return s.GetStatus().LockTime.Seconds() }))
		s.registerPackMetrics()
	}
	s.measureSpace()
	s.replacedEntriesPath.Store(new(s.findReplacedEntries()))
	if err := s.openReplica(); err != nil {
		s.stores.cache.Unref()
		return nil, fmt.Errorf("open metadata replica in %s: %w", config.Directory, err)
	}
	config.Network.Handle(transport.MethodReplicaMessage, transport.AccessNode,
		func(request *transport.Request) { s.receiveMessage(request.From, request.Payload) })
	config.Network.Handle(transport.MethodCompressedReplicaMessage, transport.AccessNode,
		func(request *transport.Request) {
			payload, err := decompressMessage(request.Payload)
			if err != nil {
				config.Logger.Error("dropping a malformed message", "from", request.From, "error", err)
			} else {
				s.receiveMessage(request.From, payload)
			}
		})
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { s.superviseReplica(ctx) })
	group.Go(func() { s.governRecordCache(ctx) })
	group.Go(func() { s.monitorSpace(ctx) })
	group.Go(func() { s.watchReplacedEntries(ctx) })
	group.Go(func() { s.watchLog(ctx) })
	s.stop = sync.OnceFunc(func() {
		cancel()
		group.Wait()
		s.environment.workers.Close()
		s.stores.cache.Unref()
	})
	return s, nil
}

func (s *Service) receiveMessage(from cluster.NodeID, payload []byte) {
	if current := s.GetReplica(); current != nil {
		current.Receive(from, payload)
	}
}

// GetReplica returns the running replica, or nil during a restart and after Close.
func (s *Service) GetReplica() *replica.Replica { return s.current.Load() }

// GetStatus returns the replica's status, which is zero during a restart.
func (s *Service) GetStatus() (status replica.Status) {
	if current := s.GetReplica(); current != nil {
		status = current.GetStatus()
	}
	return status
}

// GetFailure returns why the replica or one of its executors has just stopped, or nil.
func (s *Service) GetFailure() error {
	if last := s.failure.Load(); last != nil && (s.GetReplica() == nil || clock.Now()-last.occurredAt < 3*restartDelay) {
		return last.err
	}
	if current := s.GetReplica(); current != nil {
		return current.GetExecutorFailure()
	}
	return nil
}

// IsReady reports whether the replica serves and has caught up in all its roles.
func (s *Service) IsReady() bool { return s.GetStatus().IsReady }

// Leave prepares a planned stop. It returns once the node is out of the roster
// and leads no group.
func (s *Service) Leave(ctx context.Context) error {
	for {
		if current := s.GetReplica(); current == nil || current.Leave() {
			return nil
		}
		if err := clock.Sleep(ctx, leavePollInterval); err != nil {
			return fmt.Errorf("leave the metadata roster: %w", err)
		}
	}
}

// Close stops the replica and closes its files.
func (s *Service) Close() { s.stop() }

func (s *Service) getLogDirectory() string { return s.config.FS.PathJoin(s.config.Directory, "log") }

// openReplica sets current. It discards a corrupt log, which makes the node a new voter.
func (s *Service) openReplica() error {
	config := replica.Config{
		Self: s.config.Self, Nodes: s.config.Initial.Nodes, Witnesses: s.config.Witnesses, PartitionCount: s.config.Tuning.Partitions,
		Environment: s.environment, Stores: s.stores, FS: s.config.FS, LogDirectory: s.getLogDirectory(),
		Logger: s.config.Logger, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		BatchInterval: s.config.Tuning.BatchInterval, BootstrapLogTime: getBootstrapLogTime(time.Now()),
		UsesGates: !s.config.Tuning.DisablesGates, ReplaceAfter: s.config.Tuning.ReplaceAfter, History: historyDuration, FlushInterval: flushInterval,
		RecordCacheSize: s.config.MemoryLimit / recordCacheDivisor, InlineBudget: cmp.Or(s.config.InlineBudget, DefaultInlineBudget),
		MaxDiskLookups: diskLookupsPerProcessor * runtime.GOMAXPROCS(0), ProcessorCount: runtime.GOMAXPROCS(0),
		Bindings:     getBindingConfig(s.config.Tuning.CacheCoherence, s.config.MemoryLimit/64),
		LogRetention: min(max(s.config.MemoryLimit/16, minLogRetention), maxLogRetention), SegmentSize: segmentSize, PageSize: pageSize,
		MaxLogLength: int(s.config.MemoryLimit / memoryPerLogEntry),
		Pause:        func() { time.Sleep(backgroundPause) }, GetDiskSpace: s.stores.getDiskSpace,
		Packs: &s.packs, ObserveStage: s.packs.observeStage,
		PackLimits: packing.Limits{
			MaxLogRate: int64(s.config.Tuning.MaxLogRate), Interval: s.config.Tuning.PackInterval,
			GuaranteedLogRate: packing.GetGuaranteedLogRate(int64(s.config.Tuning.VoterBandwidth)),
		},
	}
	opened, err := replica.New(config)
	if errors.Is(err, object.ErrCorrupt) {
		err = s.discardLog(err)
		if err == nil {
			opened, err = replica.New(config)
		}
	}
	if err != nil {
		return err
	}
	if s.lastOpened != nil {
		opened.ObserveLogTime(s.lastOpened.GetLogTime())
	}
	s.lastOpened = opened
	s.current.Store(opened)
	return nil
}

func (s *Service) discardLog(cause error) error {
	s.stores.reportDamage()
	s.config.Logger.Error("discarding the metadata log and rejoining as a new voter", "cause", cause, "copy", s.getLogDirectory()+discardedSuffix)
	return discardDirectory(s.config.FS, s.getLogDirectory())
}

// superviseReplica runs the replica, and reopens it after an error, until ctx ends.
func (s *Service) superviseReplica(ctx context.Context) {
	for {
		current := s.GetReplica()
		err := s.runTicks(ctx, current)
		if err != nil {
			// Close blocks for as long as the disk does.
			s.failure.Store(&failure{err, clock.Now()})
		}
		s.current.Store(nil)
		current.Close()
		if err == nil {
			return
		}
		if errors.Is(err, replica.ErrDiverged) {
			s.config.Logger.Error("metadata replica stopped until the node is restarted", "error", err)
			return
		}
		s.restartCount.Inc()
		if errors.Is(err, replica.ErrRolledBack) || errors.Is(err, object.ErrCorrupt) {
			err = s.discardLog(err)
			if err == nil {
				err = s.openReplica()
			}
		}
		for ; err != nil; err = s.openReplica() {
			s.failure.Store(&failure{err, clock.Now()})
			s.config.Logger.Error("metadata replica stopped", "error", err, "restart_delay", restartDelay)
			if clock.Sleep(ctx, restartDelay) != nil {
				return
			}
		}
	}
}

// watchLog notices the deletion of an idle log, until ctx ends.
func (s *Service) watchLog(ctx context.Context) {
	const interval = 100 * time.Millisecond
	for clock.Sleep(ctx, interval) == nil {
		if current := s.GetReplica(); current != nil {
			current.CheckLog()
		}
	}
}

// runTicks returns the error that stopped current, or nil when ctx ends.
func (s *Service) runTicks(ctx context.Context, current *replica.Replica) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		next := current.Tick()
		if err := current.GetError(); err != nil {
			return err
		}
		timer.Reset(next - s.environment.Now())
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-s.environment.wakeups:
		}
	}
}
