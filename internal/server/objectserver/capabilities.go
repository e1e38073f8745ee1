package objectserver

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	minSecretSize = 16
	signatureSize = 16
)

// capabilitySigner converts between stored extents and the capabilities that clients
// hold. All nodes share its secrets, so any node honors a capability.
type capabilitySigner struct {
	// secrets all verify, and the first signs.
	secrets atomic.Pointer[[][]byte]
}

// SetSecrets replaces Config.Secrets.
func (s *Server) SetSecrets(secrets [][]byte) error {
	if len(secrets) == 0 || slices.ContainsFunc(secrets, func(secret []byte) bool { return len(secret) < minSecretSize }) {
		return fmt.Errorf("the cluster has %d secrets, expected at least one and %d bytes in each: %w", len(secrets), minSecretSize, object.ErrInvalid)
	}
	s.signer.secrets.Store(&secrets)
	return nil
}

func (s *capabilitySigner) getSecrets() [][]byte { return *s.secrets.Load() }

func computeSignature(secret []byte, capability *clientwire.BlockCapability) []byte {
	unsigned := clientwire.BlockCapability{Block: capability.Block, Offset: capability.Offset, Length: capability.Length}
	mac := hmac.New(sha256.New, secret)
	mac.Write(codec.Append([]byte("tierstore ticket 1"), &unsigned))
	return mac.Sum(nil)[:signatureSize]
}

// findSigningSecret returns the index of the secret that has signed capability, or -1.
func findSigningSecret(secrets [][]byte, capability *clientwire.BlockCapability) int {
	return slices.IndexFunc(secrets, func(secret []byte) bool {
		return hmac.Equal(capability.Signature, computeSignature(secret, capability))
	})
}

// exportValue returns value with a capability for exactly each stored extent.
func (s *capabilitySigner) exportValue(value object.Value) clientwire.Value {
	segments, secret := make(clientwire.Value, len(value)), s.getSecrets()[0]
	for index, extent := range value {
		segments[index] = clientwire.Segment{Data: extent.Data, Length: extent.Length}
		if extent.IsStored() {
			capability := &clientwire.BlockCapability{Block: extent.Block, Offset: extent.Offset, Length: extent.Length}
			capability.Signature = computeSignature(secret, capability)
			segments[index].Capability = capability
		}
	}
	return segments
}

// errUnknownSignature is also ErrExpired, on which a reader whose capabilities are of a retired secret fetches its layout again.
var errUnknownSignature = fmt.Errorf("its signature is invalid or %w: %w", object.ErrExpired, object.ErrPermission)

// importSegment returns the extent of a segment that has no Source.
func (s *capabilitySigner) importSegment(segment *clientwire.Segment) (object.Extent, error) {
	capability := segment.Capability
	if capability == nil {
		return object.Extent{Length: segment.Length, Data: segment.Data}, nil
	}
	var err error
	if segment.Offset+segment.Length > capability.Length {
		err = object.ErrPermission
	} else if findSigningSecret(s.getSecrets(), capability) < 0 {
		err = errUnknownSignature
	}
	if err != nil {
		return object.Extent{}, fmt.Errorf("no valid capability for %d bytes at offset %d of block %v: %w",
			segment.Length, capability.Offset+segment.Offset, capability.Block, err)
	}
	return object.Extent{
		Length: segment.Length, Block: capability.Block, Offset: capability.Offset + segment.Offset,
	}, nil
}
