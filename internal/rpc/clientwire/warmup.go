package clientwire

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// LoadHomesReply says what the homes of a range of an object had to fetch.
type LoadHomesReply struct {
	MissingBytes int64
	// Revision is the log position at which the object's extents last changed, or zero if it is absent.
	Revision object.Timestamp
}

// Code implements codec.Message.
func (r *LoadHomesReply) Code(c *codec.Coder) {
	codec.Int(c, &r.MissingBytes)
	codec.Uint(c, &r.Revision)
}
