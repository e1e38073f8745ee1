package objectserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// commitTransaction submits until the transaction is decided. The node never
// evaluates a condition itself: another submission of the same ID may already
// have applied, and only the log knows (H1).
func (s *Server) commitTransaction(ctx context.Context, request *transport.Request, commit *clientwire.CommitRequest) (codec.Message, error) {
	const maxStaleBackoff = 50 * time.Millisecond
	start := time.Now()
	if err := checkCommit(request, commit); err != nil {
		return nil, err
	}
	if now := s.config.Metadata.GetLogTime(); now == 0 {
		return nil, errNotServing
	} else if commit.Deadline <= now || commit.Deadline > now.Add(clientwire.TransactionLifetime+clientwire.MaxClockError) {
		return &clientwire.CommitReply{IsDeadlineRefused: true}, nil
	}
	for staleCount := 0; ; staleCount++ {
		transaction, outcome, err := s.submitOnce(ctx, commit, staleCount > 0)
		if err == nil && outcome.Status != object.StatusStale {
			return s.finishCommit(ctx, transaction, outcome, start), nil
		}
		if err == nil {
			s.metrics.resubmitted.Inc()
			err = clientwire.Sleep(ctx, min(time.Duration(staleCount)*time.Millisecond, maxStaleBackoff))
			if err == nil {
				continue
			}
		} else if staleCount == 0 {
			return nil, err
		}
		// A stale submission is not recorded, so a duplicate of it may still apply.
		return nil, fmt.Errorf("transaction %x after a stale submission: %s: %w", commit.ID, err.Error(), object.ErrUnknownOutcome)
	}
}

func (s *Server) submitOnce(ctx context.Context, commit *clientwire.CommitRequest, wasStale bool) (*object.Transaction, object.Outcome, error) {
	transaction, err := s.prepareTransaction(ctx, commit, wasStale)
	if err != nil {
		return nil, object.Outcome{}, err
	}
	outcome, err := s.config.Metadata.Submit(ctx, transaction)
	return transaction, outcome, err
}

func (s *Server) finishCommit(ctx context.Context, transaction *object.Transaction, outcome object.Outcome, start time.Time) codec.Message {
	s.metrics.commitSeconds.Observe(time.Since(start).Seconds())
	reply := &clientwire.CommitReply{Outcome: outcome}
	if outcome.Status != object.StatusApplied {
		s.metrics.conflicts.Inc()
		if index := outcome.Index - len(transaction.Conditions); index < 0 && outcome.Index >= 0 {
			reply.FailedKey = transaction.Conditions[outcome.Index].Key
		} else if index >= 0 && index < len(transaction.Mutations) {
			reply.FailedKey = transaction.Mutations[index].Key
			reply.MayRetry = s.makeRoom(ctx, &transaction.Mutations[index], outcome.Status)
		}
		return reply
	}
	s.metrics.applied.Inc()
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		size := mutation.Value.GetInlineSize()
		if s.metrics.writtenBytes.Add(float64(size)); isInPlace(mutation) {
			s.config.Storage.NoteGrowth(mutation.Key, int(size))
		}
	}
	return reply
}

func isInPlace(mutation *object.Mutation) bool {
	return mutation.Kind == object.Append || mutation.Kind == object.Patch
}

// makeRoom destages an object that had too many inline bytes or extents for
// mutation, and reports whether a new transaction may succeed.
func (s *Server) makeRoom(ctx context.Context, mutation *object.Mutation, status object.Status) bool {
	if status != object.StatusBusy && (status != object.StatusTooLarge || !isInPlace(mutation)) {
		return false
	}
	// The outcome must reach the client in time even if destaging is stuck.
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	return s.config.Storage.DestageKey(ctx, mutation.Key) == nil || status == object.StatusBusy
}

func (s *Server) uploadBlock(ctx context.Context, request *transport.Request, upload *clientwire.UploadRequest) (codec.Message, error) {
	if err := checkWritable(request); err != nil {
		return nil, err
	}
	if size := len(upload.Data); size == 0 || size > clientwire.BlockSize {
		return nil, fmt.Errorf("block has %d bytes, expected 1..%d: %w", size, clientwire.BlockSize, object.ErrInvalid)
	}
	extent, err := s.writeBlock(ctx, upload.Data)
	if err != nil {
		return nil, err
	}
	s.metrics.writtenBytes.Add(float64(len(upload.Data)))
	return &s.signer.exportValue(object.Value{extent})[0], nil
}

func (s *Server) writeBlock(ctx context.Context, data []byte) (object.Extent, error) {
	now := s.config.Metadata.GetLogTime()
	if now == 0 {
		return object.Extent{}, errNotServing
	}
	extent, err := s.config.Storage.WriteBlock(ctx, data, now.Add(clientwire.UploadLifetime))
	if errors.Is(err, object.ErrUnknownOutcome) {
		// A block that nothing refers to has no effect.
		err = fmt.Errorf("%s: %w", err.Error(), object.ErrUnavailable)
	}
	if err != nil {
		return extent, fmt.Errorf("write a block of %d bytes: %w", len(data), err)
	}
	return extent, nil
}
