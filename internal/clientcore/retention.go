package clientcore

import (
	"bytes"
	"cmp"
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

// retainBlocks names the blocks of the open readers to the nodes, and keeps their capabilities valid while the nodes' secret changes.
func (c *Client) retainBlocks(ctx context.Context) error {
	readers := c.openReaders.listReaders()
	round := retentionRound{client: c, isListed: make(map[*clientwire.BlockCapability]bool), isRefused: make(map[*clientwire.BlockCapability]bool)}
	isBlockListed := make(map[object.BlockID]bool)
	err := round.sendCapabilities(ctx, readers, func(capability *clientwire.BlockCapability) bool {
		isFirst := !isBlockListed[capability.Block]
		isBlockListed[capability.Block] = true
		return isFirst
	})
	// The nodes' replies for one capability of a block say nothing about its others.
	if round.isRotating || len(round.isRefused) > 0 {
		err = cmp.Or(err, round.sendCapabilities(ctx, readers, func(*clientwire.BlockCapability) bool { return true }))
	}
	if len(round.isRefused) == 0 {
		return err
	}
	// These readers were opened on an Object from before the rotation.
	readers = slices.DeleteFunc(readers, func(r *Reader) bool {
		return !slices.ContainsFunc(r.getLayout(), func(segment clientwire.Segment) bool { return round.isRefused[segment.Capability] })
	})
	for _, r := range readers {
		// After a failure the next round or read tries again.
		if layout, err := r.fetchWholeLayout(ctx); err == nil {
			r.setLayout(layout)
		}
	}
	return cmp.Or(err, round.sendCapabilities(ctx, readers, func(*clientwire.BlockCapability) bool { return true }))
}

// retentionRound is the state of one call of retainBlocks.
type retentionRound struct {
	client   *Client
	isListed map[*clientwire.BlockCapability]bool

	// mutex guards the other fields while requests are in flight.
	mutex      sync.Mutex
	isRotating bool
	isRefused  map[*clientwire.BlockCapability]bool
}

// sendCapabilities presents the capabilities of readers that isSelected accepts and the round has not yet presented.
func (round *retentionRound) sendCapabilities(ctx context.Context, readers []*Reader, isSelected func(*clientwire.BlockCapability) bool) error {
	var segments clientwire.Value
	for _, r := range readers {
		for _, segment := range r.getLayout() {
			if segment.Capability == nil || round.isListed[segment.Capability] || !isSelected(segment.Capability) {
				continue
			}
			round.isListed[segment.Capability] = true
			if r.Version == UncommittedVersion {
				// A commit may be encoding this capability, so only a copy is renewed.
				original := segment.Capability
				segment.Capability = &clientwire.BlockCapability{Block: original.Block, Offset: original.Offset, Length: original.Length, Signature: original.Signature}
			}
			segments = append(segments, segment)
		}
	}
	// The group has no context, because a failed batch must not cancel the others.
	var group errgroup.Group
	group.SetLimit(maxParallelRetentions)
	for batch := range slices.Chunk(segments, clientwire.MaxRetainedSegments) {
		group.Go(func() error { return round.sendBatch(ctx, batch) })
	}
	return group.Wait()
}

func (round *retentionRound) sendBatch(ctx context.Context, batch clientwire.Value) error {
	var reply clientwire.RetentionReply
	retention := call{method: transport.MethodClientRetainBlocks, key: fmt.Sprint(batch[0].Capability.Block), request: &batch, reply: &reply}
	if err := round.client.pool.invoke(ctx, &retention); err != nil {
		return err
	}
	round.mutex.Lock()
	defer round.mutex.Unlock()
	round.isRotating = round.isRotating || reply.IsRotating
	for _, renewal := range reply.Renewals {
		switch {
		case int(renewal.SegmentIndex) >= len(batch):
			return fmt.Errorf("reply renews segment %d of %d: %w", renewal.SegmentIndex, len(batch), codec.ErrMalformed)
		case len(renewal.Signature) == 0:
			round.isRefused[batch[renewal.SegmentIndex].Capability] = true
		default:
			batch[renewal.SegmentIndex].Capability.RenewSignature(bytes.Clone(renewal.Signature))
		}
	}
	return nil
}
