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

// commitEndMargin allows for an estimate of log time that is ahead of the clock of a stream's leader. A very short timeout has a smaller one.
const commitEndMargin = 250 * time.Millisecond

// Submission identifies one attempt of a commit. It has no pointers, so it can lie in memory that outlives the process.
type Submission struct {
	id       object.TransactionID
	deadline object.Timestamp
}

// CommitControl applies to the commits under the result of WithCommitControl, which must not overlap.
type CommitControl struct {
	// EndsAt is when the caller gives up, unless the client's timeout or the context's deadline is earlier. No commit
	// gets a later version than the log time then, and only the end of the context reports an unknown outcome earlier.
	EndsAt time.Time
	// OnSubmit, unless it is nil, precedes the sending of each attempt. The earlier ones can no longer apply.
	OnSubmit func(Submission)

	// expiresAt is the clock time by which the deadline of the latest attempt has passed.
	expiresAt time.Duration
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

// newSubmission returns an attempt that starts at the log time now and has at most lifetime. It takes
// the deadline of the client's call and the client's timeout. c may be nil.
func (c *CommitControl) newSubmission(now object.Timestamp, lifetime time.Duration, deadline time.Time, timeout time.Duration) (Submission, error) {
	if c == nil {
		return Submission{object.NewTransactionID(), now.Add(lifetime)}, nil
	} else if !c.EndsAt.IsZero() && c.EndsAt.Before(deadline) {
		deadline = c.EndsAt
	}
	margin := min(commitEndMargin, timeout/4)
	if lifetime = min(lifetime, time.Until(deadline)-margin); lifetime <= 0 {
		return Submission{}, errTimeout
	}
	c.expiresAt = clock.Now() + lifetime + margin
	submission := Submission{object.NewTransactionID(), now.Add(lifetime)}
	if c.OnSubmit != nil {
		c.OnSubmit(submission)
	}
	return submission, nil
}

// delayUnknownOutcome precedes the return of err, the result of a commit. c may be nil.
func (c *CommitControl) delayUnknownOutcome(ctx context.Context, err error) {
	if c != nil && errors.Is(err, ErrUnknownOutcome) {
		_ = clock.Sleep(ctx, c.expiresAt-clock.Now())
	}
}

// NewUndecidedCommit returns the argument of CancelCommit for an attempt whose process has ended. It must have changed key.
func NewUndecidedCommit(submission Submission, key string) *UndecidedCommitError {
	return &UndecidedCommitError{cause: ErrUnknownOutcome, id: submission.id, deadline: submission.deadline, key: key, failedAt: time.Now()}
}
