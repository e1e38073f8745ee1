package objectserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// maxImmediateReadSize bounds the content that a connection's reader goroutine
// copies, because the connection's other requests wait meanwhile.
const maxImmediateReadSize = 128 << 10

const (
	// maxLookupCount bounds the lookups in flight of the requests that have more than maxUnqueuedLookupCount.
	maxLookupCount, maxUnqueuedLookupCount = 2 * clientwire.MaxReadCount, 16
	maxLookupWait                          = 2 * time.Second
)

// readCall is the state of one ReadRequest.
type readCall struct {
	task
	request clientwire.ReadRequest
	reply   clientwire.ReadReply
	lookups []lookup
	// accessPrefix is the prefix of the caller's credential.
	accessPrefix string
	// pendingCount is the number of lookups that have not ended.
	pendingCount atomic.Int64
	// replySize counts the content and layout bytes claimed by the results.
	replySize atomic.Int64

	// These back the slices of the usual request, which has one read.
	singleRead   [1]clientwire.Read
	singleResult [1]clientwire.Result
	singleLookup [1]lookup
	// finishFirstLookup is bound once, so that a reused call allocates nothing.
	finishFirstLookup func(object.LookupResult, error)
}

type lookup struct {
	object.LookupResult
	isBound bool
	err     error
}

var readCallPool sync.Pool

func newReadCall() *readCall {
	call, isReused := readCallPool.Get().(*readCall)
	if !isReused {
		call = new(readCall)
		call.finishFirstLookup = func(result object.LookupResult, err error) { call.finishLookup(0, result, err) }
	}
	call.request.Reads = call.singleRead[:0]
	return call
}

func (c *readCall) release() {
	*c = readCall{finishFirstLookup: c.finishFirstLookup}
	readCallPool.Put(c)
}

func checkReads(request *transport.Request, reads []clientwire.Read) error {
	if len(reads) > clientwire.MaxReadCount {
		return fmt.Errorf("request has %d reads, limit %d: %w", len(reads), clientwire.MaxReadCount, object.ErrTooLarge)
	}
	for index := range reads {
		read := &reads[index]
		if err := checkRead(request, read); err != nil {
			return err
		}
		if read.Offset < 0 || read.Length < 0 {
			return fmt.Errorf("read key %q: offset %d or length %d is negative: %w", read.Key, read.Offset, read.Length, object.ErrInvalid)
		}
	}
	return nil
}

// handleRead answers on the reader goroutine if memory holds everything. Otherwise
// the last lookup to end answers, or hands the reads that need I/O to a worker.
func (s *Server) handleRead(request *transport.Request) {
	call := newReadCall()
	call.trace = startTrace(s.slowReads, stageLookup)
	if !s.decodeRequest(request, &call.request) {
		return
	}
	reads := call.request.Reads
	call.accessPrefix = request.Credential.Prefix
	if err := checkReads(request, reads); err != nil {
		s.failRequest(request, err)
		return
	}
	call.server, call.reply.Results, call.lookups = s, call.singleResult[:], call.singleLookup[:]
	if len(reads) != 1 {
		call.reply.Results, call.lookups = make([]clientwire.Result, len(reads)), make([]lookup, len(reads))
	}
	if len(reads) > 0 {
		// The directories of a path precede its file.
		call.trace.key = reads[len(reads)-1].Key
	}
	knownCount := 0
	if call.request.At == 0 && !s.isDraining.Load() {
		for knownCount < len(reads) && call.tryLookup(knownCount) {
			knownCount++
		}
	}
	if knownCount == len(reads) {
		call.bindKeys(clientwire.BindIfIdle)
		filledCount := call.fillFromMemory()
		if filledCount == len(reads) {
			request.Reply(call.finishReply(request))
			call.release()
		} else if call.admit(s, request, s.reads) {
			call.fillRemaining(filledCount)
		}
	} else if call.admit(s, request, s.reads) {
		call.admitLookups(knownCount)
	}
}

// admitLookups starts the lookups from index first. Each may hold a whole record until the
// reply, and a goroutine while it reads the disk, so requests with many are queued.
func (c *readCall) admitLookups(first int) {
	count := int64(len(c.lookups) - first)
	if count <= maxUnqueuedLookupCount {
		c.startLookups(first)
		return
	}
	isStarted := c.server.workers.Run(func() {
		if err := c.server.lookups.Acquire(c.server.ctx, count, maxLookupWait); err != nil {
			c.finish(nil, err)
			return
		}
		c.lookupCount = count
		c.startLookups(first)
	})
	if !isStarted {
		c.finish(nil, errDraining)
	}
}

