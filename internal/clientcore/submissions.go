package clientcore

import (
	"context"
	"errors"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

// A transaction with an unknown outcome may commit much later, but its version never exceeds its deadline. So if that has
// passed when the caller gets the error, every change that is made in response has a later version, and is not overwritten.

// commitEndMargin allows for an estimate of log time that is ahead of the clock of a stream's leader.
const commitEndMargin = 250 * time.Millisecond

// Submission identifies one attempt of a commit. It has no pointers, so it can lie in memory that outlives the process.
type Submission struct {
	id       object.TransactionID
	deadline object.Timestamp
}

// CommitControl applies to each commit under the result of WithCommitControl.
type CommitControl struct {
	// EndsAt is when the caller gives up, unless the client's timeout or the context's deadline is earlier. No commit
	// gets a later version than the log time then, and only the end of the context reports an unknown outcome earlier.
	EndsAt time.Time
	// OnSubmit, unless it is nil, precedes the sending of each attempt. The earlier ones can no longer apply.
	OnSubmit func(Submission)
}

type commitControlKey struct{}

// WithCommitControl is for a caller whose later changes other clients may follow without knowing of its commits.
func WithCommitControl(ctx context.Context, control CommitControl) context.Context {
	return context.WithValue(ctx, commitControlKey{}, &control)
}

// getCommitControl returns nil if ctx has none.
func getCommitControl(ctx context.Context) *CommitControl {
	control, _ := ctx.Value(commitControlKey{}).(*CommitControl)
	return control
}

// getRemainingTime takes the deadline of the client's call.
func (c *CommitControl) getRemainingTime(deadline time.Time) time.Duration {
	if c.EndsAt.IsZero() {
		return time.Until(deadline)
	}
	return min(time.Until(deadline), time.Until(c.EndsAt))
}

// newSubmission returns an attempt that starts at the log time now and has at most lifetime. c may be nil.
func (c *CommitControl) newSubmission(now object.Timestamp, lifetime time.Duration, deadline time.Time) (Submission, error) {
	if c != nil {
		lifetime = min(lifetime, c.getRemainingTime(deadline)-commitEndMargin)
	}
	if lifetime <= 0 {
		return Submission{}, errTimeout
	}
	submission := Submission{object.NewTransactionID(), now.Add(lifetime)}
	if c != nil && c.OnSubmit != nil {
		c.OnSubmit(submission)
	}
	return submission, nil
}

// delayUnknownOutcome precedes the return of err, the result of a commit. c may be nil.
func (c *CommitControl) delayUnknownOutcome(ctx context.Context, err error, deadline time.Time) {
	if c != nil && errors.Is(err, ErrUnknownOutcome) {
		_ = clock.Sleep(ctx, c.getRemainingTime(deadline))
	}
}

// NewUndecidedCommit returns the argument of CancelCommit for an attempt whose process has ended. It must have changed key.
func NewUndecidedCommit(submission Submission, key string) *UndecidedCommitError {
	return &UndecidedCommitError{cause: ErrUnknownOutcome, id: submission.id, deadline: submission.deadline, key: key, failedAt: time.Now()}
}
