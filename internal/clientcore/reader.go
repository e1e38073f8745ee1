package clientcore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// maxReadAhead bounds the bytes that a reader fetches past the last read.
const maxReadAhead = maxParallelFetches * maxFetchSize

// chunk is a range of the object that has been fetched or is being fetched.
type chunk struct {
	offset, length int64
	// fetchedRange and err are set before done is closed.
	fetchedRange
	err  error
	done chan struct{}
	// referenceCount counts the fetch, Reader.chunks and the reads in progress.
	referenceCount atomic.Int32
}

// dropReference recycles the buffer after the last use. c may be nil.
func (c *chunk) dropReference() {
	if c != nil && c.referenceCount.Add(-1) == 0 {
		c.release()
	}
}

// wait returns false if ctx ends before the fetch. It uses ctx only if it must block.
func (c *chunk) wait(ctx context.Context) bool {
	select {
	case <-c.done:
		return true
	default:
	}
	select {
	case <-c.done:
		return true
	case <-ctx.Done():
		return false
	}
}

// dropChunks removes the first count chunks. The caller holds r.mutex.
func (r *Reader) dropChunks(count int) {
	for _, c := range r.chunks[:count] {
		c.dropReference()
	}
	r.chunks = slices.Delete(r.chunks, 0, count)
}

// Reader reads one version, even after the key is replaced or a node fails. The nodes
// keep that version's blocks until Close, unless the client is cut off for a minute. It is an
// io.ReadSeekCloser, io.ReaderAt and io.WriterTo, and reads ahead when sequential.
type Reader struct {
	Info
	client *Client
	key    string
	// ctx governs the methods without a context. fetchCtx governs fetches, which
	// may serve several calls, and ends with Close.
	ctx, fetchCtx context.Context
	cancel        context.CancelFunc
	position      int64
	// self is the reader's key in Client.openReaders.
	self         weak.Pointer[Reader]
	sharesLayout atomic.Bool

	// isLayoutLong says that the lookup omitted the layout although it was asked for.
	isLayoutLong bool
	// uncommittedContent is that of an object which a Tx has mutated, if it has ranges of a committed version.
	uncommittedContent clientwire.Value
	// loadMutex is held while the layout is fetched. It is taken before mutex.
	loadMutex sync.Mutex

	mutex  sync.Mutex
	layout clientwire.Value
	// chunks is contiguous and ordered by offset.
	chunks []*chunk
	// runStart is where the current run of sequential reads began.
	runStart int64
	tier     Tier
	// boundsSlotWait is set by BorrowAt, whose caller, the mount, has a timeout for each call.
	boundsSlotWait atomic.Bool
	readAheadLimit atomic.Int64
}

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// NewReader returns a reader of the version in object, without any request. It
// reuses object.Data. If object was not read with Pin and lacks part of the
// content, the reader fails with ErrExpired if the key is replaced before its
// first fetch. ctx governs every method but ReadAtContext.
func (c *Client) NewReader(ctx context.Context, object Object) *Reader {
	r := &Reader{Info: object.Info, client: c, key: object.Key, ctx: ctx, layout: object.layout, tier: object.Tier, runStart: object.offset}
	r.readAheadLimit.Store(maxReadAhead)
	r.isLayoutLong = object.isPinned && object.layout == nil
	r.fetchCtx, r.cancel = context.WithCancel(context.Background())
	if object.isComplete() {
		r.layout = Bytes(object.Data).segments
		return r
	}
	if r.Version == UncommittedVersion && slices.ContainsFunc(r.layout, func(segment clientwire.Segment) bool { return segment.Source != nil }) {
		r.uncommittedContent, r.layout = r.layout, nil
	}
	if length := int64(len(object.Data)); length > 0 {
		r.chunks = []*chunk{{offset: object.offset, length: length, done: closedChannel}}
		r.chunks[0].Data = object.Data
		r.chunks[0].referenceCount.Store(1)
	}
	c.addReader(r)
	return r
}

