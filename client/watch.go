package client

import (
	"context"

	"tierstore.example/tierstore/internal/clientcore"
)

// Event is the change of one key by one transaction.
type Event struct {
	Key string
	// Version is that of the transaction, and after a put that of the object.
	Version Version
	// Size is the object's size after a put.
	Size     int64
	IsDelete bool
}

// EventBatch holds the events of whole transactions, ordered by version and then by key.
type EventBatch struct {
	Events []Event
	// Cursor is the position through which the watcher has returned every event. It is valid in every site.
	Cursor Version
}

// Watcher returns the changes under a prefix. It needs no Close, and is not safe for concurrent use.
type Watcher clientcore.Watcher

// Watch follows the committed changes under prefix whose version exceeds after, which is a cursor or
// the Timestamp of a listing. With zero it starts now. It fails with ErrExpired if after is too old.
func (c *Client) Watch(ctx context.Context, prefix string, after Version) (*Watcher, error) {
	watcher, err := c.getCore().Watch(ctx, prefix, after)
	return (*Watcher)(watcher), err
}

// GetCursor returns the position through which the watcher has returned every event.
func (w *Watcher) GetCursor() Version { return (*clientcore.Watcher)(w).GetCursor() }

// Next returns the next changes, or an empty batch after about 5 s without any. It fails with ErrUnavailable
// if no site can confirm that, and can be called again without a gap or a repeat. ErrExpired is final.
func (w *Watcher) Next(ctx context.Context) (EventBatch, error) {
	return convertResult[EventBatch]((*clientcore.Watcher)(w).Next(ctx))
}
