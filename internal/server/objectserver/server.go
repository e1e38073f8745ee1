// Package objectserver serves the client protocol on a node. It admits and
// authorizes requests, reads through the cache tiers, and prepares and submits
// transactions.
package objectserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/changefeed"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Limits bounds the work that one node accepts. Zero values are defaults.
type Limits struct {
	// MaxReads bounds the reads and listings that wait for another node or a disk.
	MaxReads int64 `yaml:"max_reads,omitempty"`
	// MaxCommits bounds the transactions in flight.
	MaxCommits int64 `yaml:"max_commits,omitempty"`
	// MaxBufferMiB bounds, separately, the content of the reads, the
	// transactions and the uploads in flight.
	MaxBufferMiB int64 `yaml:"max_buffer_mib,omitempty"`
}

const (
	defaultMaxReads     = 4096
	defaultMaxCommits   = 8192
	defaultMaxBufferMiB = 128
	maxTransferCount    = 256
)

// Config holds a server's dependencies.
type Config struct {
	Self     cluster.NodeID
	Network  *transport.Network
	Metadata object.Metadata
	Cluster  cluster.Source
	// GetDirectory, if not nil, returns the node's cache directory, or nil while it has none.
	GetDirectory func() *cachelease.Directory
	// IsServing reports whether the node can reach a serving metadata service.
	IsServing func() bool
	// FaultHints may be nil.
	FaultHints FaultHints
	Storage    Storage
	// Secrets verify capabilities, and the first signs them. All nodes share them and no client knows them.
	Secrets    [][]byte
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Limits     Limits
	// Audit may be nil.
	Audit *audit.Log
	// SpoolDirectory holds the unlinked files of scans. It defaults to os.TempDir.
	SpoolDirectory string
	// SlowLog and Hotspots may be nil. Their owner flushes and rotates them.
	SlowLog  *slowlog.Log
	Hotspots *hotspot.Tracker
}

// Server answers the clients of one node.
type Server struct {
	config   Config
	signer   capabilitySigner
	metrics  *metrics
	homes    cluster.HomeCache
	nodeList atomic.Pointer[clientwire.NodeList]

	slowReads, slowCommits *slowlog.Operation

	reads, commits, uploads, downloads *admission.Limiter
	// transfers paces the uploads and the large reads.
	transfers              *admission.DelayLimiter
	measureSchedulingDelay func(context.Context) (time.Duration, bool)
	// replyBuffers bounds the content that reads are assembling.
	replyBuffers *semaphore.Weighted
	// denseReaders bounds the requests that hold many extents.
	denseReaders *semaphore.Weighted
	// lookups bounds the lookups of the reads of many keys.
	lookups *admission.Semaphore

	ctx        context.Context
	cancel     context.CancelFunc
	deadlines  deadlineContexts
	workers    workerpool.Pool
	yielder    admission.Yielder
	isDraining atomic.Bool

	inlineKeys    *clientwire.RecentKeys
	advisoryLocks advisoryLockTable
	scans         scanTable
	feed          *changefeed.Feed
}

