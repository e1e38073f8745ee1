package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/transport"
)

// asyncReadTimeout is less than the time in which a silent node is suspected.
const asyncReadTimeout = 100 * time.Millisecond

// TryReadMany is one short attempt at ReadMany that never blocks, for an event
// loop. Each request must be IsOptional or at most 1 MiB long. Unless it returns
// false it calls done once, on another goroutine, which done must not block.
// After false or an error, use ReadMany, which retries and fails over.
func (c *Client) TryReadMany(requests []ReadRequest, done func([]Object, error)) bool {
	r := &readCall{startTime: clock.Now()}
	r.request.Reads, r.reply.Results = r.reads[:0], r.results[:0]
	for index := range requests {
		if requests[index].Length > clientwire.MaxDirectReadSize && !requests[index].IsOptional {
			return false
		}
		r.request.Reads = append(r.request.Reads, requests[index].getWireRead())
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
	setFlag(&e.wasUsed)
	e.requests.Go(clientwire.MethodRead, &r.request, asyncReadTimeout, func(payload []byte, err error) {
		if e.finishAttempt(trafficRead, sequence, err); err != nil {
			done(nil, err)
			return
		}
		c.pool.budget.RecordSuccess()
		done(c.decodeObjects(requests, r, payload))
	})
	return true
}

// finishAttempt frees the window of an attempt that has ended with err.
func (e *endpoint) finishAttempt(kind traffic, sequence int64, err error) {
	if err == nil || !errors.Is(err, transport.ErrNotSent) && !errors.Is(err, transport.ErrNoReply) {
		setFlag(&e.hasReplied)
	}
	e.backlog.Remove(sequence)
	e.windows[kind].Release(err != nil && errors.Is(err, ErrOverloaded))
}

func (c *Client) decodeObjects(requests []ReadRequest, r *readCall, payload []byte) ([]Object, error) {
	if err := codec.Decode(payload, &r.reply); err != nil {
		return nil, err
	} else if len(r.reply.Results) != len(requests) {
		return nil, fmt.Errorf("reply has %d results for %d reads: %w", len(r.reply.Results), len(requests), codec.ErrMalformed)
	}
	objects := make([]Object, len(requests))
	for index := range requests {
		result := &r.reply.Results[index]
		isShort := !requests[index].IsOptional && result.Info.Version != requests[index].KnownVersion &&
			int64(len(result.Data)) < min(requests[index].Length, result.Info.Size-requests[index].Offset)
		if result.IsDeferred || isShort {
			return nil, fmt.Errorf("key %q does not fit in the reply: %w", requests[index].Key, ErrTooLarge)
		}
		// Without content to fetch, the conversion neither blocks nor fails.
		objects[index], _ = c.newObject(context.Background(), &requests[index], result, r.startTime)
	}
	return objects, nil
}
