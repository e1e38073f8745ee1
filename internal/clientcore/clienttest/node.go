package clienttest

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/server/objectserver"
)

// node is one server with its view of the metadata service.
type node struct {
	object.Metadata
	server       *objectserver.Server
	commitDelay  time.Duration
	isCutOff     atomic.Bool
	requestCount atomic.Int64
	// resumed is nil unless the node is paused.
	resumed atomic.Pointer[chan struct{}]
}

func (n *node) setPaused(isPaused bool) {
	if resumed := make(chan struct{}); isPaused {
		n.resumed.CompareAndSwap(nil, &resumed)
	} else {
		previous := n.resumed.Swap(nil)
		if previous != nil {
			close(*previous)
		}
	}
}

// isServing blocks while the node is paused. Every request passes through it or
// through TryLookup on its connection's reader goroutine.
func (n *node) isServing() bool {
	if resumed := n.resumed.Load(); resumed != nil {
		<-*resumed
	}
	return !n.isCutOff.Load()
}

func (n *node) TryLookup(request object.LookupRequest) (object.LookupResult, bool) {
	if !n.isServing() {
		return object.LookupResult{}, false
	}
	result, isKnown := n.Metadata.TryLookup(request)
	if isKnown {
		n.requestCount.Add(1)
	}
	return result, isKnown
}

func (n *node) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	n.requestCount.Add(1)
	outcome, err := n.Metadata.Submit(ctx, transaction)
	if err == nil && clock.Sleep(ctx, n.commitDelay) != nil {
		return object.Outcome{}, fmt.Errorf("submit transaction %x: %w", transaction.ID, object.ErrUnknownOutcome)
	}
	n.isServing()
	return outcome, err
}

func (n *node) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	n.requestCount.Add(1)
	n.Metadata.StartLookup(request, done)
}

// blockingSubmitter derives StartSubmit from Submit, so that a wrapper of the
// metadata service has one method to override.
type blockingSubmitter struct{ object.Metadata }

func (b blockingSubmitter) StartSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	const timeout = 3 * time.Second
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		done(b.Submit(ctx, transaction))
	}()
}
