package mount

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestRenameReservesLargeDirectoryBesideWriter(t *testing.T) {
	// The reservations of so many files exceed object.MaxTransactionCost.
	const fileCount = 15_000
	var writer atomic.Pointer[clientcore.Client]
	var reservedCount atomic.Int64
	submit := func(transaction *object.Transaction, forward func() (object.Outcome, error)) (object.Outcome, error) {
		isMove := slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return mutation.Key == "moved/" })
		if isMove && reservedCount.Load() == 0 {
			must(writer.Load().Apply(t.Context(), clientcore.Append("big/0", clientcore.Bytes([]byte("x")))))
		}
		for index := range transaction.Mutations {
			if _, isReservation := transaction.Mutations[index].Attributes.GetExtended(object.ReservationAttribute); isReservation && !isMove {
				reservedCount.Add(1)
			}
		}
		return forward()
	}
	m, store := startMountWithFiles(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return forwardingMetadata{metadata, submit}
	}}, fileCount)
	writer.Store(store)
	check(t, unix.Rename(m.getPath("big"), m.getPath("moved")))
	m.expectContent("moved/14999", "14999")
	require.Greater(t, reservedCount.Load(), int64(fileCount))
}
