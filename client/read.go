package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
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
	// IsOptional makes the content a prefetch: the result has it only if the range
	// reaches the end of the object and the node has it in memory.
	IsOptional bool
	// NeedsValidity asks for Object.ValidUntil. A write of Key may then take a few
	// milliseconds longer.
	NeedsValidity bool
	// ExtraValidity lengthens the validity of 3 ms, to 20 ms at most. It counts
	// from the start of the read, so a slow network needs about one round trip more.
	ExtraValidity time.Duration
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

	offset int64
	layout clientwire.Value
}

// Exists reports whether the key was found.
func (o *Object) Exists() bool { return o.Version != 0 }

// IsFresh reports whether the object, or its absence, is certainly still current,
// so that it answers a read that began before this call.
func (o *Object) IsFresh() bool { return clock.Now() < o.ValidUntil }

// view has the read methods. It reads the snapshot at, or the current state if
// that is zero.
type view struct {
	client *Client
	at     Version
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
}

var readCallPool = sync.Pool{New: func() any { return new(readCall) }}

func (v *view) sendReads(ctx context.Context, r *readCall) error {
	r.request.At = v.at
	lastKey := r.request.Reads[len(r.request.Reads)-1].Key
	c := call{method: clientwire.MethodRead, key: lastKey, request: &r.request, reply: &r.reply, firstChoice: r.firstChoice}
	err := v.client.pool.invoke(ctx, &c)
	if r.target = c.target; err == nil && len(r.reply.Results) != len(r.request.Reads) {
		err = fmt.Errorf("reply has %d results for %d reads: %w", len(r.reply.Results), len(r.request.Reads), codec.ErrMalformed)
	}
	return err
}

// newObject converts result, and fetches a range that was too long for the reply.
func (v *view) newObject(ctx context.Context, request *ReadRequest, result *clientwire.Result, startTime time.Duration) (Object, error) {
	object := Object{Key: request.Key, Info: result.Info, Data: result.Data, Tier: result.Tier, offset: request.Offset, layout: result.Layout}
	if result.Validity > 0 {
		object.ValidUntil = startTime + result.Validity
	}
	object.IsUnchanged = object.Exists() && object.Version == request.KnownVersion
	length := min(request.Length, object.Size-request.Offset)
	if len(result.Layout) > 0 && !request.IsOptional && len(object.Data) >= minFetchSize {
		return object, v.client.admitStream(ctx)
	}
	if object.IsUnchanged || request.IsOptional || length <= int64(len(object.Data)) {
		return object, nil
	}
	if length > MaxGetSize {
		return Object{}, fmt.Errorf("range has %d bytes, limit %d without a Reader: %w", length, int64(MaxGetSize), ErrTooLarge)
	}
	data, tier, err := v.client.fetchAll(ctx, result.Layout.Slice(request.Offset, length), length)
	object.Data, object.Tier = data, max(object.Tier, tier)
	return object, err
}

