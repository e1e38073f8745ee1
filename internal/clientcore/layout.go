package clientcore

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// minWholeLayoutRunLength is the length of a sequential run from which a Reader holds the
// whole of a layout that the lookup omitted, and so no longer depends on the nodes' history.
const minWholeLayoutRunLength = 1 << 20

// needsLayoutOf reports whether the reply omitted a layout that the request must return.
func (r *ReadRequest) needsLayoutOf(object *Object) bool {
	isOmitted := object.layout == nil && int64(len(object.Data)) < object.Size
	return isOmitted && r.Pin && !r.IsPinLazy && !r.IsOptional && !object.IsUnchanged
}

// HoldLayout makes the reader of an object with IsPinLazy keep its version like any other.
func (r *Reader) HoldLayout(ctx context.Context) error {
	_, err := r.loadLayout(ctx)
	return err
}

// fetchLayout returns the segments of a range that lies inside a version of key.
func (c *Client) fetchLayout(
	ctx context.Context, key string, version Version, offset, length int64,
) (layout clientwire.Value, _ error) {
	for length > 0 {
		var page clientwire.Value
		request := clientwire.LayoutRequest{Key: key, Version: version, Offset: offset, Length: length}
		fetch := call{
			method: transport.MethodClientReadLayout, traffic: trafficBulk, key: key, request: &request, reply: &page,
		}
		if err := c.pool.invoke(ctx, &fetch); err != nil {
			return nil, err
		}
		size := page.GetSize()
		if size == 0 || size > length {
			return nil, fmt.Errorf("layout has %d bytes, expected 1 to %d: %w", size, length, codec.ErrMalformed)
		}
		layout = append(layout, page...)
		offset, length = offset+size, length-size
	}
	return layout, nil
}

func (r *Reader) fetchWholeLayout(ctx context.Context) (layout clientwire.Value, err error) {
	if r.uncommittedContent == nil {
		return r.client.fetchLayout(ctx, r.key, r.Version, 0, r.Size)
	}
	for _, segment := range r.uncommittedContent {
		segments := clientwire.Value{segment}
		if source := segment.Source; source != nil {
			if segments, err = r.client.fetchLayout(ctx, source.Key, source.Version, segment.Offset, segment.Length); err != nil {
				return nil, err
			}
		}
		layout = append(layout, segments...)
	}
	return layout, nil
}

func (r *Reader) getLayout() clientwire.Value {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.layout
}

func (r *Reader) setLayout(layout clientwire.Value) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.layout = layout
}

// loadLayout returns the whole layout, which concurrent calls fetch once.
func (r *Reader) loadLayout(ctx context.Context) (layout clientwire.Value, err error) {
	r.loadMutex.Lock()
	defer r.loadMutex.Unlock()
	layout = r.getLayout()
	if layout == nil {
		layout, err = r.fetchWholeLayout(ctx)
		if errors.Is(err, ErrExpired) {
			// The version has left the nodes' history.
			if layout = r.client.openReaders.findLayout(r); layout != nil {
				err = nil
			}
		}
		r.setLayout(layout)
	}
	return layout, err
}

// getSegments returns the part of the layout that c covers.
func (r *Reader) getSegments(c *chunk, needsWholeLayout bool) (_ clientwire.Value, err error) {
	layout := r.getLayout()
	if layout == nil && !needsWholeLayout {
		segments, err := r.client.fetchLayout(r.fetchCtx, r.key, r.Version, c.offset, c.length)
		if !errors.Is(err, ErrExpired) {
			return segments, err
		}
	}
	if layout == nil {
		layout, err = r.loadLayout(r.fetchCtx)
	}
	return layout.Slice(c.offset, c.length), err
}

// GetExtents returns the layout of an object that was read with Pin and without content. Equal ranges of a block hold equal bytes.
func (o *Object) GetExtents() object.Value {
	extents := o.layout.GetExtents()
	for index := range o.layout {
		if capability := o.layout[index].Capability; capability != nil {
			extents[index].Block, extents[index].Offset = capability.Block, capability.Offset+o.layout[index].Offset
		}
	}
	return extents
}