func (r *Reader) fetchChunk(c *chunk, needsWholeLayout bool) {
	const maxAttempts = 3
	defer c.dropReference()
	defer close(c.done)
	for range maxAttempts {
		var segments clientwire.Value
		segments, c.err = r.getSegments(c, needsWholeLayout)
		if c.err != nil {
			return
		}
		c.fetchedRange, c.err = r.client.fetchChunk(r.fetchCtx, segments, r.boundsSlotWait.Load())
		if !errors.Is(c.err, ErrExpired) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.tier = max(r.tier, c.Tier)
			return
		}
		// Compaction has moved the bytes.
		r.setLayout(nil)
		needsWholeLayout = true
	}
}

// getChunk returns a reference to the chunk that holds offset, and starts the fetches for
// length bytes and for a read-ahead that grows with the sequential run and ends
// at limit. isNew says that this call has started the chunk's fetch.
func (r *Reader) getChunk(offset, length, limit int64) (_ *chunk, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The chunk before the current one stays, for reads that arrive out of order.
	for len(r.chunks) > 1 && r.chunks[1].offset+r.chunks[1].length <= offset {
		r.dropChunks(1)
	}
	end := offset
	if last := len(r.chunks) - 1; last >= 0 && r.chunks[0].offset <= offset && offset <= r.chunks[last].offset+r.chunks[last].length {
		end = r.chunks[last].offset + r.chunks[last].length
	} else {
		r.dropChunks(len(r.chunks))
		r.runStart = offset
	}
	isNew = end == offset
	runLength := min(max(0, offset-r.runStart), r.readAheadLimit.Load()/2)
	target := min(limit, offset+min(length+2*runLength, maxReadAhead))
	for end < target {
		size := target - end
		if runLength > 0 {
			size = max(size, minFetchSize, runLength/2)
		}
		c := &chunk{offset: end, length: min(size, maxFetchSize-end%maxFetchSize, limit-end), done: make(chan struct{})}
		c.referenceCount.Store(2)
		r.chunks, end = append(r.chunks, c), end+c.length
		go r.fetchChunk(c, !r.isLayoutLong || offset-r.runStart+length >= minWholeLayoutRunLength)
	}
	c := r.chunks[slices.IndexFunc(r.chunks, func(c *chunk) bool { return offset < c.offset+c.length })]
	c.referenceCount.Add(1)
	return c, isNew
}

// getBytes returns some bytes at offset, which lies inside the object, for a
// caller that needs length of them and none from limit on. They stay valid until
// the caller drops the reference to the chunk, which it need not do.
func (r *Reader) getBytes(ctx context.Context, offset, length, limit int64) ([]byte, *chunk, error) {
	r.mutex.Lock()
	layout := r.layout
	r.mutex.Unlock()
	if len(layout) == 1 && layout[0].Data != nil {
		return layout[0].Data[offset:], nil, nil
	}
	for isRetry := false; ; isRetry = true {
		c, isNew := r.getChunk(offset, length, limit)
		if !c.wait(ctx) {
			return nil, nil, fmt.Errorf("read key %q at offset %d: %w: %w", r.key, offset, ctx.Err(), ErrUnavailable)
		}
		if c.err == nil {
			return c.Data[offset-c.offset:], c, nil
		}
		r.DropBuffers()
		// The cause of a read-ahead's failure may have ended before this call.
		if isNew || isRetry {
			return nil, nil, fmt.Errorf("read key %q at offset %d: %w", r.key, offset, c.err)
		}
	}
}

// BorrowAt returns between one and length bytes at offset without copying them, or io.EOF.
// The caller must not modify them. It calls release, once, after its last use of data. The
// buffer is then reused, which a long read needs for its full speed. BorrowAt is safe for concurrent
// use, and fails with ErrOverloaded after waiting half to two thirds of Config.Timeout behind other reads.
func (r *Reader) BorrowAt(ctx context.Context, offset, length int64) (data []byte, release func(), _ error) {
	if offset < 0 || length <= 0 {
		return nil, nil, fmt.Errorf("read key %q: offset %d is negative or length %d is not positive: %w", r.key, offset, length, ErrInvalid)
	}
	if offset >= r.Size {
		return nil, nil, io.EOF
	}
	setFlag(&r.boundsSlotWait)
	data, source, err := r.getBytes(ctx, offset, min(length, r.Size-offset), r.Size)
	if err != nil {
		return nil, nil, err
	}
	return data[:min(int64(len(data)), length)], source.dropReference, nil
}