// New starts serving on config.Network.
func New(config Config) (*Server, error) {
	limits := config.Limits
	bufferSize := cmp.Or(limits.MaxBufferMiB, defaultMaxBufferMiB) << 20
	if limits.MaxReads < 0 || limits.MaxCommits < 0 || bufferSize < clientwire.MaxReadSize {
		return nil, fmt.Errorf("limits %+v: counts must not be negative and max_buffer_mib must be at least %d: %w",
			limits, clientwire.MaxReadSize>>20, object.ErrInvalid)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.SlowLog = cmp.Or(config.SlowLog, slowlog.New(config.Logger, 0))
	config.Hotspots = cmp.Or(config.Hotspots, hotspot.NewTracker(0))
	s := &Server{
		config:        config,
		reads:         admission.NewLimiter("reads", cmp.Or(limits.MaxReads, defaultMaxReads), bufferSize),
		commits:       admission.NewLimiter("commits", cmp.Or(limits.MaxCommits, defaultMaxCommits), bufferSize),
		uploads:       admission.NewLimiter("uploads", maxTransferCount, bufferSize),
		downloads:     admission.NewLimiter("downloads", defaultMaxReads, bufferSize),
		replyBuffers:  semaphore.NewWeighted(bufferSize),
		denseReaders:  semaphore.NewWeighted(maxDenseReaderCount),
		inlineKeys:    clientwire.NewRecentKeys(time.Second),
		advisoryLocks: advisoryLockTable{queues: make(map[string]*advisoryLockQueue)},
		scans:         scanTable{sessions: make(map[uint64]*scanSession)},
	}
	if err := s.SetSecrets(config.Secrets); err != nil {
		return nil, err
	}
	s.transfers = newTransferLimiter(bufferSize)
	s.measureSchedulingDelay = admission.MeasureSchedulingDelay
	s.metrics = newMetrics(s)
	s.slowReads, s.slowCommits = s.addOperation("read"), s.addOperation("commit")
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.feed = changefeed.New(s.ctx, config.Metadata.ReadEvents, eventBufferSize)
	s.lookups = admission.NewSemaphore("reads of many keys", maxLookupCount, maxLookupCount, maxLookupCount)
	s.deadlines = deadlineContexts{parent: s.ctx, origin: time.Now(), contexts: make(map[time.Duration]context.Context)}
	for method, handler := range map[transport.Method]transport.Handler{
		transport.MethodClientHello:               s.handleHello,
		transport.MethodClientReadValue:           newTaskHandler(s, s.addOperation("download"), s.downloads, s.readValue),
		transport.MethodClientReadLayout:          newHandler(s, s.addOperation("layout"), s.downloads, s.readLayout),
		transport.MethodClientRetainBlocks:        newHandler(s, s.addOperation("retain"), s.reads, s.retainBlocks),
		transport.MethodClientList:                newHandler(s, s.addOperation("list"), s.reads, s.listKeys),
		transport.MethodClientSnapshot:            newHandler(s, s.addOperation("snapshot"), s.reads, s.getSnapshot),
		transport.MethodClientCommit:              s.handleCommit,
		transport.MethodClientUpload:              newTaskHandler(s, s.addOperation("upload"), s.uploads, s.uploadBlock),
		transport.MethodClientAcquireAdvisoryLock: s.handleAcquireAdvisoryLock,
		transport.MethodClientReleaseAdvisoryLock: s.handleReleaseAdvisoryLock,
		transport.MethodClientLocate:              newHandler(s, s.addOperation("locate"), s.reads, s.locateObject),
		transport.MethodClientLoadHomes:           newHandler(s, s.addOperation("warmup"), s.downloads, s.loadHomes),
		transport.MethodClientScan:                newHandler(s, s.addOperation("scan"), s.reads, s.continueScan),
		transport.MethodClientUsage:               newHandler(s, s.addOperation("usage"), s.reads, s.getUsage),
		transport.MethodClientPolicies:            newHandler(s, s.addOperation("policies"), s.reads, s.getPolicies),
		transport.MethodClientReadEvents:          newHandler(s, nil, admission.NewLimiter("polls for events", maxEventReadCount, bufferSize), s.readEvents),
		transport.MethodClientPin:                 newHandler(s, s.addOperation("pin"), s.reads, s.changePin),
		transport.MethodClientFindFile:            newHandler(s, s.addOperation("find_file"), s.reads, s.findFile),

		transport.MethodClientDirectoryTimes: newHandler(s, s.addOperation("directory_times"), s.reads, s.getDirectoryTimes),
	} {
		config.Network.Handle(method, transport.AccessClient, s.withYield(handler))
	}
	config.Network.HandleTransient(transport.MethodClientRead, transport.AccessClient, s.withYield(s.handleRead))
	// Writes wait for the acknowledgements in these requests, so their reader does not yield.
	config.Network.Handle(transport.MethodClientRenew, transport.AccessClient, s.handleRenew)
	config.Network.Handle(transport.MethodClientPollInvalidations, transport.AccessClient, s.handlePollInvalidations)
	s.workers.Run(s.runCleanup)
	s.workers.Run(func() { s.transfers.Run(s.ctx, config.Storage.MeasureQueueDelay) })
	return s, nil
}

// Drain makes clients move to other nodes, and returns once the requests in
// flight have finished or ctx has ended.
func (s *Server) Drain(ctx context.Context) error {
	const pollInterval = 5 * time.Millisecond
	s.isDraining.Store(true)
	s.advisoryLocks.grantAll()
	for {
		count := s.reads.GetCount() + s.commits.GetCount() + s.uploads.GetCount() + s.downloads.GetCount()
		if count == 0 {
			return nil
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("drain with %d client requests in flight: %w", count, err)
		}
	}
}

// Close cancels the requests in flight and waits for them.
func (s *Server) Close() {
	s.isDraining.Store(true)
	s.advisoryLocks.grantAll()
	s.cancel()
	s.workers.Close()
}

var (
	errDraining   = fmt.Errorf("node is stopping: %w", object.ErrUnavailable)
	errNotServing = fmt.Errorf("node has no serving metadata service in reach; its site may be starting or cut off: %w", object.ErrUnavailable)
)

func (s *Server) checkServing() error {
	if s.isDraining.Load() {
		return errDraining
	}
	if !s.config.IsServing() {
		return errNotServing
	}
	return nil
}

func (s *Server) failRequest(request *transport.Request, err error) {
	isExplicit := errors.Is(err, object.ErrUnknownOutcome) || errors.Is(err, object.ErrUnavailable)
	if !isExplicit && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)) {
		err = fmt.Errorf("%w: %w", err, object.ErrUnavailable)
	}
	s.metrics.countFailure(err)
	s.sampleUsage(request, "", hotspot.Usage{Failures: 1})
	request.Fail(err)
}

// decodeRequest fails request and returns false if its payload is malformed.
func (s *Server) decodeRequest(request *transport.Request, message codec.Message) bool {
	err := decodePayload(request, message)
	if err != nil {
		s.failRequest(request, err)
	}
	return err == nil
}
