package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// ToEnd is a ReadRequest.Length that reads to the end of the object.
const ToEnd = MaxObjectSize

// MaxGetSize bounds the range that one read returns in memory. Use a Reader for more.
const MaxGetSize = 2 << 30

// ReadRequest asks for one key's description and a range of its content.
type ReadRequest struct {
	Key string
	// Offset and Length select the content; a zero Length reads none.
	Offset, Length int64
	// KnownVersion makes the read conditional: if it is the current version,
	// the result has IsUnchanged and no content.
	KnownVersion Version
	// Pin makes the result usable with NewReader without another lookup.
	Pin bool
	// IsPinLazy spares a Pin the layout of an object with more than 1,024 extents. The reader
	// looks up each range instead, until it has read 1 MiB in sequence or HoldLayout is called.
	// Those lookups fail a few seconds after the version has been replaced.
	IsPinLazy bool
	// IsOptional makes the content a prefetch: the result has it only if the range
	// reaches the end of the object and the node has it in memory.
	IsOptional bool
	// NeedsValidity asks for Object.ValidUntil. A write of Key may then take a few
	// milliseconds longer.
	NeedsValidity bool
	// ExtraValidity lengthens the validity of 3 ms, to 20 ms at most. It counts
	// from the start of the read, so a slow network needs about one round trip more.
	ExtraValidity time.Duration
	// IsShared always asks a node, and keeps the result for Client.GetCached under whatever
	// lease the node grants. Nobody may change the result. It requires a zero Offset.
	IsShared bool
}

func (r *ReadRequest) getWireRead() clientwire.Read {
	read := clientwire.Read{Key: r.Key, Offset: r.Offset, Length: r.Length, KnownVersion: r.KnownVersion, NeedsLayout: r.Pin, IsOptional: r.IsOptional}
	if r.NeedsValidity {
		read.RequestedValidity = object.DefaultValidity + min(max(r.ExtraValidity, 0), object.MaxValidity-object.DefaultValidity)
	}
	return read
}

// Object is one version of an object with a range of its content.
type Object struct {
	Key string
	// Info is zero if the key is absent.
	Info
	// Data is the part of the requested range that lies inside the object.
	Data        []byte
	Tier        Tier
	IsUnchanged bool
	// ValidUntil, unless zero, is the CLOCK_BOOTTIME before which no later version
	// of the key becomes visible anywhere. See ReadRequest.NeedsValidity.
	ValidUntil time.Duration

	ContentState
}

// ContentState is the private part of an Object. The public Object has it too.
type ContentState struct {
	offset   int64
	layout   clientwire.Value
	isPinned bool
}

// Exists reports whether the key was found.
func (o *Object) Exists() bool { return o.Version != 0 }

func (o *Object) isComplete() bool { return int64(len(o.Data)) == o.Size }

// IsPinned reports whether the object can back a Reader without another lookup.
func (o *Object) IsPinned() bool { return o.isPinned && !o.IsUnchanged }

// GetMemorySize estimates the bytes of content and of layout that the object holds.
func (o *Object) GetMemorySize() int64 {
	const segmentSize = 192
	size := len(o.Data) + segmentSize*len(o.layout)
	for index := range o.layout {
		size += len(o.layout[index].Data)
	}
	return int64(size)
}

// IsFresh reports whether the object, or its absence, is certainly still current,
// so that it answers a read that began before this call.
func (o *Object) IsFresh() bool { return clock.Now() < o.ValidUntil }

// readScope has the read methods. It reads the snapshot at, or the current state if
// that is zero.
type readScope struct {
	client *Client
	at     Version
	// prefixes, unless it is nil, holds those of the policies that keep the snapshot.
	prefixes []string
}

