package clientcore_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/server/objectserver"
	"tierstore.example/tierstore/internal/test/polltest"
)

var waitUntil = polltest.Poller{Timeout: 20 * time.Second, Interval: time.Millisecond}.WaitUntil

// submitHook substitutes Submit on every node.
type submitHook func(ctx context.Context, next object.Metadata, transaction *object.Transaction) (object.Outcome, error)

type hookedMetadata struct {
	object.Metadata
	hook submitHook
}

func (h hookedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	return h.hook(ctx, h.Metadata, transaction)
}

func wrapSubmit(hook submitHook) func(int, object.Metadata) object.Metadata {
	return func(_ int, metadata object.Metadata) object.Metadata { return hookedMetadata{metadata, hook} }
}

// startAdders adds to the key "count" and reads it until stop is called.
func startAdders(t *testing.T, c *clientcore.Client) (commitCount *atomic.Int64, stop func()) {
	commitCount = new(atomic.Int64)
	var isStopped atomic.Bool
	var adders sync.WaitGroup
	for range 8 {
		adders.Go(func() {
			for !isStopped.Load() {
				_, err := c.Apply(t.Context(), clientcore.Add("count", 1))
				if err == nil {
					_, err = c.Get(t.Context(), "count")
				}
				commitCount.Add(1)
				if err != nil {
					t.Errorf("request during a fault = %v", err)
					return
				}
			}
		})
	}
	return commitCount, sync.OnceFunc(func() {
		isStopped.Store(true)
		adders.Wait()
	})
}

func TestSiteFaultFailsNoRequestAndClientReturnsHome(t *testing.T) {
	for name, fault := range map[string]struct {
		begin, end func(*clienttest.Cluster, int)
	}{
		"kill":    {(*clienttest.Cluster).Kill, (*clienttest.Cluster).Restart},
		"pause":   {func(c *clienttest.Cluster, i int) { c.SetPaused(i, true) }, func(c *clienttest.Cluster, i int) { c.SetPaused(i, false) }},
		"cut off": {func(c *clienttest.Cluster, i int) { c.SetServing(i, false) }, func(c *clienttest.Cluster, i int) { c.SetServing(i, true) }},
		"drain": {func(c *clienttest.Cluster, i int) {
			if err := c.Drain(t.Context(), i); err != nil {
				t.Error(err)
			}
			c.Kill(i)
		}, (*clienttest.Cluster).Restart},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := clienttest.Start(t, clienttest.Options{NodesPerSite: 2, CommitDelay: 2 * time.Millisecond})
			c := cluster.NewClient(t, 0)
			commitCount, stop := startAdders(t, c)
			defer stop()
			awaitCommits := func() {
				target := commitCount.Load() + 100
				waitUntil(t, "commits continue", func() bool { return commitCount.Load() > target })
			}
			for nodeIndex := range 2 {
				awaitCommits()
				fault.begin(cluster, nodeIndex)
			}
			awaitCommits()
			fault.end(cluster, 1)
			target := cluster.GetRequestCount(1) + 100
			waitUntil(t, "the client returns to its site", func() bool { return cluster.GetRequestCount(1) > target })
			stop()
			requireContent(t, c, "count", fmt.Append(nil, commitCount.Load()))
		})
	}
}

func TestPinnedClientReportsRefusal(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	config := cluster.GetConfig(0)
	config.PinnedNodes = []string{"s0n0"}
	c := clienttest.Connect(t, config)
	putObject(t, c, "key", nil)
	cluster.SetServing(0, false)
	_, err := c.Get(t.Context(), "key")
	requireError(t, "Get from a cut-off node", err, clientcore.ErrUnavailable)
	_, err = c.Delete(t.Context(), "key")
	requireError(t, "Delete through a cut-off node", err, clientcore.ErrUnavailable)
	cluster.SetServing(0, true)
	requireContent(t, c, "key", nil)
	if count := cluster.GetRequestCount(1) + cluster.GetRequestCount(2); count != 0 {
		t.Errorf("other nodes served %d requests, expected 0", count)
	}
}

func incrementBookings(ctx context.Context, c *clientcore.Client, runCount *int) error {
	_, err := c.Update(ctx, func(tx *clientcore.Tx) error {
		*runCount++
		current, err := tx.Get(ctx, "bookings")
		if errors.Is(err, clientcore.ErrNotFound) {
			err = nil
		}
		tx.Put("bookings", append(current.Data, 'x'))
		return err
	})
	return err
}

