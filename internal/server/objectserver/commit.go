package objectserver

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// commitCall is the state of one CommitRequest. The node never evaluates a
// condition itself: another submission of the same ID may already have applied,
// and only the log knows (H1).
type commitCall struct {
	task
	request clientwire.CommitRequest
}

// handleCommit submits without a worker unless the transaction is large or needs a read.
func (s *Server) handleCommit(request *transport.Request) {
	call := &commitCall{task: task{trace: startTrace(s.slowCommits, stagePreparation)}}
	if !call.admit(s, request, s.commits) {
		return
	}
	if admission.IsLargeCommit(len(request.Payload)) {
		call.finishOnWorker(errDraining, func(ctx context.Context) (codec.Message, error) {
			if refusal, err := call.decode(request); refusal != nil || err != nil {
				return refusal, err
			}
			return call.submitUntilDecided(ctx, 0)
		})
		return
	}
	if refusal, err := call.decode(request); refusal != nil || err != nil {
		call.finish(refusal, err)
		return
	}
	if len(call.request.GetSources()) == 0 && !needsFootprintCheck(&call.request) {
		transaction, err := s.prepareTransaction(s.ctx, &call.request)
		if err != nil {
			call.finish(nil, err)
			return
		}
		if len(s.getMissingBytes(transaction, false)) == 0 {
			call.startSubmit(transaction, func(outcome object.Outcome, err error) {
				call.finishSubmission(transaction, outcome, err)
			})
			return
		}
	}
	call.finishOnWorker(errDraining, func(ctx context.Context) (codec.Message, error) { return call.submitUntilDecided(ctx, 0) })
}

// decode returns a reply or an error if request must not be submitted.
func (c *commitCall) decode(request *transport.Request) (refusal codec.Message, _ error) {
	if err := decodePayload(request, &c.request); err != nil {
		return nil, err
	}
	if err := checkCommit(request, &c.request, c.server.config.Metadata.GetLogTime()); err != nil {
		return nil, err
	}
	if len(c.request.Mutations) > 0 {
		c.trace.key = c.request.Mutations[0].Key
	}
	if now, deadline := c.server.config.Metadata.GetLogTime(), c.request.Deadline; now == 0 {
		return nil, errNotServing
	} else if deadline <= now || deadline > now.Add(clientwire.TransactionLifetime+clientwire.MaxClockError) {
		return &clientwire.CommitReply{IsDeadlineRefused: true}, nil
	}
	return nil, nil
}

// startSubmit passes the request's checksum on to transaction, which has been prepared from it.
func (c *commitCall) startSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	transaction.Checksum = transaction.ComputeChecksum(nil)
	if c.request.IsDamaged() {
		c.server.config.Logger.Error("refusing a commit", "error", object.ErrDamagedTransaction)
		done(object.Outcome{}, object.ErrDamagedTransaction)
		return
	}
	c.trace.enterStage(stageLog)
	c.server.config.Metadata.StartSubmit(transaction, c.withAudit(transaction, done))
}

var errClosedAfterSubmission = fmt.Errorf("node stopped after it had submitted the transaction: %w", object.ErrUnknownOutcome)

// finishSubmission handles the outcome of the first submission without blocking.
func (c *commitCall) finishSubmission(transaction *object.Transaction, outcome object.Outcome, err error) {
	switch {
	case err != nil:
		c.finish(nil, err)
	case outcome.Status == object.StatusApplied || outcome.Status == object.StatusConflict:
		c.finish(c.newReply(c.server.ctx, transaction, outcome), nil)
	default:
		c.finishOnWorker(errClosedAfterSubmission, func(ctx context.Context) (codec.Message, error) {
			if outcome.Status == object.StatusStale {
				return c.submitUntilDecided(ctx, 1)
			}
			return c.newReply(ctx, transaction, outcome), nil
		})
	}
}

// submitUntilDecided continues after staleCount submissions that were stale.
func (c *commitCall) submitUntilDecided(ctx context.Context, staleCount int) (codec.Message, error) {
	var reserver readReserver
	defer c.releaseReads(&reserver)
	for ; ; staleCount++ {
		transaction, outcome, err := c.submitOnce(ctx, staleCount)
		switch {
		case err == nil && outcome.Status != object.StatusStale:
			return c.newReply(ctx, transaction, outcome), nil
		case err != nil && staleCount == 0:
			return nil, err
		case err != nil:
			// A stale submission is not recorded, so a duplicate of it may still apply.
			return nil, fmt.Errorf("transaction %x after a stale submission: %s: %w", c.request.ID, err.Error(), object.ErrUnknownOutcome)
		}
		c.reserveReads(ctx, &reserver, transaction, outcome.Index)
	}
}

func (c *commitCall) submitOnce(ctx context.Context, staleCount int) (transaction *object.Transaction, outcome object.Outcome, err error) {
	const maxStaleBackoff = 50 * time.Millisecond
	s := c.server
	if staleCount > 0 {
		c.trace.enterStage(stageRetry)
		s.metrics.resubmitted.Inc()
		err = clock.Sleep(ctx, min(time.Duration(staleCount-1)*time.Millisecond, maxStaleBackoff))
	}
	if err == nil {
		transaction, err = s.prepareTransaction(ctx, &c.request)
	}
	if err == nil {
		err = s.attachHints(ctx, transaction, staleCount > 0)
	}
	if err == nil {
		outcome, err = c.submit(ctx, transaction)
	}
	return transaction, outcome, err
}

// submit waits for the outcome even after ctx has ended, so that the call stays admitted.
func (c *commitCall) submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return object.Outcome{}, fmt.Errorf("transaction not submitted: %w", err)
	}
	type result struct {
		outcome object.Outcome
		err     error
	}
	results := make(chan result, 1)
	c.startSubmit(transaction, func(outcome object.Outcome, err error) {
		results <- result{outcome, err}
	})
	select {
	case finished := <-results:
		return finished.outcome, finished.err
	case <-c.server.ctx.Done():
		return object.Outcome{}, errClosedAfterSubmission
	}
}

// newReply does not block if the transaction was applied or had a conflict.
func (c *commitCall) newReply(ctx context.Context, transaction *object.Transaction, outcome object.Outcome) codec.Message {
	s := c.server
	s.metrics.commitSeconds.Observe((clock.GetUptime() - c.trace.startedAt).Seconds())
	reply := &clientwire.CommitReply{Outcome: outcome}
	if outcome.Status != object.StatusApplied {
		s.metrics.conflicts.Inc()
		if index := outcome.Index - len(transaction.Conditions); index < 0 && outcome.Index >= 0 {
			reply.FailedKey = transaction.Conditions[outcome.Index].Key
		} else if index >= 0 && index < len(transaction.Mutations) {
			reply.FailedKey = transaction.Mutations[index].Key
			reply.Outcome.Status, reply.MayRetry = s.destageAfterRefusal(ctx, &transaction.Mutations[index], outcome.Status)
		}
		s.sampleUsage(&c.origin, reply.FailedKey, hotspot.Usage{Writes: 1, Failures: 1})
		return reply
	}
	s.metrics.applied.Inc()
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		size := mutation.Value.GetInlineSize()
		s.metrics.writtenBytes.Add(float64(size))
		s.sampleUsage(&c.origin, mutation.Key, hotspot.Usage{Writes: 1, Bytes: float64(size)})
		s.noteGrowth(mutation, size)
	}
	return reply
}

func isInPlace(mutation *object.Mutation) bool {
	return mutation.Kind == object.Append || mutation.Kind == object.Patch
}
