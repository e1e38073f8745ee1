package objecttest

import (
	"context"

	"tierstore.example/tierstore/internal/base/object"
)

// StartLookup implements object.Metadata. It grants no validity.
func (m *Metadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	go func() { done(m.lookUpRecord(request)) }()
}

// StartSubmit implements object.Metadata.
func (m *Metadata) StartSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	go func() { done(m.Submit(context.Background(), transaction)) }()
}
