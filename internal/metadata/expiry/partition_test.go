package expiry

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
	"tierstore.example/tierstore/internal/metadata/watermark"
	"tierstore.example/tierstore/internal/test/polltest"
)

// singleExecutor is a metadata service of one executor, whose time passes only in advanceTime.
type singleExecutor struct {
	object.Metadata
	t        *testing.T
	executor *executor.Executor
	service  *Service
	// intercept, unless it is nil, may delay or refuse a transaction of the service.
	intercept func(ctx context.Context, firstKey string) error

	mutex   sync.Mutex
	logTime time.Duration
	// jumpedTime is the part of logTime that has not passed on the local clock.
	jumpedTime time.Duration
}

func startSingleExecutor(t *testing.T) *singleExecutor {
	e, err := executor.Open(executor.Config{
		Partition: cluster.Partition{Count: 1}, Store: executortest.NewStore(), Stable: new(watermark.Watermark), CacheSize: 64 << 20,
	})
	require.NoError(t, err)
	m := &singleExecutor{t: t, executor: e, logTime: time.Hour}
	m.service = New(Config{
		Metadata: m, GetFirstExecutors: func() []*executor.Executor { return []*executor.Executor{e} },
		AdvanceLog: func(context.Context) (object.Timestamp, error) { return 0, nil }, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(m.service.tasks.Wait)
	m.advanceTime(tickInterval)
	return m
}

func (m *singleExecutor) GetLogTime() object.Timestamp {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return object.NewTimestamp(m.logTime)
}

func (m *singleExecutor) advanceTime(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for range duration / tickInterval {
		m.logTime += tickInterval
		m.service.elapsed.observe(m.logTime-m.jumpedTime, object.NewTimestamp(m.logTime), true)
	}
}

// StartLookup keeps the service from sharing its ages, which would count as an object.
func (*singleExecutor) StartLookup(_ object.LookupRequest, done func(object.LookupResult, error)) {
	done(object.LookupResult{}, object.ErrUnavailable)
}

func (m *singleExecutor) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if m.intercept != nil {
		if err := m.intercept(ctx, transaction.Mutations[0].Key); err != nil {
			return object.Outcome{}, err
		}
	}
	return m.execute(transaction.Mutations...)
}

func (m *singleExecutor) execute(mutations ...object.Mutation) (outcome object.Outcome, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.logTime += time.Microsecond
	closed := object.NewTimestamp(m.logTime)
	batch := []executor.Ordered{{
		Transaction: object.Transaction{ID: object.NewTransactionID(), Deadline: closed, Mutations: mutations}, Version: closed.GetPosition(0, 0),
	}}
	batch[0].SetRoute(1)
	m.executor.Enqueue([][]executor.Ordered{batch}, closed)
	for {
		output, err := m.executor.Run()
		for _, completion := range output.Completions {
			outcome = completion.Outcome
		}
		if err != nil || !output.HasMore {
			return outcome, err
		}
	}
}

func (m *singleExecutor) putKeys(name string, count int, expiry object.Expiry) {
	mutations := make([]object.Mutation, count)
	for index := range mutations {
		mutations[index].Key = fmt.Sprint(name, index)
		mutations[index].Attributes.SetExpiry(expiry)
	}
	_, err := m.execute(mutations...)
	require.NoError(m.t, err)
}

// tickUntilCount lets the service run, without the passing of time, until the executor has objectCount objects.
func (m *singleExecutor) tickUntilCount(objectCount int64) {
	m.t.Helper()
	polltest.Poller{Timeout: time.Minute, Interval: time.Millisecond}.WaitUntil(m.t, fmt.Sprint(objectCount, " objects remain"), func() bool {
		m.service.startDueTasks(m.t.Context(), m.GetLogTime())
		return m.executor.GetProgress().Usage.ObjectCount == objectCount
	})
}

func TestPassesMissNoDeadline(t *testing.T) {
	m := startSingleExecutor(t)
	var failure sync.Once
	m.intercept = func(context.Context, string) (err error) {
		failure.Do(func() { err = object.ErrUnavailable })
		return err
	}
	start := m.GetLogTime()
	m.putKeys("first", 3*batchLength, object.Expiry{TTL: time.Second})
	m.putKeys("second", 1, object.Expiry{TTL: time.Minute})
	m.putKeys("third", 1, object.Expiry{TTL: time.Hour})
	m.advanceTime(30 * time.Second)
	m.tickUntilCount(2)
	// A rename brings a deadline that the passes have left behind.
	m.putKeys("renamed", 1, object.Expiry{TTL: time.Second, Start: start})
	m.tickUntilCount(2)
	m.advanceTime(time.Minute)
	m.tickUntilCount(1)
}

func TestBacklogDoesNotDelayLaterDeadlines(t *testing.T) {
	const backlogLength = 5 * batchLength
	m, isReleased := startSingleExecutor(t), make(chan struct{})
	m.intercept = func(ctx context.Context, firstKey string) error {
		if firstKey != "hold0" {
			select {
			case <-isReleased:
			case <-ctx.Done():
			}
		}
		return nil
	}
	m.putKeys("backlog", backlogLength, object.Expiry{TTL: time.Second})
	m.putKeys("hold", 1, object.Expiry{TTL: time.Minute})
	m.advanceTime(30 * time.Second)
	m.tickUntilCount(backlogLength + 1)
	m.advanceTime(30*time.Second + recentWindow/2)
	m.tickUntilCount(backlogLength)
	close(isReleased)
	m.tickUntilCount(0)
}
