package clientwire

import (
	"cmp"
	"math"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// BlockCapability proves that a node granted access to a range of a block. A block may
// pack several objects, so a node accepts no block reference without one.
type BlockCapability struct {
	Block          object.BlockID
	Offset, Length int64
	Signature      []byte
	// renewedSignature, if set, is encoded instead of Signature.
	renewedSignature atomic.Pointer[[]byte]
}

// RenewSignature replaces the signature in every layout that shares t. It is safe for concurrent use, but
// t must not be part of a CommitRequest, whose checksum is computed from a second encoding.
func (t *BlockCapability) RenewSignature(signature []byte) { t.renewedSignature.Store(&signature) }

// Code implements codec.Message.
func (t *BlockCapability) Code(c *codec.Coder) {
	t.Block.Code(c)
	codec.Int(c, &t.Offset)
	codec.Int(c, &t.Length)
	codec.Bytes(c, cmp.Or(t.renewedSignature.Load(), &t.Signature))
}

// Source names a version of an object to copy from.
type Source struct {
	Key     string
	Version object.Timestamp
}

// Code implements codec.Message.
func (s *Source) Code(c *codec.Coder) {
	codec.String(c, &s.Key)
	codec.Uint(c, &s.Version)
}

// Segment is a run of bytes: Data, a range of Capability, a range of Source, or
// zeros if it has none of them.
type Segment struct {
	Data       []byte
	Capability *BlockCapability
	Source     *Source
	// Offset counts from the start of the capability's range or of the source.
	Offset, Length int64
}

// Code implements codec.Message.
func (s *Segment) Code(c *codec.Coder) {
	codec.Bytes(c, &s.Data)
	if len(s.Data) > 0 {
		if c.IsDecoding() {
			s.Length = int64(len(s.Data))
		}
		return
	}
	codec.Optional(c, &s.Capability)
	codec.Optional(c, &s.Source)
	codec.Int(c, &s.Offset)
	codec.Int(c, &s.Length)
	if !c.IsDecoding() {
		return
	}
	if s.Length <= 0 || s.Length > object.MaxObjectSize || s.Offset < 0 || s.Offset > object.MaxObjectSize {
		c.Fail("segment length or offset is out of range")
	} else if s.Capability != nil && s.Source != nil {
		c.Fail("segment has both a capability and a source")
	}
}

// MaxRetainedSegments bounds the Value of transport.MethodClientRetainBlocks.
const MaxRetainedSegments = 1024

// Value is content as a sequence of non-empty segments.
type Value []Segment

// Code implements codec.Message.
func (v *Value) Code(c *codec.Coder) { codec.Messages(c, v) }

// GetSize returns the length of the content, or math.MaxInt64 if it is longer.
func (v Value) GetSize() (size int64) {
	for index := range v {
		size += min(v[index].Length, math.MaxInt64-size)
	}
	return size
}

// Slice returns the part of [offset, offset+length) that lies inside v.
func (v Value) Slice(offset, length int64) (result Value) {
	for index := 0; index < len(v) && length > 0; index++ {
		if offset >= v[index].Length {
			offset -= v[index].Length
			continue
		}
		segment := v[index]
		segment.Length = min(segment.Length-offset, length)
		if segment.Data != nil {
			segment.Data = segment.Data[offset : offset+segment.Length]
		} else {
			segment.Offset += offset
		}
		result = append(result, segment)
		offset, length = 0, length-segment.Length
	}
	return result
}

// GetExtents converts a value that consists of data and zeros only.
func (v Value) GetExtents() object.Value {
	extents := make(object.Value, len(v))
	for index := range v {
		extents[index] = object.Extent{Length: v[index].Length, Data: v[index].Data}
	}
	return extents
}

// AppendMerged appends segments, and joins adjacent ranges of one capability.
func (v Value) AppendMerged(segments Value) Value {
	for _, segment := range segments {
		last := len(v) - 1
		if last >= 0 && segment.Capability != nil && v[last].Capability == segment.Capability &&
			v[last].Offset+v[last].Length == segment.Offset {
			v[last].Length += segment.Length
		} else {
			v = append(v, segment)
		}
	}
	return v
}
