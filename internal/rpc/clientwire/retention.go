package clientwire

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// RetentionReply answers transport.MethodClientRetainBlocks. It is empty before protocol.V6.
type RetentionReply struct {
	// IsRotating says that the node accepts two secrets, so the client must present all capabilities, not one for each block.
	IsRotating bool
	// Renewals has the segments whose capability is not signed with the node's signing secret.
	Renewals []CapabilityRenewal
}

// Code implements codec.Message.
func (r *RetentionReply) Code(c *codec.Coder) {
	if c.Includes(protocol.V6) {
		codec.Bool(c, &r.IsRotating)
		codec.Messages(c, &r.Renewals)
	}
}

// CapabilityRenewal replaces the signature of a segment of the request.
type CapabilityRenewal struct {
	SegmentIndex uint32
	// Signature is empty if the node has refused the capability, and does not retain its block.
	Signature []byte
}

// Code implements codec.Message.
func (r *CapabilityRenewal) Code(c *codec.Coder) {
	codec.Uint(c, &r.SegmentIndex)
	codec.Bytes(c, &r.Signature)
}