// readCall backs a request with a single read without further allocations.
type readCall struct {
	request clientwire.ReadRequest
	reply   clientwire.ReadReply
	// startTime is a reading of clock.Now from before the first attempt.
	startTime time.Duration
	reads     [1]clientwire.Read
	results   [1]clientwire.Result
	// firstChoice and target are those of call.
	firstChoice, target *endpoint
	// fills is nil if no result is to be kept, and otherwise has an element for each read.
	fills      []cacheFill
	singleFill [1]cacheFill
	lease      cachelease.Call
	// isBorrowed says that the caller neither changes nor keeps the result.
	isBorrowed bool
	// cache is that of call.
	cache freshKeys
	// payload is the bytes that reply refers to.
	payload []byte
}

// setReads starts the call at now.
func (r *readCall) setReads(requests []ReadRequest, at Version, now time.Duration) {
	r.startTime, r.request.At = now, at
	r.request.Reads, r.reply.Results = slices.Grow(r.reads[:0], len(requests)), r.results[:0]
	for index := range requests {
		r.request.Reads = append(r.request.Reads, requests[index].getWireRead())
	}
}

func (r *readCall) getFill(index int) *cacheFill {
	if r.fills == nil {
		r.fills = append(r.singleFill[:0], make([]cacheFill, len(r.request.Reads))...)
	}
	return &r.fills[index]
}

func (r *readCall) release() {
	*r = readCall{}
	readCallPool.Put(r)
}

var readCallPool = sync.Pool{New: func() any { return new(readCall) }}

func (v *readScope) sendReads(ctx context.Context, r *readCall) error {
	if err := v.checkCovered(r.request.Reads); err != nil {
		return err
	}
	lastKey := r.request.Reads[len(r.request.Reads)-1].Key
	c := call{
		method: transport.MethodClientRead, key: lastKey, request: &r.request, reply: &r.reply, firstChoice: r.firstChoice,
		cache: r.cache,
	}
	err := v.client.pool.invokeThrottled(ctx, &v.client.readThrottle, &c)
	r.target, r.payload = c.target, c.payload
	if err == nil && len(r.reply.Results) != len(r.request.Reads) {
		err = fmt.Errorf("reply has %d results for %d reads: %w", len(r.reply.Results), len(r.request.Reads), codec.ErrMalformed)
	}
	return err
}

// convertResult neither blocks nor fetches content.
func convertResult(request *ReadRequest, result *clientwire.Result, startTime time.Duration) Object {
	object := Object{Key: request.Key, Info: result.Info, Data: result.Data, Tier: result.Tier}
	object.ContentState = ContentState{offset: request.Offset, layout: result.Layout, isPinned: request.Pin}
	if result.Validity > 0 && clock.IncludesSuspension {
		object.ValidUntil = startTime + result.Validity
	}
	object.IsUnchanged = object.Exists() && object.Version == request.KnownVersion
	return object
}

// newObject converts result, and fetches a range that was too long for the reply.
func (v *readScope) newObject(
	ctx context.Context, request *ReadRequest, result *clientwire.Result, startTime time.Duration,
) (Object, error) {
	object := convertResult(request, result, startTime)
	length := min(request.Length, object.Size-request.Offset)
	if request.needsLayoutOf(&object) {
		var err error
		object.layout, err = v.client.fetchLayout(ctx, request.Key, object.Version, 0, object.Size)
		if err != nil {
			return Object{}, err
		}
	}
	if request.Pin && int64(len(object.Data)) < object.Size && !request.IsOptional && len(object.Data) >= minFetchSize {
		return object, v.client.admitStream(ctx)
	}
	if object.IsUnchanged || request.IsOptional || length <= int64(len(object.Data)) {
		return object, nil
	}
	if length > MaxGetSize {
		return Object{}, fmt.Errorf("range has %d bytes, limit %d without a Reader: %w", length, int64(MaxGetSize), ErrTooLarge)
	}
	segments := object.layout.Slice(request.Offset, length)
	if object.layout == nil {
		var err error
		segments, err = v.client.fetchLayout(ctx, request.Key, object.Version, request.Offset, length)
		if err != nil {
			return Object{}, err
		}
	}
	data, tier, err := v.client.fetchAll(ctx, segments, length)
	object.Data, object.Tier = data, max(object.Tier, tier)
	return object, err
}

