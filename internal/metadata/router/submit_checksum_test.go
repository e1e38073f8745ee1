package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// A site has two executors of the partition, so the third node sends its transactions to another.
func TestNoCoordinatorSubmitsDamagedTransaction(t *testing.T) {
	_, routers := startServices(t, metadata.Tuning{Partitions: 1})
	for _, r := range routers[:3] {
		transaction := &object.Transaction{ID: object.NewTransactionID(), Deadline: r.GetLogTime().Add(10 * time.Second), Mutations: []object.Mutation{{Key: "seat0"}}}
		transaction.Checksum = transaction.ComputeChecksum(nil)
		transaction.Mutations[0].Key = "seat1"
		_, err := r.Submit(t.Context(), transaction)
		require.ErrorIs(t, err, object.ErrUnavailable, "node %d", r.config.Self)
	}
}

func TestRefusedTransactionIsSentAgainOnlyIfItIsIntact(t *testing.T) {
	for sentKey, expected := range map[string]error{"seat0": nil, "seat1": object.ErrDamagedTransaction} {
		var attemptCount atomic.Int32
		r, _ := startRouter(t, transport.MethodMetadataSubmit, func(request *transport.Request) {
			if attemptCount.Add(1) == 1 {
				request.Fail(object.ErrDamagedTransaction)
			} else {
				request.Reply(&object.Outcome{Status: object.StatusApplied})
			}
		})
		transaction := &object.Transaction{Mutations: []object.Mutation{{Key: "seat0"}}}
		transaction.Checksum = transaction.ComputeChecksum(nil)
		transaction.Mutations[0].Key = sentKey
		_, err := r.Submit(t.Context(), transaction)
		require.ErrorIs(t, err, expected, "key %s", sentKey)
	}
}
