package clientwire

import (
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// Mutation is an object.Mutation whose content a node has yet to resolve.
type Mutation struct {
	object.Mutation
	// Value hides the embedded one, which Resolve sets.
	Value Value
}

// Code implements codec.Message.
func (m *Mutation) Code(c *codec.Coder) {
	m.Mutation.Code(c)
	m.Value.Code(c)
}

// Resolve returns the mutation with value as its content, and without the
// fields that only a node may set.
func (m *Mutation) Resolve(value object.Value) object.Mutation {
	resolved := m.Mutation
	resolved.Value, resolved.ReusesBlocks, resolved.Digest = value, false, nil
	resolved.DropContentHistory()
	return resolved
}

// CommitRequest is a transaction. Every retry sends the same request.
type CommitRequest struct {
	ID         object.TransactionID
	Deadline   object.Timestamp
	WallTime   int64
	Conditions []object.Condition
	Mutations  []Mutation
	// checksum is that of the writer in a decoded request, or from before protocol.V5 that of the decoding.
	checksum uint64
}

// maxCommitMemory has room for the most operations and extents of a transaction.
const maxCommitMemory = 48 << 20

// Code implements codec.Message.
func (r *CommitRequest) Code(c *codec.Coder) {
	c.LimitMemory(maxCommitMemory)
	(*commitFields)(r).Code(c)
	switch hasChecksum := c.Includes(protocol.V5); {
	case hasChecksum && c.IsDecoding():
		codec.Fixed64(c, &r.checksum)
	case hasChecksum:
		codec.Fixed64(c, new(codec.ComputeChecksum((*commitFields)(r))))
	case c.IsDecoding():
		r.checksum = codec.ComputeChecksum((*commitFields)(r))
	}
	codec.NextVersionField(c, r)
}

// IsDamaged reports whether a decoded request no longer matches its checksum (I9).
func (r *CommitRequest) IsDamaged() bool {
	return codec.ComputeChecksum((*commitFields)(r)) != r.checksum
}

// commitFields is the part of a CommitRequest that its checksum covers.
type commitFields CommitRequest

func (r *commitFields) Code(c *codec.Coder) {
	r.ID.Code(c)
	codec.Uint(c, &r.Deadline)
	codec.Int(c, &r.WallTime)
	codec.Messages(c, &r.Conditions)
	codec.Messages(c, &r.Mutations)
}

// CheckOperationCount is object.CheckOperationCount for the request and addedCount further conditions.
func (r *CommitRequest) CheckOperationCount(addedCount int, allowsBulk bool) error {
	count := len(r.Conditions) + len(r.Mutations) + addedCount
	return object.CheckOperationCount(count, allowsBulk, len(r.Mutations), func(index int) *object.Mutation { return &r.Mutations[index].Mutation })
}

// GetSources returns the distinct sources of the mutations, in order of use.
func (r *CommitRequest) GetSources() (sources []Source) {
	var seen map[Source]bool
	for index := range r.Mutations {
		for _, segment := range r.Mutations[index].Value {
			if segment.Source == nil || seen[*segment.Source] {
				continue
			}
			if seen == nil {
				seen = make(map[Source]bool)
			}
			seen[*segment.Source], sources = true, append(sources, *segment.Source)
		}
	}
	return sources
}

// GetConditions returns the conditions of the request, followed by a version
// condition for each of sources that has none yet.
func (r *CommitRequest) GetConditions(sources []Source) []object.Condition {
	conditions := slices.Clone(r.Conditions)
	isRequired := make(map[Source]bool)
	for _, condition := range conditions {
		if condition.Kind == object.IfVersion {
			isRequired[Source{condition.Key, condition.Version}] = true
		}
	}
	for _, source := range sources {
		if !isRequired[source] {
			conditions = append(conditions, object.Condition{Kind: object.IfVersion, Key: source.Key, Version: source.Version})
		}
	}
	return conditions
}

// CommitReply is the outcome of a transaction.
//
// A node that fails the request with any error but object.ErrUnknownOutcome, or
// refuses its deadline, guarantees that this request never applies.
type CommitReply struct {
	Outcome object.Outcome
	// FailedKey is the key of the operation at Outcome.Index, which may be a
	// condition that the node appended.
	FailedKey string
	// IsDeadlineRefused says that the deadline is past or too far ahead.
	IsDeadlineRefused bool
	// MayRetry says that the node has removed, or is removing, the cause of the
	// failure, so the transaction may succeed under a new ID.
	MayRetry bool
}

// Code implements codec.Message.
func (r *CommitReply) Code(c *codec.Coder) {
	r.Outcome.Code(c)
	codec.String(c, &r.FailedKey)
	codec.Bool(c, &r.IsDeadlineRefused)
	codec.Bool(c, &r.MayRetry)
	codec.NextVersionField(c, r)
}

// GetError returns nil if the transaction id was applied, and otherwise the cause.
func (r *CommitReply) GetError(id object.TransactionID) error {
	if r.Outcome.Status == object.StatusConflict {
		return &object.ConflictError{ConditionIndex: r.Outcome.Index, Key: r.FailedKey}
	}
	if r.Outcome.Status == object.StatusApplied {
		return nil
	}
	outcome := object.Outcome{Status: r.Outcome.Status}
	return outcome.GetError(&object.Transaction{ID: id, Mutations: []object.Mutation{{Key: r.FailedKey}}})
}

// UploadRequest stores one block.
type UploadRequest struct {
	Data []byte
}

// Code implements codec.Message.
func (r *UploadRequest) Code(c *codec.Coder) { codec.Bytes(c, &r.Data) }
