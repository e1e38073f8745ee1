package objectserver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// maxImmediateReadSize bounds the content that a connection's reader goroutine
// copies, because the connection's other requests wait meanwhile.
const maxImmediateReadSize = 128 << 10

// readCall is the state of one ReadRequest.
type readCall struct {
	request clientwire.ReadRequest
	reply   clientwire.ReadReply
	// replySize counts the content and layout bytes claimed by the results.
	replySize atomic.Int64
	// single backs reply.Results for the usual request with one read.
	single [1]clientwire.Result
}

func checkReads(request *transport.Request, reads []clientwire.Read) error {
	if len(reads) > clientwire.MaxReadCount {
		return fmt.Errorf("request has %d reads, limit %d: %w", len(reads), clientwire.MaxReadCount, object.ErrTooLarge)
	}
	for index := range reads {
		read := &reads[index]
		if err := checkKey(request, read.Key); err != nil {
			return err
		}
		if read.Offset < 0 || read.Length < 0 {
			return fmt.Errorf("read key %q: offset %d or length %d is negative: %w", read.Key, read.Offset, read.Length, object.ErrInvalid)
		}
	}
	return nil
}

// handleRead answers on the reader goroutine if memory holds everything, and
// otherwise hands the remaining reads to a worker.
func (s *Server) handleRead(request *transport.Request) {
	start, call := time.Now(), new(readCall)
	if !s.decodeRequest(request, &call.request) {
		return
	}
	reads := call.request.Reads
	if err := checkReads(request, reads); err != nil {
		s.failRequest(request, err)
		return
	}
	if call.reply.Results = call.single[:]; len(reads) != 1 {
		call.reply.Results = make([]clientwire.Result, len(reads))
	}
	doneCount := 0
	if call.request.At == 0 && !s.isDraining.Load() {
		for doneCount < len(reads) && s.tryRead(call, doneCount) {
			doneCount++
		}
	}
	if doneCount == len(reads) {
		request.Reply(s.finishRead(call, start))
		return
	}
	first := doneCount
	s.startTask(request, s.reads, func(ctx context.Context) (codec.Message, error) {
		if err := runParallel(len(reads)-first, func(index int) error { return s.performRead(ctx, call, first+index) }); err != nil {
			return nil, err
		}
		return s.finishRead(call, start), nil
	})
}

