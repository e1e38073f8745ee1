package executor

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// DecodeBatch returns the transactions of entry, which may be filtered. After an error no executor
// may pass the entry (H32): another replica, or another release, may be able to apply it.
func DecodeBatch(entry *stream.Entry, streamIndex, partitionCount int) ([]Ordered, error) {
	transactions, err := decodeTransactions(entry, streamIndex, partitionCount)
	// The check follows the decoding, whose results have their own checksums from here on.
	if stream.IsDamaged(entry.Raft) {
		return nil, fmt.Errorf("batch does not match its checksum: %w", object.ErrMemoryDamaged)
	}
	return transactions, err
}

func decodeTransactions(entry *stream.Entry, streamIndex, partitionCount int) ([]Ordered, error) {
	var batch stream.Batch
	err := codec.Decode(entry.GetBatch(), &batch)
	if err != nil {
		return nil, err
	}
	d := batchDecoder{firstVersion: entry.Timestamp.GetPosition(streamIndex, 0), partitionCount: partitionCount}
	if len(batch.Preamble) == 0 {
		err = d.decodeLegacyTransactions(batch.LegacyTransactions)
	} else {
		err = d.decodeRanges(&batch)
	}
	if err != nil {
		return nil, err
	}
	for index := range d.transactions {
		transaction := &d.transactions[index]
		transaction.ClusterVersion, transaction.checksum = entry.ClusterVersion, transaction.computeChecksum(nil)
		if transaction.parents == nil {
			err = transaction.CheckExecutable()
		}
		if err != nil {
			return nil, fmt.Errorf("transaction %d: %w", transaction.Version.GetBatchIndex(), err)
		}
	}
	return d.transactions, nil
}

// SelectRules returns a result of DecodeBatch under the rules of version, the result of stream.GetClusterVersion.
// It copies batch, which executors share, only if the batch's own leader had not learned of version.
func SelectRules(batch []Ordered, version protocol.Version) ([]Ordered, error) {
	if version > protocol.Newest {
		return nil, protocol.GetSupported().CheckClusterVersion(version)
	}
	if len(batch) == 0 || batch[0].ClusterVersion == version {
		return batch, nil
	}
	batch = slices.Clone(batch)
	for index := range batch {
		batch[index].ClusterVersion = version
	}
	return batch, nil
}

// IsSlowToDecode reports whether DecodeBatch and Receive may take milliseconds for entry.
func IsSlowToDecode(entry *stream.Entry) bool {
	// Inline bytes are not copied, but a batch above maxQuickSize may hold extents or attributes instead.
	const minSlowSize, maxQuickSize, maxQuickRangeCount = 64 << 10, 1280 << 10, 4096
	data := entry.GetBatch()
	if len(data) < minSlowSize || len(data) > maxQuickSize {
		return len(data) > maxQuickSize
	}
	var batch stream.Batch
	err := codec.Decode(data, &batch)
	rangeCount := 0
	for ; len(batch.Ranges) > 0 && err == nil && rangeCount <= maxQuickRangeCount; rangeCount++ {
		_, _, batch.Ranges, err = stream.ReadRange(batch.Ranges)
	}
	return rangeCount > maxQuickRangeCount
}

type batchDecoder struct {
	firstVersion   object.Timestamp
	partitionCount int
	preamble       batchPreamble
	transactions   []Ordered
	// nextIndex is the lowest index in the batch that the next transaction or check may have.
	nextIndex int
	// These back the slices of the transactions.
	conditions []object.Condition
	mutations  []object.Mutation
	indexes    []int
	// head and parent are scratch space.
	head   transactionHead
	parent parentDirectory
}

// decodeLegacyTransactions decodes a batch of format 1, which has no checks and is never filtered.
func (d *batchDecoder) decodeLegacyTransactions(transactions [][]byte) error {
	if len(transactions) > object.MaxBatchLength {
		return fmt.Errorf("batch has %d transactions, limit %d", len(transactions), object.MaxBatchLength)
	}
	d.transactions = make([]Ordered, len(transactions))
	for index, data := range transactions {
		ordered := &d.transactions[index]
		err := codec.Decode(data, &ordered.Transaction)
		if err != nil {
			return fmt.Errorf("transaction %d: %w", index, err)
		}
		ordered.Version = d.firstVersion + object.Timestamp(index)
		ordered.SetRoute(d.partitionCount)
	}
	return nil
}

func (d *batchDecoder) decodeRanges(batch *stream.Batch) error {
	var counts [1 << rangeKindBits]int
	for ranges := batch.Ranges; len(ranges) > 0; {
		_, content, remainder, err := stream.ReadRange(ranges)
		if err != nil {
			return err
		}
		tag, _ := splitContent(content)
		counts[tag.getKind()]++
		ranges = remainder
	}
	d.transactions = make([]Ordered, 0, min(counts[rangeCheck]+counts[rangeHead], object.MaxBatchLength)+1)
	d.conditions = make([]object.Condition, 0, counts[rangeCondition])
	d.mutations = make([]object.Mutation, 0, counts[rangeMutation])
	d.indexes = make([]int, 0, counts[rangeCondition]+counts[rangeMutation])
	err := codec.Decode(batch.Preamble, &d.preamble)
	if count := counts[rangeParent]; count > 0 {
		parents := &batchParents{wallTime: d.preamble.wallTime, creators: make([][]byte, 0, count)}
		summary := Ordered{Version: d.firstVersion, parents: parents, Creations: make([]object.Creation, 0, count)}
		d.transactions = append(d.transactions, summary)
	}
	for ranges := batch.Ranges; len(ranges) > 0 && err == nil; {
		slots, content, remainder, _ := stream.ReadRange(ranges)
		ranges, err = remainder, d.decodeRange(slots, content)
	}
	return err
}