// readOne returns an absent key as an Object that does not exist.
func (v *readScope) readOne(ctx context.Context, request *ReadRequest) (Object, error) {
	return v.readWithLoan(ctx, request, nil)
}

// readWithLoan is readOne, but unless borrowed is nil the result may share memory with the client.
func (v *readScope) readWithLoan(ctx context.Context, request *ReadRequest, borrowed *loan) (Object, error) {
	object, err := v.readFromCacheOrNode(ctx, request, borrowed, true)
	if err != nil && errors.Is(err, errCached) {
		return v.readFromCacheOrNode(ctx, request, borrowed, false)
	}
	return object, err
}

// readFromCacheOrNode returns errCached only if mayRestart is set.
func (v *readScope) readFromCacheOrNode(ctx context.Context, request *ReadRequest, borrowed *loan, mayRestart bool) (Object, error) {
	const maxAttempts = 3
	now := clock.Now()
	var fill cacheFill
	if v.at == 0 {
		var object Object
		var isHit bool
		if borrowed == nil {
			object, isHit = v.client.cache.tryRead(&fill, request, now)
		} else {
			object, isHit = v.client.cache.tryBorrow(&fill, request, now)
		}
		if isHit {
			return object, nil
		}
	}
	if err := v.client.pool.shedIfSaturated(); err != nil {
		return Object{}, err
	}
	r, _ := readCallPool.Get().(*readCall)
	defer r.release()
	requests := []ReadRequest{*request}
	r.setReads(requests, v.at, now)
	r.isBorrowed = borrowed != nil
	if fill.policy != clientwire.BindNever {
		*r.getFill(0) = fill
		if mayRestart {
			r.cache = v.client.cache
		}
	}
	v.client.cache.prepareReads(r, requests)
	for attempt := 1; ; attempt++ {
		r.reply.Results = r.results[:0]
		if err := v.sendReads(ctx, r); err != nil {
			return Object{}, err
		}
		v.client.cache.acceptReply(r, requests)
		object, err := v.newObject(ctx, request, &r.reply.Results[0], r.startTime)
		if err == nil {
			borrowed.keepPayload(request, r.payload)
			return object, nil
		}
		if !errors.Is(err, ErrExpired) || attempt == maxAttempts {
			return Object{}, fmt.Errorf("read key %q: %w", request.Key, err)
		}
	}
}

// notFoundError defers formatting, because absent keys are common.
type notFoundError string

func (e notFoundError) Error() string { return fmt.Sprintf("key %q: %v", string(e), ErrNotFound) }

func (notFoundError) Unwrap() error { return ErrNotFound }

func requireObject(object Object, err error) (Object, error) {
	if err == nil && !object.Exists() {
		err = notFoundError(object.Key)
	}
	return object, err
}

// Read returns one object, or ErrNotFound.
func (v *readScope) Read(ctx context.Context, request ReadRequest) (Object, error) {
	return requireObject(v.readOne(ctx, &request))
}

