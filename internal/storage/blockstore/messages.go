package blockstore

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// Code implements codec.Message.
func (p *Priority) Code(c *codec.Coder) {
	codec.Uint(c, p)
	if *p >= priorityCount {
		c.Fail("unknown priority")
	}
}

type writeRequest struct {
	BlockInfo
	frames []byte
	origin Origin
}

func (r *writeRequest) Code(c *codec.Coder) {
	r.BlockInfo.Code(c)
	codec.Bytes(c, &r.frames)
	codec.Uint(c, &r.origin)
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
	sender senderState
	// isForSubstitute extends Repair to blocks that the receiver is no target of.
	isForSubstitute bool
	// Protocol version 4 omits the fields below. urgency applies to Repair.
	ranges  []blockRange
	urgency urgency
}

// senderState is the input of the receiver's damageWitness.
type senderState struct {
	processID           uint64
	hasUnrecordedDamage bool
}

func (r *checkRequest) Code(c *codec.Coder) {
	codec.Bool(c, &r.Verify)
	codec.Bool(c, &r.Repair)
	codec.Messages(c, &r.blocks)
	codec.Fixed64(c, &r.sender.processID)
	codec.Bool(c, &r.sender.hasUnrecordedDamage)
	codec.Bool(c, &r.isForSubstitute)
	if c.Includes(protocol.V5) {
		codec.Messages(c, &r.ranges)
		codec.Uint(c, &r.urgency)
	}
	if r.urgency >= urgencyCount {
		c.Fail("unknown urgency")
	}
}

type checkReply struct {
	// mapVersion was read before any element of isHeld.
	mapVersion uint64
	isHeld     []bool
	// wasSenderDamaged is the result of damageWitness.recordSender.
	wasSenderDamaged bool
	// isUnwritable says that the node failed to store its latest block.
	isUnwritable bool
	// Protocol version 4 omits the fields below. matches is parallel to the request's ranges.
	matches []rangeMatch
	// isRefused marks the blocks for which the repair queue had no room. It is empty without Repair.
	isRefused []bool
}

func (r *checkReply) Code(c *codec.Coder) {
	codec.Uint(c, &r.mapVersion)
	codec.Slice(c, &r.isHeld, codec.Bool)
	codec.Bool(c, &r.wasSenderDamaged)
	codec.Bool(c, &r.isUnwritable)
	if c.Includes(protocol.V5) {
		codec.Slice(c, &r.matches, codec.Uint)
		codec.Slice(c, &r.isRefused, codec.Bool)
	}
}

// Size describes the blocks of a node or of the cluster. It is the reply to transport.MethodBlockGetSize.
type Size struct {
	ByteCount int64
	// FirstDeadline is the lowest deadline of a block, or the maximum without a block.
	FirstDeadline object.Timestamp
	HasFullDisk   bool
	// NeedsCollection says that a node has shards that only a collection can remove. It needs protocol.V6.
	NeedsCollection bool
}

// Code implements codec.Message.
func (s *Size) Code(c *codec.Coder) {
	codec.Int(c, &s.ByteCount)
	codec.Uint(c, &s.FirstDeadline)
	codec.Bool(c, &s.HasFullDisk)
	if c.Includes(protocol.V6) {
		codec.Bool(c, &s.NeedsCollection)
	}
}

// blockList is the request of transport.MethodBlockDelete.
type blockList struct{ blocks []BlockInfo }

func (l *blockList) Code(c *codec.Coder) { codec.Messages(c, &l.blocks) }
