package clientcore_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// slowLookups delays each lookup, and counts those that start while maxCount are in flight.
type slowLookups struct {
	object.Metadata
	maxCount           int64
	count, excessCount atomic.Int64
}

func (s *slowLookups) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (s *slowLookups) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	if s.count.Add(1) > s.maxCount {
		s.excessCount.Add(1)
	}
	time.AfterFunc(20*time.Millisecond, func() {
		s.count.Add(-1)
		s.Metadata.StartLookup(request, done)
	})
}

func TestReadsOfManyKeysAreQueuedAndReturnAllAttributes(t *testing.T) {
	var nodes []*slowLookups
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, next object.Metadata) object.Metadata {
		nodes = append(nodes, &slowLookups{Metadata: next, maxCount: 3 * clientwire.MaxReadCount})
		return nodes[len(nodes)-1]
	}})
	c := cluster.NewClient(t, 0)
	// The attributes of all keys exceed one reply.
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: "a", Value: strings.Repeat("v", 20_000)}}}
	var transaction clientcore.Transaction
	var reads []clientcore.ReadRequest
	for index := range clientwire.MaxReadCount {
		put := clientcore.Put(fmt.Sprint(index), clientcore.Bytes(nil)).WithAttributes(attributes, 0)
		transaction.Mutations = append(transaction.Mutations, put)
		reads = append(reads, clientcore.ReadRequest{Key: fmt.Sprint(index)})
	}
	require.NoError(t, getError(c.Commit(t.Context(), transaction)))
	var readers sync.WaitGroup
	for range 12 {
		readers.Go(func() {
			objects, err := c.ReadMany(t.Context(), reads...)
			assert.NoError(t, err)
			for _, found := range objects {
				assert.Len(t, found.Extended, 1)
			}
		})
	}
	readers.Wait()
	for _, node := range nodes {
		require.Zero(t, node.excessCount.Load(), "lookups above the limit")
	}
}
