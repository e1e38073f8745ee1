package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// maxBlockTimeouts bounds the timeouts of one block while others are stored.
const maxBlockTimeouts = 6

// uploadBlock stores data. The caller holds a transfer slot. On a saturated link
// a block can time out behind the client's other blocks, which is no outage, so
// it starts again if one of those was stored meanwhile.
func (c *Client) uploadBlock(ctx context.Context, data []byte) (segment clientwire.Segment, _ error) {
	request := clientwire.UploadRequest{Data: data}
	isStreamed := len(data) == clientwire.BlockSize
	for attemptCount := 1; ; attemptCount++ {
		storedCount := c.storedBlockCount.Load()
		err := c.pool.invoke(ctx, &call{method: clientwire.MethodUpload, traffic: trafficBulk, request: &request, reply: &segment, isStreamed: isStreamed})
		if err == nil {
			break
		}
		isTimeout := errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, ErrOverloaded) && ctx.Err() == nil
		if !isTimeout || attemptCount == maxBlockTimeouts || c.storedBlockCount.Load() == storedCount {
			return segment, fmt.Errorf("upload a block of %d bytes: %w", len(data), err)
		}
	}
	c.storedBlockCount.Add(1)
	if segment.Ticket == nil || segment.Length != int64(len(data)) {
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
	group.SetLimit(maxUploadCount)
	for index := range uploaded {
		group.Go(func() (err error) {
			if err := c.uploadSlots.acquire(ctx); err != nil {
				return err
			}
			defer c.uploadSlots.release()
			data, _ := segments.Slice(int64(index)*clientwire.BlockSize, clientwire.BlockSize).GetExtents().GetBytes()
			uploaded[index], err = c.uploadBlock(ctx, data)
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
