package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

var errUploadClosed = fmt.Errorf("upload is closed: %w", ErrInvalid)

// Uploader is the io.Writer form of Upload. It may stay open for hours. It is
// not safe for concurrent use.
type Uploader struct {
	// retryBlock runs the upload of one block, and may repeat it.
	retryBlock func(ctx context.Context, upload func() error) error

	client *Client
	ctx    context.Context
	cancel context.CancelCauseFunc
	// buffer holds the bytes that follow the blocks.
	buffer   []byte
	size     int64
	inFlight sync.WaitGroup

	mutex sync.Mutex
	// blocks follows the staged content. A block in flight has a zero Length.
	blocks []*clientwire.Segment
	// staging is nil until the first block.
	staging         *staging
	stagingInterval time.Duration
}

// NewUploader starts an upload that ctx governs.
func (c *Client) NewUploader(ctx context.Context) *Uploader {
	u := &Uploader{client: c, stagingInterval: stagingInterval}
	u.ctx, u.cancel = context.WithCancelCause(ctx)
	u.SetBlockRetry(func(_ context.Context, upload func() error) error { return upload() })
	return u
}

// SetBlockRetry makes retry run the upload of each block, which is idempotent. It precedes the first write.
func (u *Uploader) SetBlockRetry(retry func(ctx context.Context, upload func() error) error) {
	u.retryBlock = retry
}

func (u *Uploader) getError() error {
	err := context.Cause(u.ctx)
	if err != nil && !slices.ContainsFunc(object.SentinelErrors, func(sentinel error) bool { return errors.Is(err, sentinel) }) {
		return fmt.Errorf("upload: %w: %w", err, ErrUnavailable)
	}
	return err
}

// getSpace returns the unused part of the buffer. Only content too large for the
// log gets a whole block buffer.
func (u *Uploader) getSpace(expectedSize int) ([]byte, error) {
	if len(u.buffer) == clientwire.BlockSize {
		if err := u.sendBuffer(); err != nil {
			return nil, err
		}
	}
	if u.size+int64(len(u.buffer)) > MaxObjectSize {
		return nil, fmt.Errorf("upload exceeds the object size limit %d: %w", int64(MaxObjectSize), ErrTooLarge)
	}
	if len(u.buffer) == cap(u.buffer) {
		if size := max(2*len(u.buffer), len(u.buffer)+expectedSize); size <= minFetchSize && u.size == 0 {
			u.buffer = slices.Grow(u.buffer, size-len(u.buffer))
		} else if block, isPooled := u.client.blockBuffers.Get().(*[clientwire.BlockSize]byte); isPooled {
			u.buffer = append(block[:0], u.buffer...)
		} else {
			u.buffer = append(make([]byte, 0, clientwire.BlockSize), u.buffer...)
		}
	}
	return u.buffer[len(u.buffer):cap(u.buffer)], u.getError()
}

// Write implements io.Writer. It copies data, and blocks while too many blocks
// are in flight.
func (u *Uploader) Write(data []byte) (count int, _ error) {
	for count < len(data) {
		space, err := u.getSpace(len(data) - count)
		if err != nil {
			return count, err
		}
		copied := copy(space, data[count:])
		u.buffer, count = u.buffer[:len(u.buffer)+copied], count+copied
	}
	return count, nil
}

// ReadFrom implements io.ReaderFrom.
func (u *Uploader) ReadFrom(reader io.Reader) (total int64, _ error) {
	const initialBufferSize = 4 << 10
	for {
		space, err := u.getSpace(initialBufferSize)
		if err != nil {
			return total, err
		}
		count, err := reader.Read(space)
		u.buffer, total = u.buffer[:len(u.buffer)+count], total+int64(count)
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure, such as a broken connection.
			return total, nil
		} else if err != nil {
			return total, fmt.Errorf("read the content at offset %d: %w", total, err)
		}
	}
}

