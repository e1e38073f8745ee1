package executor

import (
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// Verdict is one partition's share of the outcome of the submission at Version.
// If Outcome.Version differs, it is the whole outcome of an earlier submission.
type Verdict struct {
	Version object.Timestamp
	// Recipients are all participants, because a partition may be split later.
	Recipients cluster.SlotSet
	// DecidingSlots are the deciding groups outside the partition, or the users of a directory check.
	// Only Run sets them, and they are not encoded.
	DecidingSlots cluster.SlotSet
	// HasWaited says that the evaluation has waited for another task. It is not encoded either.
	HasWaited bool
	Outcome   object.Outcome
}

// Code implements codec.Message.
func (v *Verdict) Code(c *codec.Coder) {
	codec.Uint(c, &v.Version)
	codec.Uint(c, &v.Recipients)
	v.Outcome.Code(c)
}

// CodeVerdicts codes verdicts for the network. The usual one, an approval
// with one recipient shortly after its predecessor, takes four bytes.
func CodeVerdicts(c *codec.Coder, verdicts *[]Verdict) {
	var previous object.Timestamp
	codec.Slice(c, verdicts, func(c *codec.Coder, v *Verdict) {
		delta := int64(v.Version - previous)
		isApproval := v.Outcome.Version == v.Version && v.Outcome.Status == object.StatusApplied && len(v.Outcome.Results) == 0
		codec.Int(c, &delta)
		previous += object.Timestamp(delta)
		v.Recipients.CodeSparse(c)
		codec.Bool(c, &isApproval)
		if !isApproval {
			v.Outcome.Code(c)
		}
		if c.IsDecoding() {
			v.Version = previous
			if isApproval {
				v.Outcome.Version = previous
			}
		}
	})
}
