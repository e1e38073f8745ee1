package blockstore

import (
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// A reply to methodRead is a framesReply; methodPing, methodWrite and
// methodDelete have empty replies.
const (
	methodPing transport.Method = 40 + iota
	methodWrite
	methodRead
	methodCheck
	methodGetSize
	methodDelete
)

// Code implements codec.Message.
func (p *Priority) Code(c *codec.Coder) {
	if codec.Uint(c, p); *p >= priorityCount {
		c.Fail("unknown priority")
	}
}

type writeRequest struct {
	BlockInfo
	frames []byte
	isPack bool
}

func (r *writeRequest) Code(c *codec.Coder) {
	r.BlockInfo.Code(c)
	codec.Bytes(c, &r.frames)
	codec.Bool(c, &r.isPack)
}

type readRequest struct {
	Range
	priority Priority
}

func (r *readRequest) Code(c *codec.Coder) {
	r.Range.Code(c)
	r.priority.Code(c)
}

type framesReply struct{ frames []byte }

func (r *framesReply) Code(c *codec.Coder) { codec.Bytes(c, &r.frames) }

// CheckOptions selects what a node does when asked whether it holds blocks.
type CheckOptions struct {
	// Verify makes the node read each copy and check its checksums.
	Verify bool
	// Repair makes the node fetch the missing blocks that it is a target of.
	Repair bool
}

type checkRequest struct {
	CheckOptions
	blocks []BlockInfo
}

func (r *checkRequest) Code(c *codec.Coder) {
	codec.Bool(c, &r.Verify)
	codec.Bool(c, &r.Repair)
	codec.Messages(c, &r.blocks)
}

type checkReply struct {
	// mapVersion was read before any element of isHeld.
	mapVersion uint64
	isHeld     []bool
}

func (r *checkReply) Code(c *codec.Coder) {
	codec.Uint(c, &r.mapVersion)
	codec.Slice(c, &r.isHeld, codec.Bool)
}

// sizeReply is the reply to methodGetSize.
type sizeReply struct {
	byteCount     int64
	firstDeadline object.Timestamp
}

func (r *sizeReply) Code(c *codec.Coder) {
	codec.Int(c, &r.byteCount)
	codec.Uint(c, &r.firstDeadline)
}

// blockList is the request of methodDelete.
type blockList struct{ blocks []BlockInfo }

func (l *blockList) Code(c *codec.Coder) { codec.Messages(c, &l.blocks) }
