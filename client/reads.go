package client

import (
	"context"
	"iter"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// ToEnd is a ReadRequest.Length that reads to the end of the object.
const ToEnd = clientcore.ToEnd

// MaxGetSize bounds the range that one read returns in memory. Use a Reader for more.
const MaxGetSize = clientcore.MaxGetSize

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
	// looks up each range instead, until it has read 1 MiB in sequence.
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

// Get returns the whole object, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key string) (Object, error) {
	return convertResult[Object](c.getCore().Get(ctx, key))
}

// GetRange returns up to length bytes at offset, or ErrNotFound.
func (c *Client) GetRange(ctx context.Context, key string, offset, length int64) (Object, error) {
	return convertResult[Object](c.getCore().GetRange(ctx, key, offset, length))
}

// Stat returns the description of key, or ErrNotFound.
func (c *Client) Stat(ctx context.Context, key string) (Info, error) {
	return convertResult[Info](c.getCore().Stat(ctx, key))
}

// Read returns one object, or ErrNotFound.
func (c *Client) Read(ctx context.Context, request ReadRequest) (Object, error) {
	return convertResult[Object](c.getCore().Read(ctx, clientcore.ReadRequest(request)))
}

// Borrow is Read without a copy or an allocation of the content of a small object. It returns the error
// of use, which must not change the Data or the attributes of the object, nor keep them after it has returned.
func (c *Client) Borrow(ctx context.Context, request ReadRequest, use func(Object) error) error {
	return c.getCore().Borrow(ctx, clientcore.ReadRequest(request), func(object clientcore.Object) error {
		return use(convert[Object](object))
	})
}

// ReadMany performs several reads in one round trip. An absent key is not an
// error; see Object.Exists. Outside a snapshot the reads are independent.
func (c *Client) ReadMany(ctx context.Context, requests ...ReadRequest) ([]Object, error) {
	return convertResult[[]Object](c.getCore().ReadMany(ctx, convert[[]clientcore.ReadRequest](requests)...))
}

// List returns one page of keys in byte order. It omits the marker of a deleted directory that still has keys.
func (c *Client) List(ctx context.Context, request ListRequest) (ListPage, error) {
	return convertResult[ListPage](c.getCore().ListNames(ctx, clientcore.ListRequest(request)))
}

// ListAll yields the entries of all pages, and stops after an error. Outside a
// snapshot each page is consistent only by itself.
func (c *Client) ListAll(ctx context.Context, request ListRequest) iter.Seq2[ListEntry, error] {
	return func(yield func(ListEntry, error) bool) {
		for entry, err := range c.getCore().ListAllNames(ctx, clientcore.ListRequest(request)) {
			if !yield(convert[ListEntry](entry), err) {
				return
			}
		}
	}
}

// OpenReader returns a reader of key, or ErrNotFound. An object of up to 256 KiB
// takes one round trip.
func (c *Client) OpenReader(ctx context.Context, key string) (*Reader, error) {
	reader, err := c.getCore().OpenReader(ctx, key)
	return wrapReader(reader), err
}

// TryReadMany is one short attempt at ReadMany that never blocks, for an event
// loop. Each request must be IsOptional or at most 1 MiB long. Unless it returns
// false it calls done once, on another goroutine, which done must not block.
// After false or an error, use ReadMany, which retries and fails over.
func (c *Client) TryReadMany(requests []ReadRequest, done func([]Object, error)) bool {
	return c.getCore().TryReadMany(
		convert[[]clientcore.ReadRequest](requests), convert[func([]clientcore.Object, error)](done))
}

// GetCached returns the latest result that the client has kept for key, or nil, and whether
// it answers a read that began before this call. It never blocks. Nobody may change the
// result, whose Data is the whole content or empty. See ReadRequest.IsShared.
func (c *Client) GetCached(key string) (shared *Object, isFresh bool) {
	object, isFresh := c.getCore().GetCached(key)
	return convert[*Object](object), isFresh
}

// ReserveValidity returns an Object.ValidUntil for version of key without a message, or zero.
// A write of key then waits until that time.
func (c *Client) ReserveValidity(key string, version Version) time.Duration {
	return c.getCore().ReserveValidity(key, version)
}

// InheritAccess sets Mode, UID and GID in attributes, which are those of key, to what a
// mount shows. It changes nothing if key has a mode or no directory above it has one.
func (c *Client) InheritAccess(ctx context.Context, key string, attributes *Attributes) error {
	return c.getCore().InheritAccess(ctx, key, convert[*clientcore.Attributes](attributes))
}
