package objectserver

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	minSecretSize = 16
	signatureSize = 16
)

// capabilitySigner converts between stored extents and the capabilities that clients
// hold. It is the secret that all nodes share, so any node honors a capability.
type capabilitySigner []byte

func (s capabilitySigner) getSignature(capability clientwire.BlockCapability) []byte {
	capability.Signature = nil
	mac := hmac.New(sha256.New, s)
	mac.Write(codec.Append([]byte("tierstore ticket 1"), &capability))
	return mac.Sum(nil)[:signatureSize]
}

// exportValue returns value with a capability for exactly each stored extent.
func (s capabilitySigner) exportValue(value object.Value) clientwire.Value {
	segments := make(clientwire.Value, len(value))
	for index, extent := range value {
		segments[index] = clientwire.Segment{Data: extent.Data, Length: extent.Length}
		if extent.IsStored() {
			capability := clientwire.BlockCapability{Block: extent.Block, Offset: extent.Offset, Length: extent.Length}
			capability.Signature = s.getSignature(capability)
			segments[index].Capability = &capability
		}
	}
	return segments
}

// importSegment returns the extent of a segment that has no Source.
func (s capabilitySigner) importSegment(segment *clientwire.Segment) (object.Extent, error) {
	capability := segment.Capability
	if capability == nil {
		return object.Extent{Length: segment.Length, Data: segment.Data}, nil
	}
	if !hmac.Equal(capability.Signature, s.getSignature(*capability)) ||
		segment.Offset+segment.Length > capability.Length {
		return object.Extent{}, fmt.Errorf("no valid capability for %d bytes at offset %d of block %v: %w",
			segment.Length, capability.Offset+segment.Offset, capability.Block, object.ErrPermission)
	}
	return object.Extent{
		Length: segment.Length, Block: capability.Block, Offset: capability.Offset + segment.Offset,
	}, nil
}
