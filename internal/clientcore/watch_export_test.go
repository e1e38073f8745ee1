package clientcore

import (
	"context"

	"tierstore.example/tierstore/internal/base/object"
)

// PollEvents is ReadEvents without the client's checks, and with a feed of its own.
func (c *Client) PollEvents(ctx context.Context, prefix string, after Version) error {
	_, err := newEventFeed(c.pool).Read(ctx, object.EventRequest{Prefix: prefix, After: after, Wait: progressInterval})
	return err
}
