package router

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// Submit implements object.Metadata.
func (r *Router) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return object.Outcome{}, fmt.Errorf("transaction not sent: %w: %w", err, object.ErrUnavailable)
	}
	var outcome object.Outcome
	errs := make(chan error, 1)
	r.StartSubmit(transaction, func(result object.Outcome, err error) {
		outcome = result
		errs <- err
	})
	select {
	case err := <-errs:
		return outcome, err
	case <-ctx.Done():
		return object.Outcome{}, newUnknownOutcome(ctx.Err())
	}
}

// newUnknownOutcome does not wrap cause, which would tell the caller that nothing was submitted (H1).
func newUnknownOutcome(cause error) error {
	return fmt.Errorf("transaction may be in the log (%s): %w", cause.Error(), object.ErrUnknownOutcome)
}

// isRecorded reports whether outcome also covers the other attempts of its transaction.
func isRecorded(outcome *object.Outcome) bool {
	return outcome.Status != object.StatusExpired && outcome.Status != object.StatusStale
}

// pendingSubmit is a transaction in flight. Every attempt sends the same bytes,
// which the executors deduplicate by transaction ID.
type pendingSubmit struct {
	firstAttempt
	router  *Router
	request submitRequest
	slots   cluster.SlotSet
	done    func(object.Outcome, error)
}

func (r *Router) newSubmit(transaction *object.Transaction) (*pendingSubmit, error) {
	if err := transaction.Validate(); err != nil {
		return nil, err
	}
	encoded := codec.Append(nil, transaction)
	if len(encoded) > object.MaxTransactionSize {
		return nil, fmt.Errorf("transaction has %d bytes, limit %d: %w", len(encoded), object.MaxTransactionSize, object.ErrTooLarge)
	}
	partitionCount, err := r.getPartitionCount()
	if err != nil {
		return nil, err
	}
	s := &pendingSubmit{router: r, request: submitRequest{Transaction: encoded}, slots: executor.GetVoters(transaction, partitionCount)}
	s.owner, s.startedAt, s.isSubmit = s, clock.Now(), true
	s.hedgeAt, s.isLarge = s.startedAt+slowHedgeDelay, len(encoded) >= minLargeSubmitBytes
	return s, nil
}

// StartSubmit implements object.Metadata.
func (r *Router) StartSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	s, err := r.newSubmit(transaction)
	if err != nil {
		done(object.Outcome{}, err)
		return
	}
	s.done = done
	defer r.firstAttempts.add(&s.firstAttempt)
	if local := r.getReplica(); local != nil {
		if _, _, err := local.GetExecutor(s.slots); err == nil {
			s.node = r.config.Self
			local.Submit(transaction, s.request.Transaction, s.acceptOutcome)
			return
		}
	}
	// The destagers, which end a full inline budget, submit locally and never get here.
	if err := r.submitBackoff.check(s.startedAt, len(s.request.Transaction)); err != nil {
		s.state.Store(attemptFinished)
		done(object.Outcome{}, err)
		return
	}
	if s.node = r.selectPeer(s.slots); s.node == 0 {
		s.startEscalation(false)
		return
	}
	r.config.Network.Go(s.node, transport.ClassRequest, methodSubmit, &s.request, requestTimeout, func(payload []byte, err error) {
		var outcome object.Outcome
		if err == nil {
			err = codec.Decode(payload, &outcome)
		}
		if errors.Is(err, object.ErrOverloaded) {
			s.recordWaste()
		}
		s.acceptOutcome(outcome, err)
	})
}

func (s *pendingSubmit) acceptOutcome(outcome object.Outcome, err error) {
	switch {
	case err != nil:
		if s.router.failAttempt(&s.firstAttempt, err) {
			s.done(object.Outcome{}, err)
		}
	case s.state.CompareAndSwap(attemptPending, attemptFinished) || isRecorded(&outcome) && s.finish():
		s.done(outcome, nil)
	}
}

func (s *pendingSubmit) recordWaste() {
	s.router.submitBackoff.recordWaste(clock.Now(), len(s.request.Transaction), len(s.router.GetMap().Nodes))
}

func (s *pendingSubmit) escalate(mayHaveExecuted bool) {
	s.recordWaste()
	var outcome object.Outcome
	submission := &call{
		method: methodSubmit, class: transport.ClassRequest, slots: s.slots, hedgeDelay: slowHedgeDelay, timeout: requestTimeout,
		request: &s.request, accept: decodeInto(&outcome), mayHaveExecuted: mayHaveExecuted,
	}
	_, isFirst, err := s.router.routeAfter(&s.firstAttempt, submission)
	if err == nil && submission.mayHaveExecuted && !isRecorded(&outcome) {
		err = fmt.Errorf("a duplicate submission ended with status %d", outcome.Status)
	}
	switch {
	case !isFirst:
	case err == nil:
		s.done(outcome, nil)
	case submission.mayHaveExecuted:
		s.done(object.Outcome{}, newUnknownOutcome(err))
	default:
		s.done(object.Outcome{}, err)
	}
}
