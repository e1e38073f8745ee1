package objectserver

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/object"
)

// mutationCostBytes is the content that costs as much as applying one mutation.
const mutationCostBytes = 2 << 10

// startSubmit is Metadata.StartSubmit at the pace that the service sustains. The
// excess waits here, where it delays nothing else.
func (c *commitCall) startSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	s, cost := c.server, c.size+mutationCostBytes*int64(max(1, len(transaction.Mutations)))
	s.submissions.Enter(clock.GetUptime(), cost, func(err error) {
		if err != nil {
			done(object.Outcome{}, err)
			return
		}
		start := clock.GetUptime()
		s.config.Metadata.StartSubmit(transaction, func(outcome object.Outcome, err error) {
			s.submissions.Finish(start, clock.GetUptime(), cost, err)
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