// ReadMany performs several reads in one round trip. An absent key is not an
// error; see Object.Exists. Outside a snapshot the reads are independent.
func (v *readScope) ReadMany(ctx context.Context, requests ...ReadRequest) ([]Object, error) {
	const maxParallelBatches = 8
	objects := make([]Object, len(requests))
	if len(requests) <= clientwire.MaxReadCount {
		if err := v.readBatch(ctx, requests, objects); err != nil {
			return nil, err
		}
		return objects, nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelBatches)
	for start := 0; start < len(requests); start += clientwire.MaxReadCount {
		end := min(start+clientwire.MaxReadCount, len(requests))
		group.Go(func() error { return v.readBatch(ctx, requests[start:end], objects[start:end]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return objects, nil
}

// readBatch fills objects for at most clientwire.MaxReadCount requests, and
// repeats those that did not fit in a reply.
func (v *readScope) readBatch(ctx context.Context, requests []ReadRequest, objects []Object) error {
	pending := make([]int, len(requests))
	for index := range pending {
		pending[index] = index
	}
	for batch := requests; len(pending) > 0; {
		r := new(readCall)
		r.setReads(batch, v.at, clock.Now())
		v.client.cache.prepareReads(r, batch)
		if err := v.sendReads(ctx, r); err != nil {
			return err
		}
		v.client.cache.acceptReply(r, batch)
		batch = nil
		var deferred []int
		for position, index := range pending {
			var err error
			if result := &r.reply.Results[position]; result.IsDeferred && len(pending) > 1 {
				deferred, batch = append(deferred, index), append(batch, requests[index])
			} else {
				objects[index], err = v.newObject(ctx, &requests[index], result, r.startTime)
				if errors.Is(err, ErrExpired) {
					objects[index], err = v.readOne(ctx, &requests[index])
				}
			}
			if err != nil {
				return err
			}
		}
		pending = deferred
	}
	return nil
}

// Get returns the whole object, or ErrNotFound.
func (v *readScope) Get(ctx context.Context, key string) (Object, error) {
	return v.Read(ctx, ReadRequest{Key: key, Length: ToEnd})
}

// GetRange returns up to length bytes at offset, or ErrNotFound.
func (v *readScope) GetRange(ctx context.Context, key string, offset, length int64) (Object, error) {
	return v.Read(ctx, ReadRequest{Key: key, Offset: offset, Length: length})
}

// Stat returns the description of key, or ErrNotFound.
func (v *readScope) Stat(ctx context.Context, key string) (Info, error) {
	object, err := v.Read(ctx, ReadRequest{Key: key})
	return object.Info, err
}

// OpenReader returns a reader of key, or ErrNotFound. An object of up to 256 KiB
// takes one round trip.
func (v *readScope) OpenReader(ctx context.Context, key string) (*Reader, error) {
	object, err := v.Read(ctx, ReadRequest{Key: key, Length: minFetchSize, Pin: true})
	if err != nil {
		return nil, err
	}
	return v.client.NewReader(ctx, object), nil
}

// List returns one page of keys in byte order.
func (v *readScope) List(ctx context.Context, request ListRequest) (page ListPage, err error) {
	if err := v.checkPrefix(request.Prefix); err != nil {
		return page, err
	}
	request.Limit, request.At = cmp.Or(request.Limit, DefaultListLimit), cmp.Or(v.at, request.At)
	err = v.client.pool.invoke(ctx, &call{method: transport.MethodClientList, request: &request, reply: &page})
	return page, err
}

// ListAll yields the entries of all pages, and stops after an error. Outside a
// snapshot each page is consistent only by itself.
func (v *readScope) ListAll(ctx context.Context, request ListRequest) iter.Seq2[ListEntry, error] {
	return iteratePages(ctx, request, v.List)
}

func iteratePages(
	ctx context.Context, request ListRequest, list func(context.Context, ListRequest) (ListPage, error),
) iter.Seq2[ListEntry, error] {
	return func(yield func(ListEntry, error) bool) {
		for next, hasMore := request, true; hasMore; {
			page, err := list(ctx, next)
			if err != nil {
				yield(ListEntry{}, err)
				return
			}
			for _, entry := range page.Entries {
				next.After = entry.Key
				if !yield(entry, nil) {
					return
				}
			}
			hasMore = page.HasMore && len(page.Entries) > 0
		}
	}
}

// Snapshot reads one consistent state, and has the read methods of Client. That
// of View lasts for a few seconds; then it fails with ErrExpired.
type Snapshot struct {
	readScope
	// info is zero unless a policy keeps the state.
	info SnapshotInfo
}

// GetVersion returns the position that the snapshot reads at.
func (s *Snapshot) GetVersion() Version { return s.at }

// View calls read with a snapshot that covers every commit acknowledged so far.
func (c *Client) View(ctx context.Context, read func(*Snapshot) error) error {
	var reply clientwire.SnapshotReply
	if err := c.pool.invoke(ctx,
		&call{method: transport.MethodClientSnapshot, request: new(codec.Empty), reply: &reply}); err != nil {
		return fmt.Errorf("take a snapshot: %w", err)
	}
	return read(&Snapshot{readScope: readScope{client: c, at: reply.At}})
}