func (d *batchDecoder) decodeRange(slots cluster.SlotSet, content []byte) error {
	tag, message := splitContent(content)
	kind, index := tag.getKind(), tag.getIndex()
	isNextIndex := index >= d.nextIndex && index < object.MaxBatchLength
	hasHead := d.nextIndex > 0 && !d.transactions[len(d.transactions)-1].isCheck
	switch {
	case kind == rangeParent && d.nextIndex == 0:
		return d.decodeParent(slots, index, message)
	case kind == rangeCheck && isNextIndex:
		return d.decodeCheck(slots, index, message)
	case kind == rangeHead && isNextIndex:
		return d.decodeHead(slots, index, message)
	case hasHead:
		return d.decodeOperation(&d.transactions[len(d.transactions)-1], tag, message)
	}
	return newRangeError(tag)
}

func newRangeError(tag rangeTag) error {
	return fmt.Errorf("unexpected range of kind %d with index %d: %w",
		tag.getKind(), tag.getIndex(), codec.ErrMalformed)
}

func (d *batchDecoder) decodeParent(slots cluster.SlotSet, creatorCount int, message []byte) error {
	parent := &d.parent
	err := codec.Decode(message, parent)
	summary := &d.transactions[0]
	summary.Participants |= slots
	summary.Creations = append(summary.Creations, object.Creation{Directory: string(parent.directory)})
	summary.parents.creators = append(summary.parents.creators, parent.creators)
	summary.parents.creatorCount += creatorCount
	return err
}

func (d *batchDecoder) addTransaction(index int) *Ordered {
	d.nextIndex, d.transactions = index+1, d.transactions[:len(d.transactions)+1]
	added := &d.transactions[len(d.transactions)-1]
	added.Version = d.firstVersion + object.Timestamp(index)
	return added
}

func (d *batchDecoder) decodeCheck(participants cluster.SlotSet, index int, message []byte) error {
	check := d.addTransaction(index)
	check.isCheck, check.Deadline, check.Conditions = true, check.Version, make([]object.Condition, 1)
	err := codec.Decode(message, &check.Conditions[0])
	check.Route = Route{cluster.GetKeySlots(check.Conditions[0].Key, d.partitionCount), participants}
	return err
}

func (d *batchDecoder) decodeHead(decidingSlots cluster.SlotSet, index int, message []byte) error {
	d.head = transactionHead{}
	err := codec.Decode(message, &d.head)
	added := d.addTransaction(index)
	added.ID, added.Route = d.head.id, Route{decidingSlots, decidingSlots | d.head.markerSlots}
	added.Deadline = d.preamble.deadline + object.Timestamp(d.head.deadlineDelta)
	added.WallTime, added.BatchTime = d.preamble.wallTime+d.head.wallTimeDelta, d.preamble.wallTime
	added.numbering.conditionCount, added.checkUses = int(d.head.conditionCount), d.head.checkUses
	return err
}

// extendTail adds a zero element to backing, which has room for it, and to tail, which is its suffix.
func extendTail[T any](backing, tail *[]T) *T {
	end := len(*backing) + 1
	*backing = (*backing)[:end]
	*tail = (*backing)[end-len(*tail)-1 : end : end]
	return &(*backing)[end-1]
}

func (d *batchDecoder) decodeOperation(transaction *Ordered, tag rangeTag, message []byte) error {
	n := &transaction.numbering
	switch kind := tag.getKind(); {
	case kind == rangeCondition && len(transaction.Mutations) == 0:
		*extendTail(&d.indexes, &n.indexes) = tag.getIndex()
		return codec.Decode(message, extendTail(&d.conditions, &transaction.Conditions))
	case kind == rangeMutation:
		*extendTail(&d.indexes, &n.indexes) = n.conditionCount + tag.getIndex()
		mutation := extendTail(&d.mutations, &transaction.Mutations)
		err := codec.Decode(message, mutation)
		parents := d.transactions[0].parents
		if parents != nil && mutation.Kind == object.Delete && object.IsDirectory(mutation.Key) {
			parents.isDirectoryDeleted = true
		}
		return err
	case kind == rangeHint:
		transaction.Hints = append(transaction.Hints, object.Hint{})
		return codec.Decode(message, &transaction.Hints[len(transaction.Hints)-1])
	}
	return newRangeError(tag)
}

// numbering relates the operations that a process has of a transaction to the whole one.
type numbering struct {
	conditionCount int
	// indexes holds the original Outcome.Index of each condition and then each
	// mutation. It is empty in a legacy transaction, which is whole.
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
