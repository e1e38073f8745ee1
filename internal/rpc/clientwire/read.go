package clientwire

import (
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// Read asks for one key's description and a range of its content.
type Read struct {
	Key            string
	Offset, Length int64
	// KnownVersion suppresses the content if it is the version found.
	KnownVersion object.Timestamp
	// NeedsLayout asks for Result.Layout unless Result.Data is the whole object.
	NeedsLayout bool
	// IsOptional asks for content only if the range reaches the end of the object
	// and is in the node's memory.
	IsOptional bool
	// RequestedValidity, unless zero, asks for a Result.Validity of that length,
	// which delays writes of Key.
	RequestedValidity time.Duration
	// Binding has an effect only with a ReadRequest.Renewal.
	Binding BindingPolicy
}

// BindingPolicy says when a Read asks for a binding.
type BindingPolicy uint8

// The policies.
const (
	BindNever BindingPolicy = iota
	// BindIfIdle excludes a lookup that waited, because a key that is being written would soon lose it.
	BindIfIdle
	BindAlways
)

// Code implements codec.Message.
func (r *Read) Code(c *codec.Coder) {
	codec.String(c, &r.Key)
	codec.Int(c, &r.Offset)
	codec.Int(c, &r.Length)
	codec.Uint(c, &r.KnownVersion)
	codec.Bool(c, &r.NeedsLayout)
	codec.Bool(c, &r.IsOptional)
	codec.Int(c, &r.RequestedValidity)
	codec.Uint(c, &r.Binding)
}

// ReadRequest holds independent reads, or reads of the snapshot At if not zero.
type ReadRequest struct {
	At    object.Timestamp
	Reads []Read
	// Renewal, unless zero, asks for a cache lease for the reads with a Binding.
	Renewal cachelease.Renewal
}

// Code implements codec.Message.
func (r *ReadRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.At)
	codec.Messages(c, &r.Reads)
	r.Renewal.Code(c)
}

// Result answers a Read. Info is zero for an absent key.
type Result struct {
	Info object.Info
	Tier object.Tier
	// Data is the requested range. A range above MaxDirectReadSize yields Layout instead.
	Data []byte
	// Layout is the whole content of this version. Above MaxLayoutLength it is omitted,
	// and the client asks for its parts with a LayoutRequest.
	Layout Value
	// IsDeferred says that the reply was full. The client repeats this read.
	IsDeferred bool
	// Validity is how long, from before the request was sent, no later version
	// becomes visible.
	Validity time.Duration
	// IsBound says that the result is a binding under ReadReply.Grant.
	IsBound bool
}

// Code implements codec.Message.
func (r *Result) Code(c *codec.Coder) {
	r.Info.Code(c)
	codeTier(c, &r.Tier)
	codec.Bytes(c, &r.Data)
	r.Layout.Code(c)
	codec.Bool(c, &r.IsDeferred)
	codec.Int(c, &r.Validity)
	codec.Bool(c, &r.IsBound)
}

func codeTier(c *codec.Coder, tier *object.Tier) {
	codec.Uint(c, tier)
	if c.IsDecoding() && *tier >= object.TierCount {
		c.Fail("unknown tier")
	}
}

// ReadReply has one result for each read.
type ReadReply struct {
	Results []Result
	Grant   cachelease.Grant
}

// Code implements codec.Message.
func (r *ReadReply) Code(c *codec.Coder) {
	codec.Messages(c, &r.Results)
	r.Grant.Code(c)
}

// LayoutRequest asks for the segments of a range of a version. The reply may cover only its start.
type LayoutRequest struct {
	Key            string
	Version        object.Timestamp
	Offset, Length int64
}

// Code implements codec.Message.
func (r *LayoutRequest) Code(c *codec.Coder) {
	codec.String(c, &r.Key)
	codec.Uint(c, &r.Version)
	codec.Int(c, &r.Offset)
	codec.Int(c, &r.Length)
}

// DataReply holds the bytes of a Value.
type DataReply struct {
	Tier object.Tier
	Data []byte
}

// Code implements codec.Message.
func (r *DataReply) Code(c *codec.Coder) {
	codeTier(c, &r.Tier)
	codec.Bytes(c, &r.Data)
}
