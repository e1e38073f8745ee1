package executor

import (
	"strings"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// submission is a transaction as its coordinator has split it: a range for each operation,
// and what a leader needs to put those into a batch without reading them.
type submission struct {
	id             object.TransactionID
	deadline       object.Timestamp
	wallTime       int64
	conditionCount uint32
	// decidingSlots is the result of GetDecidingSlots, and markerSlots holds the groups of all parent directories.
	decidingSlots, markerSlots cluster.SlotSet
	shareable                  []shareableCondition
	// mutatedDirectories holds the hashes of the directory keys among the mutations.
	mutatedDirectories []uint64
	creations          []submittedCreation
	// operations holds the ranges of the conditions, the mutations and the hints, in that order.
	operations []byte
}

// Code implements codec.Message.
func (s *submission) Code(c *codec.Coder) {
	s.id.Code(c)
	codec.Uint(c, &s.deadline)
	codec.Int(c, &s.wallTime)
	codec.Uint(c, &s.conditionCount)
	s.decidingSlots.CodeSparse(c)
	s.markerSlots.CodeSparse(c)
	codec.Messages(c, &s.shareable)
	codec.Slice(c, &s.mutatedDirectories, codec.Fixed64)
	codec.Messages(c, &s.creations)
	codec.Remainder(c, &s.operations)
	if c.IsDecoding() && s.decidingSlots == 0 {
		c.Fail("submission has no voter")
	}
}

// shareableCondition names a condition that a directory check may decide.
type shareableCondition struct {
	index         int
	directoryHash uint64
}

// Code implements codec.Message.
func (s *shareableCondition) Code(c *codec.Coder) {
	codec.Int(c, &s.index)
	codec.Fixed64(c, &s.directoryHash)
}

// submittedCreation is an object.Creation with the groups of the markers on its path.
type submittedCreation struct {
	directory []byte
	slots     cluster.SlotSet
	uid, gid  uint32
}

// Code implements codec.Message.
func (s *submittedCreation) Code(c *codec.Coder) {
	codec.Bytes(c, &s.directory)
	s.slots.CodeSparse(c)
	codec.Uint(c, &s.uid)
	codec.Uint(c, &s.gid)
	if c.IsDecoding() && s.slots == 0 {
		c.Fail("creation has no marker")
	}
}

// EncodeSubmission splits a transaction by slot groups for AssembleBatch.
func EncodeSubmission(transaction *object.Transaction, partitionCount int) []byte {
	// These estimates only avoid growing the buffer.
	const fixedSize, operationSize = 64, 48
	s := submission{
		id: transaction.ID, deadline: transaction.Deadline, wallTime: transaction.WallTime,
		conditionCount: uint32(len(transaction.Conditions)),
		decidingSlots:  GetDecidingSlots(transaction, partitionCount),
	}
	size := fixedSize
	for index := range transaction.Conditions {
		condition := &transaction.Conditions[index]
		size += operationSize + len(condition.Key) + len(condition.Data)
		if isShareable(transaction, condition) {
			s.shareable = append(s.shareable, shareableCondition{index, xxh3.HashString(condition.Key)})
		}
	}
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		size += operationSize + 2*len(mutation.Key) + int(mutation.Value.GetInlineSize())
		if object.IsDirectory(mutation.Key) {
			s.mutatedDirectories = append(s.mutatedDirectories, xxh3.HashString(mutation.Key))
		}
	}
	s.addCreations(transaction, partitionCount)
	return appendOperations(codec.Append(make([]byte, 0, size+stream.ChecksumSize), &s), transaction, s.decidingSlots, partitionCount)
}

// addCreations hashes only the markers that a path does not share with the previous one (I10).
func (s *submission) addCreations(transaction *object.Transaction, partitionCount int) {
	type ancestor struct {
		marker string
		// slots includes those of the marker's own ancestors.
		slots cluster.SlotSet
	}
	path := make([]ancestor, 1, 8)
	for _, creation := range transaction.AppendCreations(make([]object.Creation, 0, 4)) {
		directory := creation.Directory
		for !strings.HasPrefix(directory, path[len(path)-1].marker) {
			path = path[:len(path)-1]
		}
		last := path[len(path)-1]
		for end := len(last.marker) + 1; end <= len(directory); end++ {
			marker := directory[:end]
			if object.IsDirectory(marker) {
				last = ancestor{marker, last.slots | cluster.GetKeySlots(marker, partitionCount)}
				path = append(path, last)
			}
		}
		s.creations = append(s.creations, submittedCreation{[]byte(directory), last.slots, creation.UID, creation.GID})
		s.markerSlots |= last.slots
	}
}

func appendOperations(
	buffer []byte, transaction *object.Transaction, decidingSlots cluster.SlotSet, partitionCount int,
) []byte {
	var content taggedMessage
	for index := range transaction.Conditions {
		condition := &transaction.Conditions[index]
		slots := decidingSlots
		if !isPrefixCondition(*condition) {
			slots = cluster.GetKeySlots(condition.Key, partitionCount)
		}
		content = taggedMessage{newRangeTag(rangeCondition, index), condition}
		buffer = stream.AppendRange(buffer, slots, &content)
	}
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		content = taggedMessage{newRangeTag(rangeMutation, index), mutation}
		buffer = stream.AppendRange(buffer, getMutationSlots(mutation, partitionCount), &content)
	}
	for index := range transaction.Hints {
		hint := &transaction.Hints[index]
		// No operation could use another hint.
		slots := cluster.GetKeySlots(hint.Key, partitionCount) & decidingSlots
		if slots != 0 {
			content = taggedMessage{newRangeTag(rangeHint, 0), hint}
			buffer = stream.AppendRange(buffer, slots, &content)
		}
	}
	return buffer
}
