package clientcore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"weak"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const maxParallelRetentions = 4

// readerSet holds the open readers, whose blocks the nodes must keep after their
// version is replaced. A reader that is dropped without Close leaves it when it is freed.
type readerSet struct {
	mutex      sync.Mutex
	readers    map[weak.Pointer[Reader]]struct{}
	isRenewing bool
}

func (c *Client) addReader(r *Reader) {
	set := &c.openReaders
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.readers == nil {
		set.readers = make(map[weak.Pointer[Reader]]struct{})
	}
	r.self = weak.Make(r)
	set.readers[r.self] = struct{}{}
	if !set.isRenewing {
		set.isRenewing = true
		go c.runRetention()
	}
}

func (s *readerSet) removeReader(r *Reader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.readers, r.self)
}

func (s *readerSet) listReaders() (readers []*Reader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for pointer := range s.readers {
		if r := pointer.Value(); r != nil {
			readers = append(readers, r)
		} else {
			delete(s.readers, pointer)
		}
	}
	return readers
}

// ShareLayout is HoldLayout for the client's other readers of the version too, until r is closed.
func (r *Reader) ShareLayout(ctx context.Context) error {
	r.sharesLayout.Store(true)
	return r.HoldLayout(ctx)
}

// findLayout returns the layout that another reader shares of the version of r, or nil.
func (s *readerSet) findLayout(r *Reader) clientwire.Value {
	for _, other := range s.listReaders() {
		if other != r && other.sharesLayout.Load() && other.Version == r.Version && other.FileID == r.FileID && other.key == r.key {
			if layout := other.getLayout(); layout != nil {
				return layout
			}
		}
	}
	return nil
}

// stopIfEmpty reports whether runRetention must end.
func (s *readerSet) stopIfEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRenewing = len(s.readers) > 0
	return !s.isRenewing
}

func (c *Client) runRetention() {
	for clock.Sleep(c.pool.ctx, timeouts.RetentionRenewal) == nil {
		// The next renewal follows a failure. A reader whose blocks are collected meanwhile gets ErrExpired.
		_ = c.retainBlocks(c.pool.ctx)
		if c.openReaders.stopIfEmpty() {
			return
		}
	}
}

// retainBlocks names the blocks of the open readers to the nodes.
func (c *Client) retainBlocks(ctx context.Context) error {
	var segments clientwire.Value
	isListed := make(map[object.BlockID]bool)
	for _, r := range c.openReaders.listReaders() {
		for _, segment := range r.getLayout() {
			if segment.Capability != nil && !isListed[segment.Capability.Block] {
				isListed[segment.Capability.Block] = true
				segments = append(segments, segment)
			}
		}
	}
	// The group has no context, because a failed batch must not cancel the others.
	var group errgroup.Group
	group.SetLimit(maxParallelRetentions)
	for batch := range slices.Chunk(segments, clientwire.MaxRetainedSegments) {
		group.Go(func() error {
			return c.pool.invoke(ctx, &call{
				method: transport.MethodClientRetainBlocks, key: fmt.Sprint(batch[0].Capability.Block), request: &batch, reply: new(codec.Empty),
			})
		})
	}
	return group.Wait()
}
