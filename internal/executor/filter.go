package executor

import (
	"slices"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

// A filtered batch holds only the operations that executors of some slots
// evaluate. The bytes sent to all partitions together therefore hardly grow with
// their number, although every create also concerns its parents' partitions.

// numbering relates the operations of a filtered transaction to the whole one.
type numbering struct {
	conditionCount int
	// indexes holds the original Outcome.Index of each condition and then each
	// mutation. It is empty in a whole transaction.
	indexes []int
}

// restoreIndexes makes the outcome of a filtered transaction that of the whole one.
func (o *Ordered) restoreIndexes(outcome *object.Outcome) {
	n := &o.numbering
	if len(n.indexes) == 0 {
		return
	}
	if outcome.Status != object.StatusApplied {
		outcome.Index = n.indexes[outcome.Index]
	}
	for offset := range outcome.Results {
		result := &outcome.Results[offset]
		result.MutationIndex = n.indexes[len(o.Conditions)+result.MutationIndex] - n.conditionCount
	}
}

// filteredBatch is the encoding of a filtered batch.
type filteredBatch struct {
	header       stream.Header
	transactions []Ordered
	// When encoding, transactions are whole, and these select their parts.
	slots          cluster.SlotSet
	partitionCount int
	// directories and wallTime hold earlier values, which later ones refer to.
	directories []string
	wallTime    int64
	// creations backs the decoded transactions' Creations.
	creations []object.Creation
}

// AppendFilteredBatch appends to buffer the part of a batch that executors of
// slots need. transactions is the result of DecodeBatch for the whole entry.
func AppendFilteredBatch(buffer []byte, entry *stream.Entry, transactions []Ordered, slots cluster.SlotSet, partitionCount int) []byte {
	return codec.Append(buffer, &filteredBatch{header: stream.ReadHeader(entry.GetBatch()), transactions: transactions, slots: slots, partitionCount: partitionCount})
}

func decodeFilteredBatch(entry *stream.Entry, streamIndex, partitionCount int) []Ordered {
	var batch filteredBatch
	if codec.Decode(entry.GetBatch(), &batch) != nil {
		return nil
	}
	for index := range batch.transactions {
		transaction := &batch.transactions[index]
		transaction.Version = entry.Timestamp.GetPosition(streamIndex, transaction.Version.GetBatchIndex())
		if transaction.Participants == 0 {
			transaction.Participants = transaction.Voters | getMarkerSlots(transaction.Creations, partitionCount)
		}
	}
	return batch.transactions
}

// Code implements codec.Message. A decoded Version holds only the index in the batch.
func (b *filteredBatch) Code(c *codec.Coder) {
	b.header.Code(c)
	var count uint16
	for index := 0; index < len(b.transactions) && !c.IsDecoding(); index++ {
		if b.transactions[index].Participants.Overlaps(b.slots) {
			count++
		}
	}
	if codec.Uint(c, &count); count > object.MaxBatchLength {
		c.Fail("batch has too many transactions")
		return
	}
	b.directories, b.wallTime = nil, 0
	if c.IsDecoding() {
		b.transactions, b.creations = make([]Ordered, count), make([]object.Creation, 0, count)
	}
	var part Ordered
	for index := range b.transactions {
		if whole := &b.transactions[index]; c.IsDecoding() {
			b.codeTransaction(c, whole)
		} else if whole.Participants.Overlaps(b.slots) {
			b.selectOperations(&part, whole)
			b.codeTransaction(c, &part)
		}
	}
}

// selectOperations sets part, whose slices it reuses, to what slots need of whole.
func (b *filteredBatch) selectOperations(part, whole *Ordered) {
	part.ID, part.Deadline, part.WallTime, part.Route, part.Version = whole.ID, whole.Deadline, whole.WallTime, whole.Route, whole.Version
	part.Conditions, part.Mutations, part.Hints, part.Creations = part.Conditions[:0], part.Mutations[:0], part.Hints[:0], part.Creations[:0]
	part.numbering = numbering{len(whole.Conditions), part.numbering.indexes[:0]}
	for index := range whole.Creations {
		if getMarkerSlots(whole.Creations[index:index+1], b.partitionCount).Overlaps(b.slots) {
			part.Creations = append(part.Creations, whole.Creations[index])
		}
	}
	if !whole.Voters.Overlaps(b.slots) {
		return
	}
	isOwned := func(key string) bool { return b.slots.Overlaps(cluster.GetKeySlots(key, b.partitionCount)) }
	for index, condition := range whole.Conditions {
		if isPrefixCondition(condition) || isOwned(condition.Key) {
			part.Conditions, part.numbering.indexes = append(part.Conditions, condition), append(part.numbering.indexes, index)
		}
	}
	for index := range whole.Mutations {
		if mutation := &whole.Mutations[index]; isOwned(mutation.Key) {
			part.Mutations, part.numbering.indexes = append(part.Mutations, *mutation), append(part.numbering.indexes, len(whole.Conditions)+index)
		}
	}
	for _, hint := range whole.Hints {
		if isOwned(hint.Key) {
			part.Hints = append(part.Hints, hint)
		}
	}
}

// codeTransaction codes one part. That of a partition without a vote takes about 16 bytes.
func (b *filteredBatch) codeTransaction(c *codec.Coder, part *Ordered) {
	batchIndex, wallTimeDelta := uint16(part.Version.GetBatchIndex()), part.WallTime-b.wallTime
	codec.Uint(c, &batchIndex)
	codec.Int(c, &wallTimeDelta)
	b.wallTime += wallTimeDelta
	part.Version, part.WallTime = object.Timestamp(batchIndex), b.wallTime
	part.Voters.CodeSparse(c)
	b.codeCreations(c, &part.Creations)
	if codec.Slice(c, &part.numbering.indexes, codec.Int); len(part.numbering.indexes) == 0 {
		return
	}
	codec.Int(c, &part.numbering.conditionCount)
	part.Participants.CodeSparse(c)
	part.ID.Code(c)
	codec.Uint(c, &part.Deadline)
	codec.Messages(c, &part.Conditions)
	codec.Messages(c, &part.Mutations)
	codec.Messages(c, &part.Hints)
	if len(part.numbering.indexes) != part.countOperations() {
		c.Fail("the numbers of indexes and operations differ")
	}
}

// maxDirectoryCount bounds the directories that a batch refers to by number.
const maxDirectoryCount = 32

func (b *filteredBatch) codeCreations(c *codec.Coder, creations *[]object.Creation) {
	if c.IsDecoding() {
		*creations = b.creations[len(b.creations):]
	}
	codec.Slice(c, creations, func(c *codec.Coder, creation *object.Creation) {
		var number uint8
		if !c.IsDecoding() {
			number = uint8(slices.Index(b.directories, creation.Directory) + 1)
		}
		switch codec.Uint(c, &number); {
		case number == 0:
			if codec.String(c, &creation.Directory); len(b.directories) < maxDirectoryCount {
				b.directories = append(b.directories, creation.Directory)
			}
		case int(number) > len(b.directories):
			c.Fail("unknown directory number")
		default:
			creation.Directory = b.directories[number-1]
		}
		codec.Uint(c, &creation.UID)
		codec.Uint(c, &creation.GID)
	})
	if c.IsDecoding() {
		b.creations = b.creations[:min(len(b.creations)+len(*creations), cap(b.creations))]
	}
}
