package s3

import (
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
)

// Refusing a request costs a good part of serving a small one, and a refused
// connection sends its next request at once. So the endpoint delays connections
// instead: no SlowDown comes sooner than maxQueueWait. A request that is shed waits
// outside the queue, so the admitted ones stay quick. See journal/admission.md.
const maxQueueWait = 3 * time.Second

// newRequestLimiter bounds the requests in progress, so that they do not keep the
// processors from the heartbeats of the node that runs the endpoint.
func newRequestLimiter(maxRequests int64) *admission.DelayLimiter {
	const minRequests, initialRequests = 16, 128
	return admission.NewDelayLimiter("S3 requests", min(minRequests, maxRequests), min(initialRequests, maxRequests), maxRequests)
}

// runAdmitted calls serve once the request may run.
func (r *request) runAdmitted(startTime time.Time, serve func() error) error {
	err := r.runInRequestSlot(serve)
	if err != nil && r.status == 0 && convertError(err).code == codeSlowDown {
		_ = clock.Sleep(r.Context(), maxQueueWait-time.Since(startTime)) // It fails if the client has disconnected.
	}
	return err
}

func (r *request) runInRequestSlot(serve func() error) error {
	if r.requests.Acquire(r.Context(), 1, maxQueueWait) != nil {
		limit, _ := r.requests.GetUsage()
		return newError(codeSlowDown, "requests in progress reached their limit, now %d and at most max_requests", limit)
	}
	r.hasRequestSlot = true
	defer r.releaseRequestSlot()
	return serve()
}

func (r *request) releaseRequestSlot() {
	if r.hasRequestSlot {
		r.hasRequestSlot = false
		r.requests.Release(1)
	}
}
