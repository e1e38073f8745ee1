package client

import (
	"context"
	"errors"
	"time"

	"tierstore.example/tierstore/internal/admission"
	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
)

// Every byte of a commit is copied to nine voters over the links that heartbeats
// use, so the large commits of a client share a window that follows their latency.
// The other limits count requests, which is enough for small ones.
const (
	minWindowedCommitBytes = 16 << 10
	// The window grows beyond initialCommitWindow only while it is used.
	minCommitWindow, initialCommitWindow, maxCommitWindow = 128 << 10, 512 << 10, 32 << 20
	// targetCommitLatency is above the latency at which a node paces its own submissions.
	targetCommitLatency = 250 * time.Millisecond
)

func newCommitWindow() *admission.Semaphore {
	return admission.NewSemaphore("the client's large commits", minCommitWindow, initialCommitWindow, maxCommitWindow)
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
	if size < minWindowedCommitBytes {
		return c.pool.invoke(ctx, commit)
	}
	// The wait uses at most half of the commit's time, and of its transaction's lifetime.
	maxWait := max(0, min(time.Until(commit.deadline), clientwire.TransactionLifetime)/2)
	if err := acquireWithin(ctx, c.commitWindow, size, maxWait); err != nil {
		return err
	}
	defer c.commitWindow.Release(size)
	commit.bulkKind = bulkCommit
	start := clock.Now()
	err := c.pool.invoke(ctx, commit)
	isCongested := clock.Now()-start > targetCommitLatency || errors.Is(err, ErrOverloaded)
	c.commitWindow.AdjustLimit(func(limit, inUse int64) int64 {
		// Over one round trip, the window halves or grows by half.
		if isCongested {
			return limit - size/2
		}
		return min(limit+size/2, max(limit, initialCommitWindow, 2*inUse))
	})
	return err
}