// WriteBlock starts uploading data, of up to clientwire.BlockSize bytes, after the buffer. It takes ownership of data.
func (u *Uploader) WriteBlock(data []byte) error {
	if _, err := u.ShrinkBuffer(0); err != nil {
		return err
	}
	u.buffer = data
	return u.sendBuffer()
}

// ShrinkBuffer frees the unused part of the buffer, or uploads it if it holds more than maxSize bytes. It returns the bytes that stay allocated.
func (u *Uploader) ShrinkBuffer(maxSize int) (_ int64, err error) {
	if len(u.buffer) > maxSize {
		err = u.sendBuffer()
	} else if previous := u.buffer; cap(previous) == clientwire.BlockSize {
		u.buffer = append([]byte(nil), previous...)
		u.recycleBuffer(previous)
	}
	return int64(cap(u.buffer)), err
}

func (u *Uploader) recycleBuffer(buffer []byte) {
	if cap(buffer) == clientwire.BlockSize {
		u.client.blockBuffers.Put((*[clientwire.BlockSize]byte)(buffer[:clientwire.BlockSize]))
	}
}

// sendBuffer starts uploading the buffer as one block.
func (u *Uploader) sendBuffer() error {
	if err := u.client.acquireUploadSlot(u.ctx, u.size == 0); err != nil {
		u.cancel(err)
		return u.getError()
	}
	data, block, isFirstBlock := u.buffer, new(clientwire.Segment), u.size == 0
	u.buffer, u.size = nil, u.size+int64(len(data))
	u.mutex.Lock()
	u.blocks = append(u.blocks, block)
	if u.staging == nil {
		u.staging = new(staging)
		go u.runStaging()
	}
	u.mutex.Unlock()
	u.inFlight.Go(func() {
		segment, err := u.uploadBlock(data, isFirstBlock)
		u.recycleBuffer(data)
		if err != nil {
			u.cancel(err)
			return
		}
		u.mutex.Lock()
		defer u.mutex.Unlock()
		*block = segment
	})
	return nil
}

// uploadBlock is Client.uploadBlock under retryBlock. Each repetition needs another upload slot.
func (u *Uploader) uploadBlock(data []byte, isFirstBlock bool) (segment clientwire.Segment, _ error) {
	hasSlot := true
	err := u.retryBlock(u.ctx, func() (err error) {
		if !hasSlot {
			err = u.client.acquireUploadSlot(u.ctx, false)
		}
		if hasSlot = false; err == nil {
			segment, err = u.client.uploadBlock(u.ctx, data, isFirstBlock)
		}
		return err
	})
	return segment, err
}

// Flush waits for the blocks in flight and returns everything written so far, as
// a value that is usable for two minutes, and until Close. Writing may
// continue.
func (u *Uploader) Flush() (Value, error) {
	if len(u.buffer) > object.MaxInlineSize {
		if err := u.sendBuffer(); err != nil {
			return Value{}, err
		}
	}
	u.inFlight.Wait()
	var value Value
	if u.staging != nil {
		u.staging.mutex.Lock()
		defer u.staging.mutex.Unlock()
		if err := u.resolveStagingCommit(); err != nil {
			return Value{}, cmp.Or(u.getError(), err)
		}
		u.staging.frozenUntil = time.Now().Add(flushedValueLifetime)
		value = CopyOf(u.staging.key, u.staging.info)
	}
	if err := u.getError(); err != nil {
		return Value{}, err
	}
	for _, block := range u.blocks {
		value.segments = append(value.segments, *block)
	}
	return Concat(value, Bytes(slices.Clone(u.buffer))), nil
}

func (u *Uploader) stop() {
	u.cancel(errUploadClosed)
	u.inFlight.Wait()
}

// Close abandons the upload. Call it after the commit that uses the value.
func (u *Uploader) Close() error {
	u.stop()
	if u.staging != nil {
		u.deleteStagingObject()
	}
	return nil
}
