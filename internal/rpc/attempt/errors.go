package attempt

import (
	"context"
	"errors"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// IsOutcomeUnknown reports whether an attempt that failed with err may have been executed (H1).
// A malformed reply leaves the outcome unknown; after a malformed handshake, nothing was sent.
func IsOutcomeUnknown(err error) bool {
	return errors.Is(err, transport.ErrNoReply) || errors.Is(err, object.ErrUnknownOutcome) ||
		errors.Is(err, codec.ErrMalformed) && !errors.Is(err, transport.ErrNotSent)
}

// IsUnanswered reports whether err comes from the transport and is not the peer's reply.
func IsUnanswered(err error) bool {
	return errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrNoReply)
}

// IsConnectionLost reports whether err shows that the peer is down or unreachable, and not merely slow.
func IsConnectionLost(err error) bool {
	return errors.Is(err, transport.ErrNotSent) && !errors.Is(err, object.ErrOverloaded) ||
		errors.Is(err, transport.ErrNoReply) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, transport.ErrReplyDropped)
}
