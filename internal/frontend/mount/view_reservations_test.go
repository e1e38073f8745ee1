package mount

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// forwardingMetadata passes each transaction to submit.
type forwardingMetadata struct {
	object.Metadata
	submit func(transaction *object.Transaction, forward func() (object.Outcome, error)) (object.Outcome, error)
}

func (m forwardingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	return m.submit(transaction, func() (object.Outcome, error) { return m.Metadata.Submit(ctx, transaction) })
}

func TestViewWaitsForReservedDirectory(t *testing.T) {
	for name, testCase := range map[string]struct {
		// holderMutations end the reservation.
		holderMutations []clientcore.Mutation
		expectedErr     error
		expectedContent string
	}{
		"holder creates another name": {[]clientcore.Mutation{clientcore.Put("d/other", clientcore.Value{})}, nil, "view"},
		"holder creates the name":     {[]clientcore.Mutation{clientcore.Put("d/f", clientcore.Bytes([]byte("holder")))}, unix.ECANCELED, "holder"},
		"holder replaces the directory": {
			[]clientcore.Mutation{clientcore.Delete("d/"), clientcore.Put("d/", clientcore.Value{})}, unix.ECANCELED, "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			var holder atomic.Pointer[clientcore.Client]
			changeReservation := func(attribute clientcore.ExtendedAttribute) clientcore.Mutation {
				return clientcore.SetAttributes("d/", clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{attribute}}, 0)
			}
			// The holder ends its reservation just after the view's first attempt.
			submit := func(transaction *object.Transaction, forward func() (object.Outcome, error)) (object.Outcome, error) {
				if !slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return mutation.Key == "d/f" }) {
					return forward()
				}
				store := holder.Swap(nil)
				if store == nil {
					return forward()
				}
				outcome, err := forward()
				if outcome.Status == object.StatusApplied {
					t.Error("the view has created d/f in a reserved directory")
				}
				release := changeReservation(clientcore.ExtendedAttribute{Name: object.ReservationAttribute, Remove: true})
				must(store.Apply(t.Context(), append(testCase.holderMutations, release)...))
				return outcome, err
			}
			cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
				return forwardingMetadata{metadata, submit}
			}})
			m, store := startMountWithLongTimeout(t, cluster)
			check(t, os.Mkdir(m.getPath("d"), 0o755))
			view := m.begin("t")
			view.write("d/f", "view")
			now := must(store.List(t.Context(), clientcore.ListRequest{Prefix: "d/", Limit: 1})).Timestamp
			must(store.Apply(t.Context(), changeReservation(object.NewReservation(now.Add(object.MaxTransactionLifetime)))))
			holder.Store(store)
			require.ErrorIs(t, view.commit(), testCase.expectedErr)
			if testCase.expectedContent == "" {
				m.expectAbsent("d/f")
			} else {
				m.expectContent("d/f", testCase.expectedContent)
			}
		})
	}
}
