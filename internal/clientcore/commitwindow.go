package clientcore

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// newCommitWindow bounds the bytes of the large commits of a client.
func newCommitWindow() *admission.Pacer {
	return admission.NewPacer(admission.PacerConfig{
		Kind: "the client's large commits", Minimum: 128 << 10, Initial: 512 << 10, Maximum: 32 << 20,
		// This is above the time that a coordinator aims for.
		DrainTime: 250 * time.Millisecond, GetTime: clock.Now,
	})
}

// getInlineSize returns the bytes of keys and content that request puts into the log.
func getInlineSize(request *clientwire.CommitRequest) (size int64) {
	for index := range request.Mutations {
		mutation := &request.Mutations[index]
		size += int64(len(mutation.Key))
		for _, segment := range mutation.Value {
			size += int64(len(segment.Data))
		}
	}
	return size
}

// invokeCommit is pool.invoke inside the window. After an error from the window nothing was sent.
func (c *Client) invokeCommit(ctx context.Context, commit *call, size int64) error {
	if !admission.IsLargeCommit(int(size)) {
		return c.pool.invokeThrottled(ctx, &c.commitThrottle, commit)
	}
	// The wait uses at most half of the commit's time, and of its transaction's lifetime.
	maxWait := max(0, min(time.Until(commit.deadline), clientwire.TransactionLifetime)/2)
	if err := acquireWithin(ctx, c.commitWindow.Semaphore, size, maxWait); err != nil {
		return err
	}
	commit.bulkKind = bulkCommit
	sample := c.commitWindow.StartSample(size)
	err := c.pool.invoke(ctx, commit)
	c.commitWindow.FinishSample(sample, err == nil)
	return err
}
