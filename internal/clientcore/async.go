package clientcore

import (
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// asyncReadTimeout is less than the time in which a silent node is suspected.
	asyncReadTimeout = 100 * time.Millisecond
	// The caller repeats a read that times out, so in a slow site the timeout is asyncTimeoutFactor
	// times the median latency, up to maxAsyncReadTimeout.
	asyncTimeoutFactor, maxAsyncReadTimeout = 4, 500 * time.Millisecond
)

// getAsyncReadTimeout accepts a nil c.
func (c *recordCache) getAsyncReadTimeout() time.Duration {
	if c == nil {
		return asyncReadTimeout
	}
	return min(max(asyncTimeoutFactor*c.readLatency.get(), asyncReadTimeout), maxAsyncReadTimeout)
}

// TryReadMany is one short attempt at ReadMany that never blocks, for an event
// loop. Each request must be IsOptional or at most 1 MiB long. Unless it returns
// false it calls done once, on another goroutine, which done must not block.
// After false or an error, use ReadMany, which retries and fails over.
func (c *Client) TryReadMany(requests []ReadRequest, done func([]Object, error)) bool {
	for index := range requests {
		if requests[index].Length > clientwire.MaxDirectReadSize && !requests[index].IsOptional {
			return false
		}
	}
	if len(requests) == 0 {
		return false
	}
	c.pool.ensureMonitor()
	e := c.pool.chooseReadEndpoint(requests[len(requests)-1].Key, nil, false)
	if e == nil {
		return false
	}
	sequence, isAcquired := e.tryAcquire(trafficRead)
	if !isAcquired {
		return false
	}
	c.pool.ensureMonitor()
	setFlag(&e.wasUsed)
	// The caller may reuse its slice before the reply arrives.
	requests = slices.Clone(requests)
	r, _ := readCallPool.Get().(*readCall)
	r.firstChoice, r.target = e, e
	r.setReads(requests, 0, clock.Now())
	c.cache.prepareReads(r, requests)
	e.requests.Go(transport.MethodClientRead, &r.request, c.cache.getAsyncReadTimeout(), func(payload []byte, err error) {
		e.finishAttempt(trafficRead, sequence, err)
		if err != nil {
			done(nil, err)
			return
		}
		c.pool.budget.RecordSuccess()
		objects, err := c.decodeObjects(requests, r, payload)
		r.release()
		done(objects, err)
	})
	return true
}

// finishAttempt frees the window of an attempt that has ended with err.
func (e *endpoint) finishAttempt(kind traffic, sequence int64, err error) {
	if err == nil || !attempt.IsUnanswered(err) {
		setFlag(&e.hasReplied)
	}
	e.backlog.Remove(sequence)
	e.windows[kind].Release(0)
}

func (c *Client) decodeObjects(requests []ReadRequest, r *readCall, payload []byte) ([]Object, error) {
	if err := codec.Decode(payload, &r.reply); err != nil {
		return nil, err
	} else if len(r.reply.Results) != len(requests) {
		return nil, fmt.Errorf("reply has %d results for %d reads: %w", len(r.reply.Results), len(requests), codec.ErrMalformed)
	}
	c.cache.acceptReply(r, requests)
	objects := make([]Object, len(requests))
	for index := range requests {
		result := &r.reply.Results[index]
		isShort := !requests[index].IsOptional && result.Info.Version != requests[index].KnownVersion &&
			int64(len(result.Data)) < min(requests[index].Length, result.Info.Size-requests[index].Offset)
		objects[index] = convertResult(&requests[index], result, r.startTime)
		if result.IsDeferred || isShort || requests[index].needsLayoutOf(&objects[index]) {
			return nil, fmt.Errorf("key %q does not fit in the reply: %w", requests[index].Key, ErrTooLarge)
		}
	}
	return objects, nil
}
