package clientcore_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/polltest"
)

func TestTryReadManyMakesOneAttempt(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	version, err := store.PutBytes(t.Context(), "present", []byte("content"))
	if err != nil {
		t.Fatal(err)
	}
	type result struct {
		objects []clientcore.Object
		err     error
	}
	results := make(chan result, 1)
	done := func(objects []clientcore.Object, err error) { results <- result{objects, err} }
	if store.TryReadMany([]clientcore.ReadRequest{{Key: "present", Length: clientcore.ToEnd}}, done) {
		t.Error("TryReadMany accepted a read whose content it may have to fetch")
	}
	requests := []clientcore.ReadRequest{{Key: "absent"}, {Key: "present", Length: 100, IsOptional: true}}
	if !store.TryReadMany(requests, done) {
		t.Fatal("TryReadMany refused with an idle node")
	}
	if actual := <-results; actual.err != nil || actual.objects[0].Exists() || actual.objects[1].Version != version {
		t.Errorf("TryReadMany = %+v, expected an absent key and version %d", actual, version)
	}
	cluster.SetPaused(0, true)
	defer cluster.SetPaused(0, false)
	if store.TryReadMany(requests, done) {
		if actual := <-results; actual.err == nil {
			t.Errorf("TryReadMany on a paused node = %+v, expected an error", actual)
		}
	}
}

func TestTryReadManyDoesNotWaitForFetchSlots(t *testing.T) {
	store := clienttest.Start(t, clienttest.Options{}).NewClient(t, 0)
	_, err := store.PutBytes(t.Context(), "large", make([]byte, 2<<20))
	require.NoError(t, err)
	release, err := store.TakeFetchSlots(t.Context())
	require.NoError(t, err)
	defer release()
	var isAnswered atomic.Bool
	requests := []clientcore.ReadRequest{{Key: "large", Length: 256 << 10, Pin: true}}
	polltest.Poller{Timeout: 20 * time.Second, Interval: 100 * time.Millisecond}.WaitUntil(t, "an attempt succeeds", func() bool {
		store.TryReadMany(requests, func(objects []clientcore.Object, err error) {
			if err == nil && len(objects[0].Data) == 256<<10 {
				isAnswered.Store(true)
			}
		})
		return isAnswered.Load()
	})
}
