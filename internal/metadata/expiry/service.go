// Package expiry deletes the objects whose TTL has passed, and those that a lifecycle rule covers. It also advances the history windows.
//
// An expiry is an ordinary delete in the log. The first active executor of each partition finds the due
// keys in its index, and submits deletes that do nothing if a key has been renewed. So its view may lag, two nodes
// may overlap, and reads, leases and watches need no rule for expiry.
package expiry

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/namespace"
)

const (
	tickInterval = 100 * time.Millisecond
	// maxIdleTime bounds the age of the log's last batch while anything can expire. A restart of
	// the whole cluster sets log time back to that batch, which postpones every deadline.
	maxIdleTime = 10 * time.Second
	// A search pauses for searchPauseFactor times as long as each of its steps, because its node serves clients.
	searchPauseFactor = 3
)

// Config connects a Service to its node.
type Config struct {
	Metadata object.Metadata
	// GetFirstExecutors returns the local executors that are the first active ones of their partitions.
	GetFirstExecutors func() []*executor.Executor
	// IsMember reports whether the node holds its roster lease.
	IsMember func() bool
	// TakeStartJumps, unless it is nil, returns once the jumps of log time that preceded the first lease of the node's replica.
	TakeStartJumps func() object.TimeJumps
	// AdvanceLog appends a batch to the log.
	AdvanceLog func(context.Context) (object.Timestamp, error)
	Logger     *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Service is the part of expiry that runs on one metadata node.
type Service struct {
	config    Config
	store     store
	namespace *namespace.Namespace
	elapsed   elapsedClock
	tasks     sync.WaitGroup
	warnings  rate.Sometimes

	// Only Run uses these.
	jumps      jumpRecorder
	partitions map[*executor.Executor]*partitionTask
	lifecycles map[object.Timestamp]context.CancelFunc
	// lifecycleSlots bounds the directories that are listed at once.
	lifecycleSlots chan struct{}
	// sharedAt is the local time of the last shareAges, and couldExpire the last argument of shareAgesIfDue.
	sharedAt                                   time.Duration
	couldExpire                                bool
	isAdvancing, isSharing, isAdvancingWindows atomic.Bool

	deletionCount *prometheus.CounterVec
	delay         prometheus.Gauge
}

// New returns a service that does nothing until Run.
func New(config Config) *Service {
	s := &Service{
		config: config, store: store{config.Metadata}, warnings: rate.Sometimes{Interval: time.Minute},
		partitions: make(map[*executor.Executor]*partitionTask), lifecycles: make(map[object.Timestamp]context.CancelFunc),
		lifecycleSlots: make(chan struct{}, maxLifecyclePassCount), sharedAt: clock.Now(),
	}
	s.namespace = namespace.New(s.store)
	metrics := promauto.With(config.Registerer)
	s.deletionCount = metrics.NewCounterVec(prometheus.CounterOpts{
		Namespace: "tierstore", Subsystem: "expiry", Name: "deletions_total", Help: "Committed deletes of expired objects, including those that a renewal made void.",
	}, []string{"cause"})
	s.delay = metrics.NewGauge(prometheus.GaugeOpts{
		Namespace: "tierstore", Subsystem: "expiry", Name: "delay_seconds", Help: "Log time since the earliest deadline that this node has yet to handle.",
	})
	return s
}

// Run returns once ctx has ended and the service has stopped.
func (s *Service) Run(ctx context.Context) {
	defer s.tasks.Wait()
	for clock.Sleep(ctx, tickInterval) == nil {
		before, now, isMember := clock.Now(), s.config.Metadata.GetLogTime(), s.config.IsMember()
		after := clock.Now()
		s.elapsed.observe(after, now, isMember)
		s.jumps.addReading(clockReading{now, before, after, isMember})
		if isMember {
			s.recordJumpIfDue(ctx)
			s.startDueTasks(ctx, now)
		}
	}
}

// HasElapsed reports whether monotonic clocks have measured expiry.TTL since the commit at expiry.Start.
func (s *Service) HasElapsed(expiry object.Expiry) bool { return s.elapsed.hasElapsed(expiry) }

func (s *Service) startDueTasks(ctx context.Context, now object.Timestamp) {
	executors := s.config.GetFirstExecutors()
	maps.DeleteFunc(s.partitions, func(e *executor.Executor, task *partitionTask) bool {
		isEnded := !slices.Contains(executors, e)
		if isEnded {
			task.isEnded.Store(true)
		}
		return isEnded
	})
	var lifecycles, windows []*object.ActivePolicy
	earliest, applied := executor.Latest, now
	for _, e := range executors {
		if s.partitions[e] == nil {
			s.partitions[e] = &partitionTask{service: s, executor: e}
		}
		earliest, applied = min(earliest, s.partitions[e].startPassIfDue(ctx, now)), min(applied, e.GetApplied())
		if e.GetPartition().Index == 0 {
			lifecycles, windows = e.GetPolicies().GetPolicies(object.PolicyLifecycle), e.GetPolicies().GetPolicies(object.PolicyWindow)
		}
	}
	s.followLifecycles(ctx, lifecycles)
	s.followWindows(ctx, windows)
	// Zero is no deadline, but the start of an executor's first pass.
	if earliest != 0 {
		s.delay.Set(max(now.GetLogTime()-earliest.GetLogTime(), 0).Seconds())
	}
	canExpire := earliest != executor.Latest || len(lifecycles)+len(windows) > 0
	if len(executors) > 0 {
		// The first pass only finds out whether there is a deadline.
		s.shareAgesIfDue(ctx, canExpire && earliest != 0)
	}
	if canExpire && applied.Add(maxIdleTime) < now && s.isAdvancing.CompareAndSwap(false, true) {
		s.tasks.Go(func() {
			defer s.isAdvancing.Store(false)
			// The next attempt follows a failure soon enough.
			_, _ = s.config.AdvanceLog(ctx)
			_ = clock.Sleep(ctx, time.Second)
		})
	}
}

// commitDeletions deletes objects, and then the directories of rule that this leaves empty, as a client would.
func (s *Service) commitDeletions(ctx context.Context, conditions []object.Condition, deletions []object.Mutation, rule namespace.PruneRule) error {
	if err := s.store.commitMutations(ctx, conditions, deletions...); err != nil {
		return err
	}
	keys := make([]string, len(deletions))
	for index := range deletions {
		keys[index] = deletions[index].Key
	}
	// A failure leaves only an empty directory.
	_ = s.namespace.Prune(ctx, keys, rule)
	return nil
}

func (s *Service) logFailure(ctx context.Context, err error) {
	if ctx.Err() == nil {
		s.warnings.Do(func() { s.config.Logger.Warn("cannot delete expired objects; it will be retried", "error", err) })
	}
}
