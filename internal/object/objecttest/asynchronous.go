package objecttest

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/object"
)

// TryLookupLeased implements object.Metadata. It grants no validity.
func (m *Metadata) TryLookupLeased(key string, _ time.Duration) (*object.Record, time.Duration, bool) {
	record, ok := m.TryLookup(key)
	return record, 0, ok
}

// StartLookup implements object.Metadata. It grants no validity.
func (m *Metadata) StartLookup(key string, at object.Timestamp, _ time.Duration, done func(object.LookupResult, error)) {
	go func() {
		record, tier, err := m.Lookup(context.Background(), key, at)
		done(object.LookupResult{Record: record, Tier: tier}, err)
	}()
}

// StartSubmit implements object.Metadata.
func (m *Metadata) StartSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	go func() { done(m.Submit(context.Background(), transaction)) }()
}
