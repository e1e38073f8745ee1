package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestSubmissionEndsBeforeItsCall(t *testing.T) {
	const now, lifetime = object.Timestamp(0), clientwire.TransactionLifetime
	submit := func(control *CommitControl, timeout time.Duration) (Submission, error) {
		return control.newSubmission(now, lifetime, time.Now().Add(timeout), timeout)
	}
	long := new(CommitControl)
	submission, err := submit(long, time.Hour)
	require.NoError(t, err)
	require.Equal(t, now.Add(lifetime), submission.deadline)
	require.LessOrEqual(t, long.expiresAt, clock.Now()+lifetime+commitEndMargin, "an unknown outcome must not wait for the whole timeout")

	submission, err = submit(&CommitControl{EndsAt: time.Now().Add(lifetime)}, time.Hour)
	require.NoError(t, err)
	require.LessOrEqual(t, submission.deadline, now.Add(lifetime-commitEndMargin))

	_, err = submit(&CommitControl{EndsAt: time.Now().Add(commitEndMargin)}, time.Hour)
	require.ErrorIs(t, err, ErrUnavailable)
}
