package s3

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/admission"
	"tierstore.example/tierstore/internal/clock"
)

// Refusing a request costs a good part of serving a small one, and a refused
// connection sends its next request at once. So the endpoint delays connections
// instead: a request queues for maxQueueWait, and no SlowDown comes sooner than
// minSlowDownDelay. See journal/overload.md.
const (
	maxQueueWait     = 3 * time.Second
	minSlowDownDelay = time.Second
)

// newRequestLimiter bounds the requests in progress, so that they do not keep the
// processors from the heartbeats of the node that runs the endpoint.
func newRequestLimiter(maxRequests int64) *admission.DelayLimiter {
	const minRequests, initialRequests = 16, 128
	return admission.NewDelayLimiter("S3 requests", min(minRequests, maxRequests), min(initialRequests, maxRequests), maxRequests)
}

// runAdmitted calls serve once the request may run.
func (r *request) runAdmitted(startTime time.Time, serve func() error) error {
	if err := r.acquireRequestSlot(); err != nil {
		return err
	}
	err := func() error {
		defer r.requests.Release(1)
		return serve()
	}()
	if err != nil && r.status == 0 && convertError(err).code == codeSlowDown {
		// The queue is a cheaper place to wait than the store.
		r.requests.AdjustLimit(func(limit, inUse int64) int64 { return min(limit, inUse) * 15 / 16 })
		_ = clock.Sleep(r.Context(), minSlowDownDelay-time.Since(startTime)) // It fails if the client has disconnected.
	}
	return err
}

func (r *request) acquireRequestSlot() error {
	ctx, cancel := context.WithTimeout(r.Context(), maxQueueWait)
	defer cancel()
	// The connections bound the waiters.
	if r.requests.Acquire(ctx, 1, admission.NoMaxWait) != nil {
		limit, _ := r.requests.GetUsage()
		return newError(codeSlowDown, "requests in progress stayed at their limit for %v; it is now %d, and at most max_requests", maxQueueWait, limit)
	}
	return nil
}
