package objectserver

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/object"
)

// A metadata service that is given more than it can apply falls behind on its
// heartbeats and leases too. So the excess waits here, where it delays nothing else.
const (
	targetCommitLatency          = 200 * time.Millisecond
	minPacedBytes, maxPacedBytes = 256 << 10, 4 << 20
	// mutationCostBytes is the content that costs as much as applying one mutation.
	mutationCostBytes = 2 << 10
)

// startSubmit is Metadata.StartSubmit at the pace that the service sustains.
func (c *commitCall) startSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	s, cost := c.server, c.size+mutationCostBytes*int64(max(1, len(transaction.Mutations)))
	s.submissions.Enter(clock.GetUptime(), cost, func(err error) {
		if err != nil {
			done(object.Outcome{}, err)
			return
		}
		start := clock.GetUptime()
		s.config.Metadata.StartSubmit(transaction, func(outcome object.Outcome, err error) {
			now := clock.GetUptime()
			if err != nil {
				start = now
			}
			s.submissions.Exit(now, cost, now-start)
			done(outcome, err)
		})
	})
}

// submit is the blocking form of startSubmit.
func (c *commitCall) submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return object.Outcome{}, fmt.Errorf("transaction not submitted: %w", err)
	}
	type result struct {
		outcome object.Outcome
		err     error
	}
	results := make(chan result, 1)
	c.startSubmit(transaction, func(outcome object.Outcome, err error) { results <- result{outcome, err} })
	select {
	case finished := <-results:
		return finished.outcome, finished.err
	case <-c.server.ctx.Done():
		return object.Outcome{}, errClosedAfterSubmission
	}
}
