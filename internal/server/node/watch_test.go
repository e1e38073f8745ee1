package node_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

var watcherCountFlag = flag.Int("watchers", 100_000, "watchers of BenchmarkWatch, half of which are paused")

// It is not parallel, because nine nodes execute the transaction at once within the client's timeout.
func TestWatchOfIdleClusterAndLargestTransaction(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{})
	store, ctx := openClient(t, c.GetAdminConfigPath()), t.Context()
	watcher, err := store.Watch(ctx, "", 0)
	require.NoError(t, err)
	var puts []clientcore.Mutation
	for index := range 32_000 {
		puts = append(puts, clientcore.Put(fmt.Sprintf("%05d", index), clientcore.Bytes(nil)))
	}
	result, err := store.Apply(ctx, puts...)
	require.NoError(t, err)
	var batch clientcore.EventBatch
	for len(batch.Events) == 0 {
		batch, err = watcher.Next(ctx)
		require.NoError(t, err)
	}
	require.Equal(t, len(puts), len(batch.Events))
	require.Equal(t, clientcore.Event{Key: "31999", Version: result.Version}, batch.Events[len(puts)-1])

	watcher, err = store.Watch(ctx, "", 0)
	require.NoError(t, err)
	batch, err = watcher.Next(ctx)
	require.NoError(t, err)
	require.Empty(t, batch.Events)
	require.GreaterOrEqual(t, batch.Cursor, result.Version)
	_, err = store.Watch(ctx, "", 2)
	require.ErrorIs(t, err, clientcore.ErrExpired)
	_, err = store.Watch(ctx, "", result.Version.Add(time.Hour))
	require.ErrorIs(t, err, clientcore.ErrInvalid)
}

// watchLoad writes from every site to the prefixes of the watchers.
type watchLoad struct {
	mutex           sync.Mutex
	commitDurations []time.Duration
	acknowledgedAt  map[clientcore.Version]time.Time
}

func (l *watchLoad) run(b *testing.B, writers []*clientcore.Client, duration time.Duration) {
	const writersPerSite = 100
	l.commitDurations, l.acknowledgedAt = nil, make(map[clientcore.Version]time.Time)
	var group sync.WaitGroup
	for index, deadline := 0, time.Now().Add(duration); index < writersPerSite*len(writers); index++ {
		group.Go(func() {
			for count := 0; time.Now().Before(deadline); count++ {
				startedAt := time.Now()
				version, err := writers[index%len(writers)].PutBytes(b.Context(), fmt.Sprintf("seats/%d-", (index*331+count)%*watcherCountFlag), []byte("taken"))
				now := time.Now()
				assert.NoError(b, err)
				l.mutex.Lock()
				l.commitDurations, l.acknowledgedAt[version] = append(l.commitDurations, now.Sub(startedAt)), now
				l.mutex.Unlock()
			}
		})
	}
	group.Wait()
}

func reportPercentile(b *testing.B, name string, durations []time.Duration, percent int) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
}

// BenchmarkWatch measures commits without and with watchers, and the time from an acknowledgement to its event. Run it with -benchtime 1x.
func BenchmarkWatch(b *testing.B) {
	const duration, clientsPerSite = 10 * time.Second, 10
	c := localclustertest.Start(b, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips})
	var clients []*clientcore.Client
	for index := range 3 * (1 + clientsPerSite) {
		client, err := clientcore.Open(c.GetSiteOnlyConfigPath(index % 3))
		require.NoError(b, err)
		defer client.Close()
		clients = append(clients, client)
	}
	var load watchLoad
	load.run(b, clients[:3], duration/2)
	load.run(b, clients[:3], duration)
	reportPercentile(b, "unwatched-commit", load.commitDurations, 99)

	// A cursor inside a client's buffer needs no request.
	var start clientcore.Version
	for _, client := range clients[3:] {
		watcher, err := client.Watch(b.Context(), "seats/", 0)
		if err == nil {
			watcher, err = client.Watch(b.Context(), "seats/", watcher.GetCursor())
		}
		require.NoError(b, err)
		start = max(start, watcher.GetCursor())
	}
	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	receivedAt := make([]map[clientcore.Version]time.Time, *watcherCountFlag)
	for index := range receivedAt {
		watcher, err := clients[3+index/2%(3*clientsPerSite)].Watch(ctx, fmt.Sprintf("seats/%d-", index), start)
		require.NoError(b, err)
		if index%2 == 1 {
			continue
		}
		receivedAt[index] = make(map[clientcore.Version]time.Time)
		group.Go(func() {
			for batch, err := watcher.Next(ctx); ctx.Err() == nil && assert.NoError(b, err); batch, err = watcher.Next(ctx) {
				for _, event := range batch.Events {
					receivedAt[index][event.Version] = time.Now()
				}
			}
		})
	}
	load.run(b, clients[:3], duration)
	time.Sleep(time.Second)
	cancel()
	group.Wait()
	var delays []time.Duration
	for _, times := range receivedAt {
		for version, received := range times {
			delays = append(delays, received.Sub(load.acknowledgedAt[version]))
		}
	}
	require.InEpsilon(b, len(load.acknowledgedAt)/2, len(delays), 0.02)
	b.ReportMetric(float64(len(load.acknowledgedAt))/duration.Seconds(), "commits/s")
	reportPercentile(b, "commit", load.commitDurations, 99)
	reportPercentile(b, "event", delays, 50)
	reportPercentile(b, "event", delays, 99)
}
