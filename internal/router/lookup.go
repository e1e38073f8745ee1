package router

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/object"
)

// TryLookupLeased implements object.Metadata.
func (r *Router) TryLookupLeased(key string) (*object.Record, time.Duration, bool) {
	record, ok := r.TryLookup(key)
	return record, 0, ok
}

// StartLookup implements object.Metadata.
func (r *Router) StartLookup(key string, at object.Timestamp, _ bool, done func(object.LookupResult, error)) {
	go func() {
		record, tier, err := r.Lookup(context.Background(), key, at)
		done(object.LookupResult{Record: record, Tier: tier}, err)
	}()
}

// StartSubmit implements object.Metadata.
func (r *Router) StartSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	go func() { done(r.Submit(context.Background(), transaction)) }()
}
