package clientcore

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/changefeed"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	eventBufferSize = 8 << 20
	// progressInterval is the time without an event after which Next returns an empty batch.
	progressInterval = 5 * time.Second
)

// Event is the change of one key by one transaction.
type Event = object.Event

// EventBatch holds the events of whole transactions, ordered by version and then by key.
type EventBatch struct {
	Events []Event
	// Cursor is the position through which the watcher has returned every event.
	Cursor Version
}

// Watcher returns the changes under a prefix. It holds nothing but its cursor, and is not safe for concurrent use.
type Watcher struct {
	client *Client
	prefix string
	cursor Version
	// first is the batch that Watch has read.
	first *EventBatch
}

// Watch follows the changes under prefix whose version exceeds after, or if that is zero those from now on.
func (c *Client) Watch(ctx context.Context, prefix string, after Version) (*Watcher, error) {
	batch, err := c.ReadEvents(ctx, prefix, after, 0)
	if err != nil {
		return nil, err
	}
	watcher := &Watcher{client: c, prefix: prefix, cursor: batch.Cursor}
	if len(batch.Events) > 0 {
		watcher.cursor, watcher.first = after, &batch
	}
	return watcher, nil
}

// GetCursor returns the position through which the watcher has returned every event.
func (w *Watcher) GetCursor() Version { return w.cursor }

// Next returns the next changes, or an empty batch after about 5 s without any. It can be called again after an error.
func (w *Watcher) Next(ctx context.Context) (batch EventBatch, err error) {
	if w.first != nil {
		batch, w.first = *w.first, nil
	} else if batch, err = w.client.ReadEvents(ctx, w.prefix, w.cursor, progressInterval); err != nil {
		return EventBatch{}, err
	}
	w.cursor = batch.Cursor
	return batch, nil
}

// ReadEvents returns the next changes under prefix that follow after, and waits at least wait for
// one. If after is zero it returns only the current position.
func (c *Client) ReadEvents(ctx context.Context, prefix string, after Version, wait time.Duration) (EventBatch, error) {
	var page object.EventPage
	var err error
	// An error of the shared poll would reach every watcher of the client.
	switch allowed := c.identity.GetCredential().Prefix; {
	case len(prefix) > object.MaxKeyLength:
		err = fmt.Errorf("it has %d bytes, limit %d: %w", len(prefix), object.MaxKeyLength, ErrTooLarge)
	case strings.HasPrefix(prefix, ReservedPrefix):
		err = fmt.Errorf("the keys under %s have no events: %w", ReservedPrefix, ErrInvalid)
	case !strings.HasPrefix(prefix, allowed):
		err = fmt.Errorf("it is outside the credential's prefix %q: %w", allowed, ErrPermission)
	default:
		err = c.checkFinalized(ctx, "a watch")
	}
	if err == nil {
		page, err = c.feed.Read(ctx, object.EventRequest{Prefix: prefix, After: after, Wait: wait})
	}
	if err != nil {
		return EventBatch{}, fmt.Errorf("watch prefix %.100q: %w", prefix, err)
	}
	return EventBatch{page.Events, page.Through}, nil
}

// newEventFeed returns the feed that a client's watchers share. Its polls stay on one node while that is healthy.
func newEventFeed(p *pool) *changefeed.Feed {
	routingKey := rand.Text()
	return changefeed.New(p.ctx, func(ctx context.Context, request object.EventRequest) (page object.EventPage, err error) {
		err = p.invoke(ctx, &call{
			method: transport.MethodClientReadEvents, request: &request, reply: &page, key: routingKey, deadline: p.getDeadline(ctx).Add(request.Wait),
		})
		return page, err
	}, eventBufferSize)
}

// GetStateAt returns the state at position version, which is readable for a few seconds after its commit.
func (c *Client) GetStateAt(version Version) *Snapshot {
	return &Snapshot{readScope: readScope{client: c, at: version}}
}