// runParallel calls task for each index below count and returns the first error.
func runParallel(count int, task func(index int) error) error {
	const maxParallelTasks = 32
	if count == 1 {
		return task(0)
	}
	var group errgroup.Group
	var next atomic.Int64
	for range min(count, maxParallelTasks) {
		group.Go(func() error {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				if err := task(index); err != nil {
					next.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *Server) finishRead(call *readCall, start time.Time) codec.Message {
	for index := range call.reply.Results {
		if result := &call.reply.Results[index]; !result.IsDeferred {
			s.metrics.countRead(result.Tier, len(result.Data))
		}
	}
	s.metrics.readSeconds.Observe(time.Since(start).Seconds())
	return &call.reply
}

// planRead returns the number of content bytes that answer read, and whether
// the layout must accompany them. The client fetches a range that exceeds
// MaxDirectReadSize through the layout, in parallel and on bulk connections.
func planRead(read *clientwire.Read, record *object.Record) (length int64, needsLayout bool) {
	if record == nil || record.Version == read.KnownVersion || read.IsOptional && record.Size-read.Offset > read.Length {
		return 0, false
	}
	length = max(0, min(read.Length, record.Size-read.Offset))
	if length > clientwire.MaxDirectReadSize {
		return 0, true
	}
	return length, read.NeedsLayout && length < record.Size
}

// tryRead performs one read without blocking, or returns false.
func (s *Server) tryRead(call *readCall, index int) bool {
	read, result := &call.request.Reads[index], &call.reply.Results[index]
	record, isKnown := s.config.Metadata.TryLookup(read.Key)
	if !isKnown || record == nil {
		return isKnown
	}
	length, needsLayout := planRead(read, record)
	if needsLayout || call.replySize.Load()+length > maxImmediateReadSize {
		return false
	}
	if length > 0 {
		if result.Data, isKnown = s.config.Storage.TryRead(record.Value, read.Offset, length); !isKnown && !read.IsOptional {
			return false
		}
	}
	result.Info = record.Info
	call.replySize.Add(length)
	return true
}

// performRead repeats a read whose blocks were collected after its lookup.
func (s *Server) performRead(ctx context.Context, call *readCall, index int) error {
	const maxAttempts = 3
	read := &call.request.Reads[index]
	for attempt := 1; ; attempt++ {
		record, tier, err := s.config.Metadata.Lookup(ctx, read.Key, call.request.At)
		if err == nil && record != nil {
			call.reply.Results[index] = clientwire.Result{Info: record.Info, Tier: tier}
			err = s.fillResult(ctx, call, index, record)
		} else {
			call.reply.Results[index] = clientwire.Result{}
		}
		if err == nil {
			return nil
		}
		if !errors.Is(err, object.ErrExpired) || attempt == maxAttempts {
			return fmt.Errorf("read key %q: %w", read.Key, err)
		}
	}
}

func (s *Server) fillResult(ctx context.Context, call *readCall, index int, record *object.Record) error {
	read, result := &call.request.Reads[index], &call.reply.Results[index]
	length, needsLayout := planRead(read, record)
	size := length
	if needsLayout {
		size += int64(record.GetMemorySize())
	}
	if claimed := call.replySize.Add(size); size > 0 && claimed > size && claimed > clientwire.MaxReadSize {
		*result = clientwire.Result{IsDeferred: true}
		return nil
	}
	if needsLayout {
		result.Layout = s.signer.exportValue(record.Value)
	}
	if read.IsOptional && length > 0 {
		result.Data, _ = s.config.Storage.TryRead(record.Value, read.Offset, length)
		return nil
	}
	data, tier, err := s.readRange(ctx, record.Value, read.Offset, length)
	result.Data, result.Tier = data, max(result.Tier, tier)
	return err
}

// readRange reads a range that lies inside value and is at most MaxReadSize long.
func (s *Server) readRange(ctx context.Context, value object.Value, offset, length int64) ([]byte, object.Tier, error) {
	if length == 0 {
		return nil, object.TierMemory, nil
	}
	if length > maxImmediateReadSize {
		if err := s.replyBuffers.Acquire(ctx, length); err != nil {
			return nil, 0, fmt.Errorf("wait for a buffer of %d bytes: %w", length, object.ErrOverloaded)
		}
		defer s.replyBuffers.Release(length)
	}
	return s.config.Storage.Read(ctx, value, offset, length)
}

func (s *Server) readValue(ctx context.Context, _ *transport.Request, segments *clientwire.Value) (codec.Message, error) {
	var size int64
	value := make(object.Value, len(*segments))
	for index := range value {
		var err error
		segment := &(*segments)[index]
		if size += segment.Length; size > clientwire.MaxReadSize || segment.Source != nil {
			return nil, fmt.Errorf("value exceeds %d bytes or names a source key: %w", clientwire.MaxReadSize, object.ErrInvalid)
		}
		if value[index], err = s.signer.importSegment(segment); err != nil {
			return nil, err
		}
	}
	// Cache units follow extent boundaries, so the outer extents regain their full ranges.
	var offset int64
	if last := len(value) - 1; last >= 0 {
		if segment := &(*segments)[last]; segment.Ticket != nil {
			value[last].Length = segment.Ticket.Length - segment.Offset
		}
		if segment := &(*segments)[0]; segment.Ticket != nil {
			offset = segment.Offset
			value[0].Offset, value[0].Length = value[0].Offset-offset, value[0].Length+offset
		}
	}
	data, tier, err := s.readRange(ctx, value, offset, size)
	if err != nil {
		return nil, err
	}
	s.metrics.countRead(tier, len(data))
	return &clientwire.DataReply{Tier: tier, Data: data}, nil
}
