package router

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// Submit implements object.Metadata. Every attempt sends the same bytes, which
// the executors deduplicate by transaction ID.
func (r *Router) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if err := transaction.Validate(); err != nil {
		return object.Outcome{}, err
	}
	encoded := codec.Append(nil, transaction)
	if len(encoded) > object.MaxTransactionSize {
		return object.Outcome{}, fmt.Errorf("transaction has %d bytes, limit %d: %w", len(encoded), object.MaxTransactionSize, object.ErrTooLarge)
	}
	partitionCount, err := r.getPartitionCount()
	if err != nil {
		return object.Outcome{}, err
	}
	var outcome object.Outcome
	submission := &call{
		method: methodSubmit, class: transport.ClassRequest, slots: executor.GetRoute(transaction, partitionCount).Voters,
		hedgeDelay: slowHedgeDelay, timeout: requestTimeout, request: &submitRequest{Transaction: encoded}, accept: decodeInto(&outcome),
	}
	if _, err = r.route(ctx, submission); err == nil {
		// These two statuses are not recorded, so they do not cover the other attempts.
		if !submission.mayHaveExecuted || outcome.Status != object.StatusExpired && outcome.Status != object.StatusStale {
			return outcome, nil
		}
		err = fmt.Errorf("a duplicate submission ended with status %d", outcome.Status)
	}
	if submission.mayHaveExecuted {
		// The cause is not wrapped: it would tell the caller that nothing was submitted (H1).
		err = fmt.Errorf("transaction may be in the log (%s): %w", err.Error(), object.ErrUnknownOutcome)
	}
	return object.Outcome{}, err
}
