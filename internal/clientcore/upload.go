package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// A slow or rejected block fails once the client has stored no block for
	// maxUploadTimeouts times Config.Timeout.
	maxUploadTimeouts = 6
	// A rejection wastes a whole transfer, so its backoff is this many times the usual one.
	uploadBackoffFactor = 16
)

// uploadBlock stores data, and releases the caller's upload slot. A full link or node
// delays the block, which reduces the slots. A site that does not serve fails it
// after Config.Timeout.
func (c *Client) uploadBlock(ctx context.Context, data []byte, isFirstBlock bool) (segment clientwire.Segment, err error) {
	sample := c.uploadSlots.StartSample(1)
	defer func() { c.uploadSlots.FinishSample(sample, err == nil) }()
	request := clientwire.UploadRequest{Data: data}
	upload := call{method: transport.MethodClientUpload, traffic: trafficBulk, request: &request, reply: &segment}
	maxStall, firstStart := c.pool.timeout, clock.Now()
	if len(data) == clientwire.BlockSize || !isFirstBlock {
		upload.bulkKind, maxStall = bulkBlock, maxUploadTimeouts*maxStall
	}
	for retryCount := 1; ; retryCount++ {
		attempt, start := upload, clock.Now()
		attempt.replyDeadline = getDeadline(ctx, maxStall)
		err := c.pool.invoke(ctx, &attempt)
		now, isRejected := clock.Now(), errors.Is(err, ErrOverloaded)
		if err == nil {
			c.storedAt.Store(int64(now))
			break
		}
		// A timeout is no outage either if other blocks were stored meanwhile, or if
		// it came before the block had left a silent node for one that serves.
		storedAt := time.Duration(c.storedAt.Load())
		canMove := slices.ContainsFunc(c.pool.getNodes().endpoints, (*endpoint).isHealthy)
		mayRetry := isRejected || errors.Is(err, context.DeadlineExceeded) && (storedAt > start || canMove)
		if upload.bulkKind == bulkBlock {
			firstStart = max(firstStart, storedAt)
		}
		if !mayRetry || now-firstStart > maxStall || clock.Sleep(ctx, uploadBackoffFactor*getBackoffDelay(retryCount)) != nil {
			return segment, fmt.Errorf("upload a block of %d bytes: %w", len(data), err)
		}
	}
	if segment.Capability == nil || segment.Length != int64(len(data)) {
		return segment, fmt.Errorf("upload of %d bytes returned %d: %w", len(data), segment.Length, codec.ErrMalformed)
	}
	return segment, nil
}

// uploadLargeData replaces by uploads the bytes that do not belong in the log:
// those of a large value, and those beyond the budget of one transaction. Small
// values share blocks.
func (c *Client) uploadLargeData(ctx context.Context, mutations []clientwire.Mutation) error {
	var moved []int
	var packed clientwire.Value
	budget := int64(clientwire.MaxCommitInlineSize)
	for index := range mutations {
		size := int64(0)
		for _, segment := range mutations[index].Value {
			size += int64(len(segment.Data))
		}
		if size <= min(budget, object.MaxInlineSize) {
			budget -= size
			continue
		}
		moved = append(moved, index)
		for _, segment := range mutations[index].Value {
			if segment.Data != nil {
				packed = append(packed, segment)
			}
		}
	}
	if len(moved) == 0 {
		return nil
	}
	uploaded, err := c.uploadSegments(ctx, packed)
	if err != nil {
		return err
	}
	var offset int64
	for _, index := range moved {
		var value clientwire.Value
		for _, segment := range mutations[index].Value {
			if segment.Data == nil {
				value = append(value, segment)
				continue
			}
			value = value.AppendMerged(uploaded.Slice(offset, segment.Length))
			offset += segment.Length
		}
		mutations[index].Value = value
	}
	return nil
}

// uploadSegments stores the bytes of inline segments as full blocks.
func (c *Client) uploadSegments(ctx context.Context, segments clientwire.Value) (clientwire.Value, error) {
	uploaded := make(clientwire.Value, (segments.GetSize()+clientwire.BlockSize-1)/clientwire.BlockSize)
	group, ctx := errgroup.WithContext(ctx)
	for index := range uploaded {
		var err error
		if index == 0 {
			err = c.cancelOnStall(ctx, &c.storedAt, func(ctx context.Context) error { return c.acquireUploadSlot(ctx, true) })
		} else {
			err = c.acquireUploadSlot(ctx, false)
		}
		if err != nil {
			return nil, cmp.Or(group.Wait(), err)
		}
		group.Go(func() (err error) {
			data, _ := segments.Slice(int64(index)*clientwire.BlockSize, clientwire.BlockSize).GetExtents().GetBytes()
			uploaded[index], err = c.uploadBlock(ctx, data, index == 0)
			return err
		})
	}
	return uploaded, group.Wait()
}

// Upload stores the content of reader, with bounded memory and blocks in
// parallel, and returns a value for use in any mutation within two minutes.
func (c *Client) Upload(ctx context.Context, reader io.Reader) (Value, error) {
	uploader := c.NewUploader(ctx)
	defer uploader.stop()
	if _, err := uploader.ReadFrom(reader); err != nil {
		return Value{}, err
	}
	value, err := uploader.Flush()
	return Value{slices.Clip(value.segments)}, err
}