// ReadAtContext is ReadAt under ctx. It is safe for concurrent use.
func (r *Reader) ReadAtContext(ctx context.Context, buffer []byte, offset int64) (count int, _ error) {
	if offset < 0 {
		return 0, fmt.Errorf("read key %q: offset %d is negative: %w", r.key, offset, ErrInvalid)
	}
	for count < len(buffer) {
		if offset >= r.Size {
			return count, io.EOF
		}
		data, source, err := r.getBytes(ctx, offset, int64(len(buffer)-count), r.Size)
		if err != nil {
			return count, err
		}
		copied := copy(buffer[count:], data)
		source.dropReference()
		count, offset = count+copied, offset+int64(copied)
	}
	return count, nil
}

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.ReadAtContext(r.ctx, buffer, offset)
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	count, err := r.ReadAt(buffer, r.position)
	r.position += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

// Seek implements io.Seeker.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.position
	case io.SeekEnd:
		offset += r.Size
	}
	if offset < 0 || whence < io.SeekStart || whence > io.SeekEnd {
		return 0, fmt.Errorf("seek key %q to offset %d with whence %d: %w", r.key, offset, whence, ErrInvalid)
	}
	r.position = offset
	return offset, nil
}

// WriteTo implements io.WriterTo.
func (r *Reader) WriteTo(writer io.Writer) (int64, error) {
	total, err := r.WriteRangeTo(writer, r.position, ToEnd)
	r.position += total
	return total, err
}

// WriteRangeTo writes the part of [offset, offset+length) that lies inside the
// object, and fetches nothing beyond it. It leaves the position unchanged.
func (r *Reader) WriteRangeTo(writer io.Writer, offset, length int64) (total int64, _ error) {
	if offset < 0 {
		return 0, fmt.Errorf("read key %q: offset %d is negative: %w", r.key, offset, ErrInvalid)
	}
	for length = min(length, r.Size-offset); total < length; {
		data, source, err := r.getBytes(r.ctx, offset+total, length-total, offset+length)
		if err != nil {
			return total, err
		}
		count, err := writer.Write(data[:min(int64(len(data)), length-total)])
		source.dropReference()
		total += int64(count)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// ReadInRange copies the first bytes of [offset, offset+length), which lies inside the object, and fetches as WriteRangeTo
// does. No chunk stays referenced between calls, so DropBuffers frees them all.
func (r *Reader) ReadInRange(buffer []byte, offset, length int64) (int, error) {
	data, source, err := r.getBytes(r.ctx, offset, length, offset+length)
	defer source.dropReference()
	return copy(buffer, data[:min(int64(len(data)), length)]), err
}

// GetLayoutSize returns about the bytes of memory that the loaded layout takes.
func (r *Reader) GetLayoutSize() (size int64) {
	const segmentCost = 256
	for _, segment := range r.getLayout() {
		size += segmentCost + int64(len(segment.Data))
	}
	return size
}

// GetTier returns the farthest tier that has served the reader.
func (r *Reader) GetTier() Tier {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tier
}

// LimitReadAhead sets about how many bytes later reads fetch past their end. The
// default and the maximum is 16 MiB.
func (r *Reader) LimitReadAhead(size int64) { r.readAheadLimit.Store(max(size, 0)) }

// GetBufferedSize returns the bytes that the reader holds or is fetching.
func (r *Reader) GetBufferedSize() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.chunks) == 0 {
		return 0
	}
	last := r.chunks[len(r.chunks)-1]
	return last.offset + last.length - r.chunks[0].offset
}

// DropBuffers frees those bytes. Reads in progress and later ones still succeed.
func (r *Reader) DropBuffers() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dropChunks(len(r.chunks))
}

// Close stops reading ahead, and lets the nodes collect a replaced version.
func (r *Reader) Close() error {
	r.client.openReaders.removeReader(r)
	r.cancel()
	r.DropBuffers()
	return nil
}
