package objectserver

import (
	"context"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

const (
	// unreservedStaleCount is the number of submissions whose byte conditions are stale before a node reserves their keys.
	// The first may only have lacked its hints.
	unreservedStaleCount = 2
	// maxWhollyReservedCount bounds the compared keys of a transaction that are all reserved at once.
	// Of more, only those that were stale are.
	maxWhollyReservedCount = 16
)

// readReserver keeps a transaction from starving while other transactions replace the stored bytes that it
// compares. Their hints are outdated after any such write, however quickly the node reads them.
type readReserver struct {
	reservation object.ReadReservation
	keys        []string
	staleCount  int
	// mayHold says that an acquisition may have applied.
	mayHold bool
}

// reserveReads follows a submission of transaction whose operation at staleIndex was stale.
// After a failure the next submission runs without a reservation.
func (c *commitCall) reserveReads(ctx context.Context, r *readReserver, transaction *object.Transaction, staleIndex int) {
	conditions := c.request.Conditions
	if staleIndex >= len(conditions) || conditions[staleIndex].Kind != object.IfBytes {
		return
	}
	r.staleCount++
	if r.staleCount < unreservedStaleCount || c.server.config.Network.GetClusterVersion() < protocol.V5 {
		return
	}
	r.keys = append(r.keys, conditions[staleIndex].Key)
	if needs := getNeededBytes(&object.Transaction{Conditions: conditions}); len(needs) <= maxWhollyReservedCount {
		for _, need := range needs {
			r.keys = append(r.keys, need.key)
		}
	}
	slices.Sort(r.keys)
	r.keys = slices.Compact(r.keys)
	r.reservation.Holder = c.request.ID
	r.reservation.IsExclusive = r.reservation.IsExclusive || transaction.Conditions[staleIndex].Kind == object.IfRevision
	outcome, err := c.submit(ctx, c.server.newReservationChange(r.keys, r.reservation.NewAcquisition))
	r.mayHold = r.mayHold || err != nil || outcome.Status == object.StatusApplied
}

// releaseReads does not wait for the outcome, because a reservation also expires.
func (c *commitCall) releaseReads(r *readReserver) {
	if r.mayHold {
		c.server.config.Metadata.StartSubmit(c.server.newReservationChange(r.keys, r.reservation.NewRelease), func(object.Outcome, error) {})
	}
}

func (s *Server) newReservationChange(keys []string, newMutation func(key string) object.Mutation) *object.Transaction {
	transaction := s.newTransaction()
	for _, key := range keys {
		transaction.Mutations = append(transaction.Mutations, newMutation(key))
	}
	return transaction
}