func (c *readCall) tryLookup(index int) (isKnown bool) {
	request := newLookupRequest(&c.request.Reads[index], 0)
	c.lookups[index].LookupResult, isKnown = c.server.config.Metadata.TryLookup(request)
	return isKnown
}

func newLookupRequest(read *clientwire.Read, at object.Timestamp) object.LookupRequest {
	return object.LookupRequest{Key: read.Key, At: at, RequestedValidity: read.RequestedValidity}
}

// startLookups starts those from index first. The call may be reused as soon as
// the last one has started.
func (c *readCall) startLookups(first int) {
	metadata, reads, at := c.server.config.Metadata, c.request.Reads, c.request.At
	c.pendingCount.Store(int64(len(reads) - first))
	for index := first; index < len(reads); index++ {
		done := c.finishFirstLookup
		if index := index; index > 0 { //nolint:copyloopvar // The closure would move the loop variable to the heap.
			done = func(result object.LookupResult, err error) { c.finishLookup(index, result, err) }
		}
		metadata.StartLookup(newLookupRequest(&reads[index], at), done)
	}
}

func (c *readCall) finishLookup(index int, result object.LookupResult, err error) {
	c.lookups[index] = lookup{LookupResult: result, err: err}
	if c.pendingCount.Add(-1) > 0 {
		return
	}
	c.bindKeys(clientwire.BindAlways)
	filledCount := c.fillFromMemory()
	if filledCount < len(c.lookups) {
		c.fillRemaining(filledCount)
		return
	}
	c.finish(c.finishReply(&c.origin), nil)
	c.release()
}

// fillFromMemory sets results until one would block, and returns their number.
func (c *readCall) fillFromMemory() (count int) {
	for count < len(c.lookups) && c.tryFillResult(count) {
		count++
	}
	return count
}

// getContentSize returns the content that the reply will have, given the lookups.
func (c *readCall) getContentSize() (size int64) {
	for index := range c.lookups {
		size += getResultSize(&c.request.Reads[index], c.lookups[index].Record)
	}
	return min(size, clientwire.MaxReadSize)
}

// fillRemaining sets the results from index first, which need I/O, and finishes the call.
func (c *readCall) fillRemaining(first int) {
	c.trace.enterStage(stageContent)
	read, found := &c.request.Reads[first], &c.lookups[first]
	length, needsLayout := planRead(read, found.Record)
	isSimple := len(c.lookups) == 1 && found.err == nil && !needsLayout && length > 0 && length <= maxImmediateReadSize
	isSimple = isSimple && found.Record.Tree == nil
	if !isSimple || !c.server.config.Storage.StartRead(read.Key, found.Record.Value, read.Offset, length, c.finishOnlyRead) {
		c.fillOnWorker(first)
	}
}

func (c *readCall) finishOnlyRead(data []byte, tier object.Tier, err error) {
	switch {
	case errors.Is(err, object.ErrExpired):
		c.lookups[0].err = err
		c.fillOnWorker(0)
		return
	case err != nil:
		c.finish(nil, fmt.Errorf("read key %q: %w", c.request.Reads[0].Key, err))
	default:
		result := c.resetResult(0)
		result.Data, result.Tier = data, max(result.Tier, tier)
		c.finish(c.finishReply(&c.origin), nil)
	}
	c.release()
}

func (c *readCall) fillOnWorker(first int) {
	c.finishOnWorker(errDraining, func(ctx context.Context) (codec.Message, error) {
		size := c.getContentSize()
		c.trace.enterStage(stageAdmission)
		if err := c.server.admitReply(ctx, &c.origin, size); err != nil {
			return nil, err
		}
		defer c.server.releaseReply(size)
		c.trace.enterStage(stageContent)
		if err := runParallel(len(c.lookups)-first, func(index int) error { return c.performRead(ctx, first+index) }); err != nil {
			return nil, err
		}
		return c.finishReply(&c.origin), nil
	})
}

// runParallel calls task for each index below count and returns the first error.
func runParallel(count int, task func(index int) error) error {
	const maxParallelTasks = 32
	return workerpool.ForEach(context.Background(), count, maxParallelTasks, func(_ context.Context, index int) error { return task(index) })
}

func (c *readCall) finishReply(request *transport.Request) codec.Message {
	for index := range c.reply.Results {
		if result := &c.reply.Results[index]; !result.IsDeferred {
			c.server.metrics.countRead(result.Tier, len(result.Data))
			c.server.sampleUsage(request, c.request.Reads[index].Key, hotspot.Usage{Reads: 1, Bytes: float64(len(result.Data))})
		}
	}
	c.server.metrics.readSeconds.Observe(c.trace.finish(request, &c.reply, nil).Seconds())
	return &c.reply
}

