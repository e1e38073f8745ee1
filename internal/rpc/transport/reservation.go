package transport

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// maxReservedBytes bounds the large replies of one connection that are being
	// assembled or wait to be written.
	maxReservedBytes = 8 << 20
	// maxAwaitedBytes bounds those that wait for a reservation, and thus their wait.
	maxAwaitedBytes = 96 << 20
)

var errTooManyReplies = fmt.Errorf("replies of %d bytes are waiting for the connection: %w", maxAwaitedBytes, object.ErrOverloaded)

// ReserveReply waits until the connection has room for a reply of size bytes. A
// handler calls it at most once, before it assembles a large reply, so that replies
// take memory only as fast as the caller reads them. Reply or Fail must follow.
func (r *Request) ReserveReply(ctx context.Context, size int64) error {
	c, isRemote := r.replier.(*connection)
	if !isRemote {
		return nil
	}
	size = min(size, maxReservedBytes)
	defer c.awaitedBytes.Add(-size)
	if c.awaitedBytes.Add(size) > maxAwaitedBytes {
		return errTooManyReplies
	}
	if err := c.reservations.Acquire(ctx, size); err != nil {
		return fmt.Errorf("wait to send a reply of %d bytes: %s: %w", size, err.Error(), object.ErrOverloaded)
	}
	r.reservedBytes = size
	return nil
}
