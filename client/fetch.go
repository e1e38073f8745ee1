package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/codec"
)

const (
	minFetchSize = 256 << 10
	// maxFetchSize is the range of one request of a large read.
	maxFetchSize = 2 << 20
	// maxParallelFetches bounds the requests in flight of one large read.
	maxParallelFetches = 8
)

// fetchSegments returns the bytes of at most clientwire.MaxReadSize of a layout.
func (c *Client) fetchSegments(ctx context.Context, segments clientwire.Value) ([]byte, Tier, error) {
	if segments.IsLocal() {
		data, _ := segments.GetExtents().GetBytes()
		return data, TierMemory, nil
	}
	size := segments.GetSize()
	if size >= minFetchSize {
		if err := c.fetchSlots.acquire(ctx); err != nil {
			return nil, 0, err
		}
		defer c.fetchSlots.release()
	}
	var reply clientwire.DataReply
	if err := c.pool.invoke(ctx, &call{method: clientwire.MethodReadValue, traffic: trafficBulk, request: &segments, reply: &reply}); err != nil {
		return nil, 0, err
	}
	if int64(len(reply.Data)) != size {
		return nil, 0, fmt.Errorf("reply has %d bytes, expected %d: %w", len(reply.Data), size, codec.ErrMalformed)
	}
	return reply.Data, reply.Tier, nil
}

// fetchInto fills buffer with the bytes of segments, in parallel.
func (c *Client) fetchInto(ctx context.Context, buffer []byte, segments clientwire.Value) (farthest Tier, _ error) {
	if size := segments.GetSize(); size != int64(len(buffer)) {
		return 0, fmt.Errorf("layout has %d bytes, expected %d: %w", size, len(buffer), codec.ErrMalformed)
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelFetches)
	for offset := 0; offset < len(buffer); offset += maxFetchSize {
		group.Go(func() error {
			data, tier, err := c.fetchSegments(ctx, segments.Slice(int64(offset), maxFetchSize))
			copy(buffer[offset:], data)
			mutex.Lock()
			defer mutex.Unlock()
			farthest = max(farthest, tier)
			return err
		})
	}
	err := group.Wait()
	return farthest, err
}

// ReadValue returns the content of value, for example of an uncommitted upload.
// It fails with ErrConflict if the source of a CopyOf has changed.
func (c *Client) ReadValue(ctx context.Context, value Value) ([]byte, error) {
	if size := value.GetSize(); size > MaxGetSize {
		return nil, fmt.Errorf("value has %d bytes, limit %d: %w", size, int64(MaxGetSize), ErrTooLarge)
	}
	buffer := make([]byte, value.GetSize())
	remainder, segments := buffer, value.segments
	for len(segments) > 0 {
		count := slices.IndexFunc(segments, func(segment clientwire.Segment) bool { return segment.Source != nil })
		if count < 0 {
			count = len(segments)
		}
		run := segments[:max(count, 1)]
		part := remainder[:run.GetSize()]
		if count > 0 {
			if _, err := c.fetchInto(ctx, part, run); err != nil {
				return nil, err
			}
		} else {
			source := run[0].Source
			object, err := c.readOne(ctx, &ReadRequest{Key: source.Key, Offset: run[0].Offset, Length: run[0].Length})
			if err != nil {
				return nil, err
			}
			if object.Version != source.Version {
				return nil, &ConflictError{Key: source.Key}
			}
			copy(part, object.Data)
		}
		remainder, segments = remainder[len(part):], segments[len(run):]
	}
	return buffer, nil
}
