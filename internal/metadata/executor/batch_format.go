package executor

import (
	"encoding/binary"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// rangeKind says what a range of a batch holds. A batch has its parent directories, then its
// checks, and then each transaction's head followed by its operations.
type rangeKind uint8

// The kinds of range, each with its index, its content and the slots that get it.
const (
	// rangeParent: the number of creators; a parentDirectory; the markers on its path.
	rangeParent rangeKind = iota + 1
	// rangeCheck: the index in the batch; an object.Condition; the participants of its users.
	rangeCheck
	// rangeHead: the index in the batch; a transactionHead; the deciding groups.
	rangeHead
	// rangeCondition and rangeMutation: the index among their kind; the operation; its key.
	rangeCondition
	rangeMutation
	// rangeHint: zero; an object.Hint; its key.
	rangeHint

	rangeKindBits = 3
)

// rangeTag starts the content of a range, and holds its kind and index.
type rangeTag uint32

func newRangeTag(kind rangeKind, index int) rangeTag {
	return rangeTag(index)<<rangeKindBits | rangeTag(kind)
}

func (t rangeTag) getKind() rangeKind { return rangeKind(t & (1<<rangeKindBits - 1)) }

func (t rangeTag) getIndex() int { return int(t >> rangeKindBits) }

// splitContent returns a zero tag if content has none.
func splitContent(content []byte) (tag rangeTag, message []byte) {
	value, size := binary.Uvarint(content)
	return rangeTag(value), content[max(size, 0):]
}

// taggedMessage encodes the content of a range.
type taggedMessage struct {
	tag     rangeTag
	message codec.Message
}

// Code implements codec.Message.
func (m *taggedMessage) Code(c *codec.Coder) {
	codec.Uint(c, &m.tag)
	m.message.Code(c)
}

// batchPreamble holds the values to which the times in a batch are relative.
type batchPreamble struct {
	deadline object.Timestamp
	// wallTime is the leader's. Before protocol.V5 it may be that of the first transaction.
	wallTime int64
}

// Code implements codec.Message.
func (p *batchPreamble) Code(c *codec.Coder) {
	codec.Uint(c, &p.deadline)
	codec.Int(c, &p.wallTime)
}

// transactionHead is what all deciding groups of a transaction need.
type transactionHead struct {
	id                           object.TransactionID
	deadlineDelta, wallTimeDelta int64
	conditionCount               uint32
	markerSlots                  cluster.SlotSet
	checkUses                    []checkUse
}

// Code implements codec.Message.
func (h *transactionHead) Code(c *codec.Coder) {
	h.id.Code(c)
	codec.Int(c, &h.deadlineDelta)
	codec.Int(c, &h.wallTimeDelta)
	codec.Uint(c, &h.conditionCount)
	h.markerSlots.CodeSparse(c)
	codec.Messages(c, &h.checkUses)
}

// parentDirectory lists the transactions of a batch that create a directory if it is missing.
type parentDirectory struct {
	directory []byte
	// creators holds encoded values of creator. They are read only if a marker may be missing.
	creators []byte
}

// Code implements codec.Message.
func (p *parentDirectory) Code(c *codec.Coder) {
	codec.Bytes(c, &p.directory)
	codec.Remainder(c, &p.creators)
}

// creator is what the owner of a missing marker needs of a transaction on which it may have no vote.
type creator struct {
	batchIndex uint16
	// creationIndex orders the creations of one transaction.
	creationIndex, uid, gid uint32
	decidingSlots           cluster.SlotSet
	wallTimeDelta           int64
	checkUses               []checkUse
}

// Code implements codec.Message.
func (r *creator) Code(c *codec.Coder) {
	codec.Uint(c, &r.batchIndex)
	codec.Uint(c, &r.creationIndex)
	codec.Uint(c, &r.uid)
	codec.Uint(c, &r.gid)
	r.decidingSlots.CodeSparse(c)
	codec.Int(c, &r.wallTimeDelta)
	codec.Messages(c, &r.checkUses)
	if r.batchIndex >= object.MaxBatchLength {
		c.Fail("the batch index of a creator is out of range")
	}
}
