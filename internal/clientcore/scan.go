package clientcore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// pinRenewalInterval is a variable for tests.
var pinRenewalInterval = object.PinLifetime / 10

// The layouts of one request of a scan are for up to scanChunkLength objects with about scanChunkSize inline bytes.
const scanChunkLength, scanChunkSize = 2048, 16 << 20

// IsFinalized reports whether the cluster has snapshots.
func (c *Client) IsFinalized(ctx context.Context) (bool, error) {
	err := c.CheckFinalized(ctx)
	if errors.Is(err, ErrInvalid) {
		return false, nil
	}
	return err == nil, err
}

// PinSnapshot is View for the keys under prefix, with a snapshot that lasts as long as read, whichever nodes fail.
// Any credential may call it. If the client dies, the nodes release the snapshot after five minutes.
func (c *Client) PinSnapshot(ctx context.Context, prefix string, read func(*Snapshot) error) error {
	pin := clientwire.PinRequest{ID: rand.Uint64(), Prefix: prefix}
	sendAction := func(ctx context.Context, action clientwire.PinAction) (reply clientwire.SnapshotReply, err error) {
		request := pin
		request.Action = action
		err = c.pool.invoke(ctx, &call{method: transport.MethodClientPin, request: &request, reply: &reply})
		return reply, err
	}
	if err := c.CheckFinalized(ctx); err != nil {
		return err
	}
	defer func() {
		// The process may exit next, so this waits, even if ctx has ended. Open readers
		// have no grace period left after the release. If either call fails, the pin expires.
		ctx, cancel := context.WithTimeout(c.pool.ctx, failedScanStopTimeout)
		defer cancel()
		if c.retainBlocks(ctx) == nil {
			_, _ = sendAction(ctx, clientwire.PinRelease)
		}
	}()
	reply, err := sendAction(ctx, clientwire.PinCreate)
	if err != nil {
		return fmt.Errorf("take a snapshot of prefix %q: %w", prefix, err)
	}
	renewalCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func(interval time.Duration) {
		for clock.Sleep(renewalCtx, interval) == nil {
			// The next renewal follows a failure. If the pin expires meanwhile, reads fail with ErrExpired.
			_, _ = sendAction(renewalCtx, clientwire.PinRenew)
		}
	}(pinRenewalInterval)
	return read(&Snapshot{readScope: readScope{client: c, at: reply.At, prefixes: []string{object.GetPinnedPrefix(prefix)}}})
}

// Scan visits every object under prefix as of one snapshot, which it returns, in no particular order
// and for as long as that takes. NewReader gives an object's content; none of it is collected meanwhile.
func (c *Client) Scan(ctx context.Context, prefix string, visit func(Object) error) (at Version, _ error) {
	isFinalized, err := c.IsFinalized(ctx)
	if err != nil {
		return 0, fmt.Errorf("scan prefix %q: %w", prefix, err)
	} else if !isFinalized {
		return c.scanThroughSession(ctx, prefix, visit)
	}
	err = c.PinSnapshot(ctx, prefix, func(snapshot *Snapshot) error {
		at = snapshot.at
		return snapshot.scanObjects(ctx, prefix, visit)
	})
	return at, err
}

func (s *Snapshot) scanObjects(ctx context.Context, prefix string, visit func(Object) error) error {
	request := ListRequest{Prefix: prefix, Limit: MaxListLimit}
	for page := (ListPage{HasMore: true}); page.HasMore; {
		if err := retryThroughOutage(ctx, func() (err error) {
			page, err = s.List(ctx, request)
			return err
		}); err != nil {
			return fmt.Errorf("scan prefix %q: %w", prefix, err)
		}
		var reads []ReadRequest
		var size int64
		for index, entry := range page.Entries {
			reads, size = append(reads, ReadRequest{Key: entry.Key, Pin: true, IsPinLazy: true}), size+min(entry.Size, object.MaxInlineSize)
			if len(reads) == scanChunkLength || size >= scanChunkSize || index == len(page.Entries)-1 {
				if err := s.visitObjects(ctx, reads, visit); err != nil {
					return err
				}
				reads, size, request.After = nil, 0, entry.Key
			}
		}
	}
	return nil
}

// visitObjects fetches a long layout only for the visit, so that no more than one is in memory.
func (s *Snapshot) visitObjects(ctx context.Context, reads []ReadRequest, visit func(Object) error) error {
	var objects []Object
	err := retryThroughOutage(ctx, func() (err error) {
		objects, err = s.ReadMany(ctx, reads...)
		return err
	})
	for index := 0; err == nil && index < len(objects); index++ {
		next := objects[index]
		if next.layout == nil {
			err = retryThroughOutage(ctx, func() (err error) {
				next.layout, err = s.client.fetchLayout(ctx, next.Key, next.Version, 0, next.Size)
				return err
			})
		}
		if ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", ctx.Err(), ErrUnavailable)
		}
		if err == nil {
			if err := visit(next); err != nil {
				return err
			}
		}
	}
	if err != nil {
		return fmt.Errorf("scan from key %q: %w", reads[0].Key, err)
	}
	return nil
}
