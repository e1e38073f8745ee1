package clientcore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	minFetchSize = 256 << 10
	// maxFetchSize is the range of one request of a large read.
	maxFetchSize = transport.PooledContentBytes
	// maxParallelFetches bounds the requests in flight of one large read.
	maxParallelFetches = 16
)

var errFetchQueueTimeout = fmt.Errorf("the client has %d fetches in flight, and too many are queued: %w", maxFetchCount, ErrOverloaded)

// fetchedRange is the answer to one fetch.
type fetchedRange struct {
	clientwire.DataReply
	payload []byte
}

// release is optional, and invalidates Data.
func (f *fetchedRange) release() { transport.ReleasePayload(f.payload) }

// fetchSegments returns the bytes of at most clientwire.MaxReadSize of a layout.
func (c *Client) fetchSegments(ctx context.Context, segments clientwire.Value) (fetched fetchedRange, _ error) {
	index := slices.IndexFunc(segments, func(segment clientwire.Segment) bool { return segment.Capability != nil })
	if index < 0 {
		fetched.Data, _ = segments.GetExtents().GetBytes()
		return fetched, nil
	}
	size := segments.GetSize()
	// Each part of a block always goes to the same node, so only that one caches it.
	first := &segments[index]
	key := fmt.Sprint(first.Capability.Block, (first.Capability.Offset+first.Offset)/maxFetchSize)
	fetch := call{
		method: transport.MethodClientReadValue, traffic: trafficBulk, key: key, request: &segments, reply: &fetched.DataReply,
	}
	if size >= minFetchSize {
		fetch.firstChoice = c.pool.chooseBlockEndpoint(first.Capability.Block, key)
	}
	if err := c.pool.invoke(ctx, &fetch); err != nil {
		return fetchedRange{}, err
	}
	c.fetchedAt.Store(int64(clock.Now()))
	fetched.payload = fetch.payload
	if int64(len(fetched.Data)) != size {
		return fetchedRange{}, fmt.Errorf("reply has %d bytes, expected %d: %w", len(fetched.Data), size, codec.ErrMalformed)
	}
	return fetched, nil
}

// fetchChunk is fetchSegments for a stream. boundsWait is for a caller with a timeout for
// each call.
func (c *Client) fetchChunk(
	ctx context.Context, segments clientwire.Value, boundsWait bool,
) (_ fetchedRange, err error) {
	if segments.GetSize() < minFetchSize {
		return c.fetchSegments(ctx, segments)
	}
	if boundsWait {
		err = c.acquireFetchSlot(ctx)
	} else {
		err = acquireTransfer(ctx, c.fetchSlots, 1, false)
	}
	if err != nil {
		return fetchedRange{}, err
	}
	defer c.fetchSlots.Release(1)
	return c.fetchSegments(ctx, segments)
}

func (c *Client) acquireFetchSlot(ctx context.Context) error {
	waitCtx, cancel := context.WithTimeoutCause(ctx, c.pool.timeout*2/3, errFetchQueueTimeout)
	defer cancel()
	err := acquireTransfer(waitCtx, c.fetchSlots, 1, false)
	if err == nil || !errors.Is(context.Cause(waitCtx), errFetchQueueTimeout) {
		return err
	}
	return errFetchQueueTimeout
}

// fetchAll returns the length bytes of segments, which it fetches in parallel. It
// takes all its slots before it allocates, so that a rejected read costs nothing.
func (c *Client) fetchAll(ctx context.Context, segments clientwire.Value, length int64) (_ []byte, farthest Tier, _ error) {
	if size := segments.GetSize(); size != length {
		return nil, 0, fmt.Errorf("layout has %d bytes, expected %d: %w", size, length, codec.ErrMalformed)
	}
	if slotCount := min((length+maxFetchSize-1)/maxFetchSize, maxParallelFetches); length >= minFetchSize {
		if err := c.startFetches(ctx, slotCount); err != nil {
			return nil, 0, err
		}
		defer c.fetchSlots.Release(slotCount)
	}
	buffer := make([]byte, length)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelFetches)
	for offset := 0; offset < len(buffer); offset += maxFetchSize {
		group.Go(func() error {
			fetched, err := c.fetchSegments(ctx, segments.Slice(int64(offset), maxFetchSize))
			copy(buffer[offset:], fetched.Data)
			fetched.release()
			mutex.Lock()
			defer mutex.Unlock()
			farthest = max(farthest, fetched.Tier)
			return err
		})
	}
	err := group.Wait()
	return buffer, farthest, err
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
			data, _, err := c.fetchAll(ctx, run, int64(len(part)))
			if err != nil {
				return nil, err
			}
			copy(part, data)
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
