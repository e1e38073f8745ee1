package router

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestH14ReadsOfASlowKeyShareOnlyUnsentLookups(t *testing.T) {
	const roundCount, readsPerRound = 10, 1000
	var revision, lookupCount atomic.Int64
	r, _ := startRouter(t, transport.MethodMetadataLookup, func(request *transport.Request) {
		lookupCount.Add(1)
		record := newRecord(object.Timestamp(revision.Load()))
		time.AfterFunc(20*time.Millisecond, func() { replyToLookup(request, record) })
	})
	var group sync.WaitGroup
	for range roundCount {
		expected, previousCount := object.Timestamp(revision.Add(1)), lookupCount.Load()
		var finishedCount atomic.Int64
		for range readsPerRound {
			group.Add(1)
			r.StartLookup(object.LookupRequest{Key: "key"}, func(result object.LookupResult, err error) {
				defer group.Done()
				finishedCount.Add(1)
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, result.Record.GetRevision(), expected)
			})
		}
		waitUntil(t, "a lookup arrives", func() bool { return lookupCount.Load() > previousCount || finishedCount.Load() > 0 })
	}
	group.Wait()
	assert.Less(t, lookupCount.Load(), int64(roundCount*readsPerRound/10))
}
