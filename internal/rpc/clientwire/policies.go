package clientwire

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// PoliciesRequest asks for the policies of Kind that concern the caller's prefix.
type PoliciesRequest struct {
	Kind object.PolicyKind
	// Name, unless it is empty, selects one policy.
	Name string
}

// Code implements codec.Message.
func (r *PoliciesRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.Kind)
	codec.String(c, &r.Name)
}

// PoliciesReply holds policies in the order of their names.
type PoliciesReply struct {
	Records []object.PolicyRecord
}

// Code implements codec.Message.
func (r *PoliciesReply) Code(c *codec.Coder) { codec.Messages(c, &r.Records) }

// PinAction selects what a PinRequest does. Each may be repeated on any node.
type PinAction uint8

// The actions.
const (
	PinCreate PinAction = iota
	PinRenew
	PinRelease
)

// PinRequest concerns the object.PolicyPin of a scan.
type PinRequest struct {
	// ID is a random number that only the scan's client knows.
	ID     uint64
	Prefix string
	Action PinAction
}

// Code implements codec.Message.
func (r *PinRequest) Code(c *codec.Coder) {
	codec.Fixed64(c, &r.ID)
	codec.String(c, &r.Prefix)
	codec.Uint(c, &r.Action)
	if c.IsDecoding() && r.Action > PinRelease {
		c.Fail("unknown action")
	}
}
