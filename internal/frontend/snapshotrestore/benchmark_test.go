package snapshotrestore_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

var objectCountFlag = flag.Int("objects", 500_000, "objects that BenchmarkRestore restores")

// applyToAll commits the mutation of each object, in parallel transactions.
func applyToAll(b *testing.B, store *clientcore.Client, newMutation func(key string) clientcore.Mutation) {
	const batchLength, maxParallelCommits = 250, 32
	require.NoError(b, workerpool.ForEach(b.Context(), *objectCountFlag/batchLength, maxParallelCommits, func(ctx context.Context, batch int) error {
		mutations := make([]clientcore.Mutation, batchLength)
		for index := range mutations {
			mutations[index] = newMutation(fmt.Sprintf("bookings/%d/%d", batch/4, batch*batchLength+index))
		}
		return clientcore.RetryOverloaded(ctx, func() error { return getError(store.Apply(ctx, mutations...)) })
	}))
}

// BenchmarkRestore restores deleted objects of 1 KiB on nine processes with the default round trips. Run it with -benchtime 1x.
func BenchmarkRestore(b *testing.B) {
	cluster := localclustertest.Start(b, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips})
	store, err := clientcore.Open(cluster.GetAdminConfigPath())
	require.NoError(b, err)
	defer store.Close()
	content := make([]byte, 1<<10)
	rand.Read(content)
	applyToAll(b, store, func(key string) clientcore.Mutation { return clientcore.Put(key, clientcore.Bytes(content)) })
	startedAt := time.Now()
	require.NoError(b, getError(store.CreateSnapshot(b.Context(), "s", "bookings/")))
	createDuration := time.Since(startedAt)
	snapshot, err := store.OpenSnapshot(b.Context(), "s")
	require.NoError(b, err)
	for b.Loop() {
		b.StopTimer()
		applyToAll(b, store, clientcore.Delete)
		// The retained versions leave the executors' memory.
		time.Sleep(20 * time.Second)
		b.StartTimer()
		summary, err := snapshotrestore.Restore(b.Context(), snapshot, snapshotrestore.Options{})
		require.NoError(b, err)
		require.EqualValues(b, *objectCountFlag, summary.RestoredCount)
	}
	b.ReportMetric(float64(b.N**objectCountFlag)/b.Elapsed().Seconds(), "objects/s")
	b.ReportMetric(createDuration.Seconds()*1000, "create-ms")
	restored, err := store.Get(b.Context(), "bookings/0/7")
	require.NoError(b, err)
	require.Equal(b, content, restored.Data)
}
