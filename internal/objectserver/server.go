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
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/admission"
	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
	"tierstore.example/tierstore/internal/workerpool"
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
	defaultMaxCommits   = 4096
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
	GetDirectory func() *binding.Directory
	// IsServing reports whether the node can reach a serving metadata service.
	IsServing func() bool
	Storage   Storage
	// Secret signs tickets. All nodes share it and no client knows it.
	Secret     []byte
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Limits     Limits
}

// Server answers the clients of one node.
type Server struct {
	config  Config
	signer  ticketSigner
	metrics *metrics

	reads, commits, uploads, downloads *admission.Limiter
	// submissions paces the admitted transactions.
	submissions *admission.Pacer
	// transfers paces the uploads and the large reads. See admitUpload for uploadTurn.
	transfers  *admission.DelayLimiter
	uploadTurn *semaphore.Weighted
	// replyBuffers bounds the content that reads are assembling.
	replyBuffers *semaphore.Weighted

	ctx        context.Context
	cancel     context.CancelFunc
	deadlines  deadlineContexts
	workers    workerpool.Pool
	isDraining atomic.Bool

	inlineKeys *clientwire.RecentKeys
	turns      turnTable
	scans      scanTable
}

// New starts serving on config.Network.
func New(config Config) (*Server, error) {
	if len(config.Secret) < minSecretSize {
		return nil, fmt.Errorf("cluster secret has %d bytes, minimum %d: %w", len(config.Secret), minSecretSize, object.ErrInvalid)
	}
	limits := config.Limits
	bufferSize := cmp.Or(limits.MaxBufferMiB, defaultMaxBufferMiB) << 20
	if limits.MaxReads < 0 || limits.MaxCommits < 0 || bufferSize < clientwire.MaxReadSize {
		return nil, fmt.Errorf("limits %+v: counts must not be negative and max_buffer_mib must be at least %d: %w",
			limits, clientwire.MaxReadSize>>20, object.ErrInvalid)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Server{
		config:       config,
		signer:       config.Secret,
		reads:        admission.NewLimiter("reads", cmp.Or(limits.MaxReads, defaultMaxReads), bufferSize),
		commits:      admission.NewLimiter("commits", cmp.Or(limits.MaxCommits, defaultMaxCommits), bufferSize),
		uploads:      admission.NewLimiter("uploads", maxTransferCount, bufferSize),
		downloads:    admission.NewLimiter("downloads", defaultMaxReads, bufferSize),
		submissions:  admission.NewCommitPacer(),
		replyBuffers: semaphore.NewWeighted(bufferSize),
		inlineKeys:   clientwire.NewRecentKeys(time.Second),
		turns:        turnTable{queues: make(map[string]*turnQueue)},
		scans:        scanTable{sessions: make(map[uint64]*scanSession)},
	}
	s.transfers, s.uploadTurn = newTransferLimiter(bufferSize), semaphore.NewWeighted(1)
	s.metrics = newMetrics(s)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.deadlines = deadlineContexts{parent: s.ctx, origin: time.Now(), contexts: make(map[time.Duration]context.Context)}
	for method, handler := range map[transport.Method]transport.Handler{
		clientwire.MethodHello:       s.handleHello,
		clientwire.MethodReadValue:   newHandler(s, s.downloads, s.readValue),
		clientwire.MethodList:        newHandler(s, s.reads, s.listKeys),
		clientwire.MethodSnapshot:    newHandler(s, s.reads, s.getSnapshot),
		clientwire.MethodCommit:      s.handleCommit,
		clientwire.MethodUpload:      newHandler(s, s.uploads, s.uploadBlock),
		clientwire.MethodAcquireTurn: s.handleAcquireTurn,
		clientwire.MethodReleaseTurn: s.handleReleaseTurn,
		clientwire.MethodLocate:      newHandler(s, s.reads, s.locateObject),
		clientwire.MethodScan:        newHandler(s, s.reads, s.continueScan),
		clientwire.MethodRenew:       s.handleRenew,
		clientwire.MethodWatch:       s.handleWatch,
		clientwire.MethodUsage:       newHandler(s, s.reads, s.getUsage),
	} {
		config.Network.Handle(method, transport.AccessClient, s.withYield(handler))
	}
	config.Network.HandleTransient(clientwire.MethodRead, transport.AccessClient, s.withYield(s.handleRead))
	s.workers.Run(s.runCleanup)
	s.workers.Run(func() { s.transfers.Run(s.ctx, config.Storage.MeasureQueueDelay) })
	return s, nil
}

// Drain makes clients move to other nodes, and returns once the requests in
// flight have finished or ctx has ended.
func (s *Server) Drain(ctx context.Context) error {
	const pollInterval = 5 * time.Millisecond
	s.isDraining.Store(true)
	s.turns.grantAll()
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
	s.turns.grantAll()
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

func (s *Server) handleHello(request *transport.Request) {
	var hello clientwire.HelloRequest
	if !s.decodeRequest(request, &hello) {
		return
	}
	reply := clientwire.HelloReply{Node: s.config.Self, LogTime: s.config.Metadata.GetLogTime(), Prefix: request.Credential.Prefix, IsReadOnly: request.Credential.ReadOnly}
	switch err := s.checkServing(); {
	case hello.ProtocolVersion != clientwire.ProtocolVersion:
		request.Fail(fmt.Errorf("client protocol version %d is not supported, expected %d: %w",
			hello.ProtocolVersion, clientwire.ProtocolVersion, object.ErrInvalid))
	case err != nil || reply.LogTime == 0:
		request.Fail(cmp.Or(err, errNotServing))
	default:
		reply.LocalPartitions = getLocalPartitions(s.config.Cluster.GetMap(), s.config.Self)
		request.Reply(&reply)
	}
}

// getLocalPartitions returns clientwire.HelloReply.LocalPartitions. Where most of
// a site's nodes run no executor, it is nil, so that they share the site's load.
func getLocalPartitions(clusterMap *cluster.Map, id cluster.NodeID) []bool {
	self := clusterMap.GetNode(id)
	if self == nil || !self.Metadata || !clusterMap.IsActive(id) || !clusterMap.PrefersExecutors(self.Site) {
		return nil
	}
	isLocal := make([]bool, len(clusterMap.Partitions))
	for partition, nodes := range clusterMap.Partitions {
		isLocal[partition] = slices.Contains(nodes, id)
	}
	return isLocal
}