// readOne returns an absent key as an Object that does not exist.
func (v *view) readOne(ctx context.Context, request *ReadRequest) (_ Object, err error) {
	const maxAttempts = 3
	now := clock.Now()
	var bound boundRead
	if v.at == 0 && !request.NeedsValidity {
		if object, isHit := v.client.bindings.tryRead(&bound, request, now); isHit {
			return object, nil
		}
	}
	if !v.client.readThrottle.Admit(now) {
		return Object{}, errThrottled
	}
	r, _ := readCallPool.Get().(*readCall)
	defer func() {
		v.client.recordRead(now, err)
		*r = readCall{}
		readCallPool.Put(r)
	}()
	r.startTime, r.reads[0], r.request.Reads = now, request.getWireRead(), r.reads[:]
	bound.prepare(r)
	for attempt := 1; ; attempt++ {
		r.reply.Results = r.results[:0]
		if err := v.sendReads(ctx, r); err != nil {
			return Object{}, err
		}
		bound.acceptReply(r)
		object, err := v.newObject(ctx, request, &r.reply.Results[0], r.startTime)
		if err == nil {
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
func (v *view) Read(ctx context.Context, request ReadRequest) (Object, error) {
	return requireObject(v.readOne(ctx, &request))
}

// ReadMany performs several reads in one round trip. An absent key is not an
// error; see Object.Exists. Outside a snapshot the reads are independent.
func (v *view) ReadMany(ctx context.Context, requests ...ReadRequest) ([]Object, error) {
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
func (v *view) readBatch(ctx context.Context, requests []ReadRequest, objects []Object) error {
	pending := make([]int, len(requests))
	for index := range pending {
		pending[index] = index
	}
	for len(pending) > 0 {
		r := &readCall{startTime: clock.Now(), request: clientwire.ReadRequest{Reads: make([]clientwire.Read, len(pending))}}
		for position, index := range pending {
			r.request.Reads[position] = requests[index].getWireRead()
		}
		if err := v.sendReads(ctx, r); err != nil {
			return err
		}
		var deferred []int
		for position, index := range pending {
			var err error
			if result := &r.reply.Results[position]; result.IsDeferred && len(pending) > 1 {
				deferred = append(deferred, index)
			} else if objects[index], err = v.newObject(ctx, &requests[index], result, r.startTime); errors.Is(err, ErrExpired) {
				objects[index], err = v.readOne(ctx, &requests[index])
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
func (v *view) Get(ctx context.Context, key string) (Object, error) {
	return v.Read(ctx, ReadRequest{Key: key, Length: ToEnd})
}

// GetRange returns up to length bytes at offset, or ErrNotFound.
func (v *view) GetRange(ctx context.Context, key string, offset, length int64) (Object, error) {
	return v.Read(ctx, ReadRequest{Key: key, Offset: offset, Length: length})
}

// Stat returns the description of key, or ErrNotFound.
func (v *view) Stat(ctx context.Context, key string) (Info, error) {
	object, err := v.Read(ctx, ReadRequest{Key: key})
	return object.Info, err
}

// OpenReader returns a reader of key, or ErrNotFound. An object of up to 256 KiB
// takes one round trip.
func (v *view) OpenReader(ctx context.Context, key string) (*Reader, error) {
	object, err := v.Read(ctx, ReadRequest{Key: key, Length: minFetchSize, Pin: true})
	if err != nil {
		return nil, err
	}
	return v.client.NewReader(ctx, object), nil
}

// List returns one page of keys in byte order.
func (v *view) List(ctx context.Context, request ListRequest) (page ListPage, err error) {
	request.Limit, request.At = cmp.Or(request.Limit, DefaultListLimit), cmp.Or(v.at, request.At)
	err = v.client.pool.invoke(ctx, &call{method: clientwire.MethodList, request: &request, reply: &page})
	return page, err
}

// ListAll yields the entries of all pages, and stops after an error. Outside a
// snapshot each page is consistent only by itself.
func (v *view) ListAll(ctx context.Context, request ListRequest) iter.Seq2[ListEntry, error] {
	return func(yield func(ListEntry, error) bool) {
		for next, hasMore := request, true; hasMore; {
			page, err := v.List(ctx, next)
			if err != nil {
				yield(ListEntry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if next.After = entry.Key; !yield(entry, nil) {
					return
				}
			}
			hasMore = page.HasMore && len(page.Entries) > 0
		}
	}
}

// Snapshot reads one consistent state, for a few seconds; then it fails with
// ErrExpired. It has the read methods of Client.
type Snapshot struct{ view }

// GetVersion returns the position that the snapshot reads at.
func (s *Snapshot) GetVersion() Version { return s.at }

// View calls read with a snapshot that covers every commit acknowledged so far.
func (c *Client) View(ctx context.Context, read func(*Snapshot) error) error {
	var reply clientwire.SnapshotReply
	if err := c.pool.invoke(ctx, &call{method: clientwire.MethodSnapshot, request: new(codec.Empty), reply: &reply}); err != nil {
		return fmt.Errorf("take a snapshot: %w", err)
	}
	return read(&Snapshot{view{client: c, at: reply.At}})
}
