package objectserver

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

const (
	minSecretSize = 16
	signatureSize = 16
)

// ticketSigner converts between stored extents and the tickets that clients
// hold. It is the secret that all nodes share, so any node honors a ticket.
type ticketSigner []byte

func (s ticketSigner) getSignature(ticket clientwire.Ticket) []byte {
	ticket.Signature = nil
	mac := hmac.New(sha256.New, s)
	mac.Write(codec.Append([]byte("tierstore ticket 1"), &ticket))
	return mac.Sum(nil)[:signatureSize]
}

// exportValue returns value with a ticket for exactly each stored extent.
func (s ticketSigner) exportValue(value object.Value) clientwire.Value {
	segments := make(clientwire.Value, len(value))
	for index, extent := range value {
		segments[index] = clientwire.Segment{Data: extent.Data, Length: extent.Length}
		if extent.IsStored() {
			ticket := clientwire.Ticket{Block: extent.Block, Offset: extent.Offset, Length: extent.Length}
			ticket.Signature = s.getSignature(ticket)
			segments[index].Ticket = &ticket
		}
	}
	return segments
}

// importSegment returns the extent of a segment that has no Source.
func (s ticketSigner) importSegment(segment *clientwire.Segment) (object.Extent, error) {
	ticket := segment.Ticket
	if ticket == nil {
		return object.Extent{Length: segment.Length, Data: segment.Data}, nil
	}
	if !hmac.Equal(ticket.Signature, s.getSignature(*ticket)) || segment.Offset+segment.Length > ticket.Length {
		return object.Extent{}, fmt.Errorf("no valid ticket for %d bytes at offset %d of block %v: %w",
			segment.Length, ticket.Offset+segment.Offset, ticket.Block, object.ErrPermission)
	}
	return object.Extent{Length: segment.Length, Block: ticket.Block, Offset: ticket.Offset + segment.Offset}, nil
}