// planRead returns the number of content bytes that answer read, and whether
// the layout must accompany them. The client fetches a range that exceeds
// MaxDirectReadSize through the layout, in parallel and on bulk connections.
func planRead(read *clientwire.Read, record *object.Record) (length int64, needsLayout bool) {
	if record == nil || record.Version == read.KnownVersion || read.IsOptional && record.Size-read.Offset > read.Length {
		return 0, false
	}
	length = max(0, min(read.Length, record.Size-read.Offset))
	isLayoutShort := record.GetExtentCount() <= clientwire.MaxLayoutLength
	if length > clientwire.MaxDirectReadSize {
		return 0, isLayoutShort
	}
	return length, isLayoutShort && read.NeedsLayout && length < record.Size
}

// getResultSize estimates the bytes of the content, the layout and the attributes that answer read.
func getResultSize(read *clientwire.Read, record *object.Record) int64 {
	length, needsLayout := planRead(read, record)
	if needsLayout {
		length += segmentSize*int64(record.GetExtentCount()) + record.GetInlineSize()
	}
	return length + getAttributesSize(record)
}

func getAttributesSize(record *object.Record) int64 {
	if record == nil {
		return 0
	}
	return int64(record.GetExtendedSize())
}

// segmentSize is about the encoded bytes of a segment with a capability.
const segmentSize = 56

// resetResult sets the result at index to what its lookup says, without content.
func (c *readCall) resetResult(index int) *clientwire.Result {
	found, result := &c.lookups[index], &c.reply.Results[index]
	*result = clientwire.Result{Validity: found.Validity, IsBound: found.isBound}
	if found.Record != nil {
		result.Info, result.Tier = found.Record.Info, found.Tier
	}
	if isAbovePrefix(c.request.Reads[index].Key, c.accessPrefix) {
		result.Info = redactInfo(&result.Info)
	}
	return result
}

// tryFillResult completes one read without blocking, or returns false.
func (c *readCall) tryFillResult(index int) bool {
	read, found, result := &c.request.Reads[index], &c.lookups[index], c.resetResult(index)
	length, needsLayout := planRead(read, found.Record)
	size := length + getAttributesSize(found.Record)
	if found.err != nil || needsLayout || c.replySize.Load()+size > maxImmediateReadSize {
		return false
	}
	if length > 0 && found.Record.Tree != nil {
		return read.IsOptional
	}
	if length > 0 {
		var isInMemory bool
		result.Data, isInMemory = c.server.config.Storage.TryRead(found.Record.Value, read.Offset, length)
		if !isInMemory && !read.IsOptional {
			return false
		}
	}
	c.replySize.Add(size)
	return true
}

// performRead repeats a read whose blocks were collected after its lookup.
func (c *readCall) performRead(ctx context.Context, index int) error {
	const maxAttempts = 3
	read, found := &c.request.Reads[index], &c.lookups[index]
	for attempt := 1; ; attempt++ {
		err := found.err
		c.resetResult(index)
		if err == nil && found.Record != nil {
			err = c.server.fillResult(ctx, c, index, found.Record)
		}
		if err == nil {
			return nil
		}
		if !errors.Is(err, object.ErrExpired) || attempt == maxAttempts {
			return fmt.Errorf("read key %q: %w", read.Key, err)
		}
		found.Validity, found.isBound = 0, false
		found.Record, found.Tier, found.err = object.Lookup(ctx, c.server.config.Metadata, read.Key, c.request.At)
	}
}

func (s *Server) fillResult(ctx context.Context, call *readCall, index int, record *object.Record) error {
	read, result := &call.request.Reads[index], &call.reply.Results[index]
	length, needsLayout := planRead(read, record)
	size := getResultSize(read, record)
	claimed := call.replySize.Add(size)
	// A repeated attempt claims its size again. The client does not expect a single read to be deferred.
	if len(call.request.Reads) > 1 && size > 0 && claimed > size && claimed > clientwire.MaxReadSize {
		*result = clientwire.Result{IsDeferred: true}
		return nil
	}
	neededOffset, neededLength := read.Offset, length
	if needsLayout {
		neededOffset, neededLength = 0, record.Size
	}
	extents := extentReader{server: s, allowance: getExtentAllowance(neededLength)}
	defer extents.release()
	value, err := object.ReadExtents(ctx, &extents, read.Key, record, neededOffset, neededLength)
	if err != nil {
		return err
	}
	if needsLayout {
		result.Layout = s.signer.exportValue(value)
	}
	if read.IsOptional && length > 0 {
		result.Data, _ = s.config.Storage.TryRead(value, read.Offset, length)
		return nil
	}
	data, tier, err := s.readRange(ctx, read.Key, value, read.Offset, length)
	result.Data, result.Tier = data, max(result.Tier, tier)
	return err
}
