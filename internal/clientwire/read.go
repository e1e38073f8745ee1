package clientwire

import (
	"time"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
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
}

// Code implements codec.Message.
func (r *Read) Code(c *codec.Coder) {
	codec.String(c, &r.Key)
	codec.Int(c, &r.Offset)
	codec.Int(c, &r.Length)
	codec.Uint(c, &r.KnownVersion)
	codec.Bool(c, &r.NeedsLayout)
	codec.Bool(c, &r.IsOptional)
	codec.Int(c, &r.RequestedValidity)
}

// ReadRequest holds independent reads, or reads of the snapshot At if not zero.
type ReadRequest struct {
	At    object.Timestamp
	Reads []Read
	// Renewal, unless zero, asks for a binding of the only read's key.
	Renewal binding.Renewal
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
	// Layout is the whole content of this version.
	Layout Value
	// IsDeferred says that the reply was full. The client repeats this read.
	IsDeferred bool
	// Validity is how long, from before the request was sent, no later version
	// becomes visible.
	Validity time.Duration
}

// Code implements codec.Message.
func (r *Result) Code(c *codec.Coder) {
	r.Info.Code(c)
	codeTier(c, &r.Tier)
	codec.Bytes(c, &r.Data)
	r.Layout.Code(c)
	codec.Bool(c, &r.IsDeferred)
	codec.Int(c, &r.Validity)
}

func codeTier(c *codec.Coder, tier *object.Tier) {
	if codec.Uint(c, tier); c.IsDecoding() && *tier >= object.TierCount {
		c.Fail("unknown tier")
	}
}

// ReadReply has one result for each read.
type ReadReply struct {
	Results []Result
	Grant   binding.Grant
}

// Code implements codec.Message.
func (r *ReadReply) Code(c *codec.Coder) {
	codec.Messages(c, &r.Results)
	r.Grant.Code(c)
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