func TestH1LostReplyAppliesOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		retryErr, expected error
		logTimeStep        time.Duration
	}{
		"the retry gets the recorded outcome": {nil, nil, 0},
		"the retry is rejected":               {object.ErrOverloaded, clientcore.ErrUnknownOutcome, 0},
		"the retry is refused":                {object.ErrUnavailable, clientcore.ErrUnknownOutcome, 0},
		"the retry looks doomed":              {object.ErrConflict, clientcore.ErrUnknownOutcome, 0},
		"the retry is late":                   {nil, clientcore.ErrUnknownOutcome, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			var cluster atomic.Pointer[clienttest.Cluster]
			var submitCount atomic.Int64
			cluster.Store(clienttest.Start(t, clienttest.Options{WrapMetadata: wrapSubmit(
				func(ctx context.Context, next object.Metadata, transaction *object.Transaction) (object.Outcome, error) {
					if submitCount.Add(1) == 1 {
						_, _ = next.Submit(ctx, transaction)
						cluster.Load().Metadata.AdvanceLogTime(testCase.logTimeStep)
						return object.Outcome{}, object.ErrUnknownOutcome
					} else if testCase.retryErr != nil {
						return object.Outcome{}, testCase.retryErr
					}
					return next.Submit(ctx, transaction)
				})}))
			config := cluster.Load().GetConfig(0)
			config.Timeout = 2 * time.Second
			c, runCount := clienttest.Connect(t, config), 0
			err := incrementBookings(t.Context(), c, &runCount)
			requireError(t, "Update", err, testCase.expected)
			if runCount != 1 || testCase.retryErr != nil && errors.Is(err, testCase.retryErr) {
				t.Errorf("update ran %d times and returned %v; expected one run and no definite error", runCount, err)
			}
			requireContent(t, c, "bookings", []byte("x"))
		})
	}
}

func TestH1FailureAfterAStaleSubmissionIsUnknown(t *testing.T) {
	var submitCount atomic.Int64
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: wrapSubmit(
		func(context.Context, object.Metadata, *object.Transaction) (object.Outcome, error) {
			if submitCount.Add(1) == 1 {
				return object.Outcome{Status: object.StatusStale}, nil
			}
			return object.Outcome{}, object.ErrTooLarge
		})})
	_, err := cluster.NewClient(t, 0).Delete(t.Context(), "key")
	requireError(t, "Delete", err, clientcore.ErrUnknownOutcome)
}

func TestCancelledCommitIsUnknownAndWrongClockIsCorrected(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c := cluster.NewClient(t, 0)
	_, err := c.GetLogTime(t.Context())
	requireError(t, "GetLogTime", err, nil)
	cluster.Metadata.AdvanceLogTime(time.Hour)
	putObject(t, c, "key", nil)
	for nodeIndex := range 3 {
		cluster.SetPaused(nodeIndex, true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = c.Delete(ctx, "key")
	requireError(t, "Delete through paused nodes", err, clientcore.ErrUnknownOutcome)
}

func TestOverloadRejectsExplicitlyWithinTheRetryBudget(t *testing.T) {
	const maxCommits, requestCount = 4, 2000
	release := make(chan struct{})
	var admittedCount, rejectedCount atomic.Int64
	cluster := clienttest.Start(t, clienttest.Options{Limits: objectserver.Limits{MaxCommits: maxCommits}, WrapMetadata: wrapSubmit(
		func(ctx context.Context, next object.Metadata, transaction *object.Transaction) (object.Outcome, error) {
			admittedCount.Add(1)
			<-release
			return next.Submit(ctx, transaction)
		})})
	config := cluster.GetConfig(0)
	config.PinnedNodes, config.Timeout = []string{"s0n0"}, time.Minute
	c := clienttest.Connect(t, config)
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			if _, err := c.Apply(t.Context(), clientcore.Add("count", 1)); errors.Is(err, clientcore.ErrOverloaded) {
				rejectedCount.Add(1)
			} else if err != nil {
				t.Errorf("Apply = %v, expected success or ErrOverloaded", err)
			}
		})
	}
	waitUntil(t, "the excess is rejected", func() bool { return rejectedCount.Load() == requestCount-maxCommits })
	_, err := c.Stat(t.Context(), "other")
	requireError(t, "read while commits are saturated", err, clientcore.ErrNotFound)
	close(release)
	requests.Wait()
	requireContent(t, c, "count", fmt.Append(nil, maxCommits))
	putObject(t, c, "after", nil)
}

func TestSuccessiveCallsShareOneTimeoutDuringAnOutage(t *testing.T) {
	const callCount, callTimeout = 200, clientcore.DefaultTimeout / 2
	cluster := clienttest.Start(t, clienttest.Options{})
	c := cluster.NewClient(t, 0)
	put := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		_, err := c.PutBytes(ctx, "key", []byte("value"))
		return err
	}
	for node := range 3 {
		cluster.Kill(node)
	}
	failsAtOnce := func() bool {
		err := put()
		require.ErrorIs(t, err, clientcore.ErrUnavailable)
		return !errors.Is(err, context.DeadlineExceeded)
	}
	// The client counts only the time in which it runs. TestSimulatedCallsOfALongOutageFailAtOnce bounds that time.
	polltest.Poller{Timeout: time.Minute}.WaitUntil(t, "a call fails at once", failsAtOnce)
	for index := range callCount {
		require.True(t, failsAtOnce(), "call %d has waited for the timeout of %v", index, callTimeout)
	}
	for node := range 3 {
		cluster.Restart(node)
	}
	waitUntil(t, "a commit after the outage", func() bool { return put() == nil })
}
