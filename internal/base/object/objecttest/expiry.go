package objecttest

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// scheduleExpiry deletes key at the deadline of written, if that has one. AdvanceLogTime
// does not hasten it, and no lifecycle rule is followed. The caller holds the mutex.
func (m *Metadata) scheduleExpiry(key string, replaced, written *object.Record) {
	expiry := written.GetEffectiveExpiry(key)
	if expiry.TTL == 0 || expiry == replaced.GetEffectiveExpiry(key) {
		return
	}
	time.AfterFunc(expiry.GetRemaining(m.getNow())+time.Millisecond, func() {
		// Nothing here can refuse the transaction.
		_, _ = m.Submit(context.Background(), &object.Transaction{
			ID: object.NewTransactionID(), Deadline: ^object.Timestamp(0), WallTime: time.Now().UnixNano(),
			Mutations: []object.Mutation{object.NewExpiryDeletion(key, expiry.Start)},
		})
	})
}
