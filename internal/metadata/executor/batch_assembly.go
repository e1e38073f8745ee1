package executor

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// maxCheckUseCount bounds the checks of one transaction, which each of its creations repeats (I10).
const maxCheckUseCount = 16

// encodedCondition is an object.Condition that a leader compares and copies.
type encodedCondition []byte

// Code implements codec.Message.
func (e *encodedCondition) Code(c *codec.Coder) { codec.Remainder(c, (*[]byte)(e)) }

// conditionRange locates a shareable condition in the operations of its submission.
type conditionRange struct {
	shareableCondition
	condition  encodedCondition
	slots      cluster.SlotSet
	start, end int
	isShared   bool
}

// batchMember is a submission in the batch that is being assembled.
type batchMember struct {
	submission
	conditions []conditionRange
	checkUses  []checkUse
}

// findConditions sets conditions. The range at each index is that of the condition at that index.
func (m *batchMember) findConditions() error {
	ranges := m.operations
	for index := 0; len(m.conditions) < len(m.shareable); index++ {
		slots, content, remainder, err := stream.ReadRange(ranges)
		if err != nil {
			return err
		}
		next := m.shareable[len(m.conditions)]
		if next.index == index {
			_, condition := splitContent(content)
			m.conditions = append(m.conditions, conditionRange{
				shareableCondition: next, condition: condition, slots: slots,
				start: len(m.operations) - len(ranges), end: len(m.operations) - len(remainder),
			})
		}
		ranges = remainder
	}
	return nil
}

type assembledCheck struct {
	condition    encodedCondition
	participants cluster.SlotSet
}

type assembledParent struct {
	parentDirectory
	slots        cluster.SlotSet
	creatorCount int
}

type batchAssembly struct {
	preamble batchPreamble
	members  []batchMember
	checks   []assembledCheck
	parents  []assembledParent
}

// AssembleBatch returns an encoded stream.Batch, with a zero header, of at most
// object.MaxBatchLength results of EncodeSubmission. It omits a malformed one.
// wallTime is the current time, which becomes the BatchTime of the transactions.
func AssembleBatch(submissions [][]byte, wallTime int64) []byte {
	a := batchAssembly{members: make([]batchMember, len(submissions))}
	count, size := 0, 0
	for _, encoded := range submissions {
		member := &a.members[count]
		err := codec.Decode(encoded, &member.submission)
		if err == nil {
			err = member.findConditions()
		}
		if err != nil {
			*member = batchMember{}
			continue
		}
		count, size = count+1, size+len(encoded)
	}
	if count == 0 {
		return codec.Append(nil, new(stream.Batch))
	}
	a.members = a.members[:count]
	a.preamble = batchPreamble{a.members[0].deadline, wallTime}
	a.shareConditions()
	size += a.collectParents()
	const fixedSize = 64
	buffer := make([]byte, 0, fixedSize+size)
	return a.appendRanges(codec.Append(buffer, &stream.Batch{Preamble: codec.Append(nil, &a.preamble)}))
}

// shareConditions makes a check of each condition that repeats, unless the batch mutates its directory.
func (a *batchAssembly) shareConditions() {
	if !slices.ContainsFunc(a.members, func(member batchMember) bool { return len(member.conditions) > 0 }) {
		return
	}
	useCounts, isMutated, checkIndexes := make(map[string]int), make(map[uint64]bool), make(map[string]int)
	for index := range a.members {
		for _, shareable := range a.members[index].conditions {
			useCounts[string(shareable.condition)]++
		}
		for _, hash := range a.members[index].mutatedDirectories {
			isMutated[hash] = true
		}
	}
	for index := range a.members {
		member := &a.members[index]
		for offset := range member.conditions {
			shareable := &member.conditions[offset]
			checkIndex, hasCheck := checkIndexes[string(shareable.condition)]
			mayAddCheck := len(a.checks)+len(a.members) < object.MaxBatchLength &&
				useCounts[string(shareable.condition)] > 1 && !isMutated[shareable.directoryHash]
			if !hasCheck && !mayAddCheck || len(member.checkUses) == maxCheckUseCount {
				member.decidingSlots |= shareable.slots
				continue
			}
			if !hasCheck {
				checkIndex, checkIndexes[string(shareable.condition)] = len(a.checks), len(a.checks)
				a.checks = append(a.checks, assembledCheck{shareable.condition, shareable.slots})
			}
			shareable.isShared = true
			member.checkUses = append(member.checkUses, checkUse{uint16(checkIndex), shareable.index})
		}
		for _, use := range member.checkUses {
			a.checks[use.batchIndex].participants |= member.decidingSlots | member.markerSlots
		}
	}
}

// collectParents sets parents, and returns about the bytes by which they exceed the members' creations.
func (a *batchAssembly) collectParents() (addedSize int) {
	minParentCount := len(a.members[len(a.members)-1].creations)
	parentIndexes := make(map[string]int, minParentCount)
	a.parents = make([]assembledParent, 0, minParentCount)
	var record creator
	var encoded []byte
	for index := range a.members {
		member := &a.members[index]
		for creationIndex, creation := range member.creations {
			parentIndex, found := parentIndexes[string(creation.directory)]
			if !found {
				parentIndex, parentIndexes[string(creation.directory)] = len(a.parents), len(a.parents)
				a.parents = append(a.parents, assembledParent{slots: creation.slots})
			}
			record = creator{
				batchIndex: uint16(len(a.checks) + index), creationIndex: uint32(creationIndex),
				uid: creation.uid, gid: creation.gid, decidingSlots: member.decidingSlots,
				wallTimeDelta: member.wallTime - a.preamble.wallTime, checkUses: member.checkUses,
			}
			parent := &a.parents[parentIndex]
			encoded = codec.Append(encoded[:0], &record)
			parent.directory, parent.creators = creation.directory, append(parent.creators, encoded...)
			parent.creatorCount++
			addedSize += len(encoded)
		}
	}
	return addedSize
}

func (a *batchAssembly) appendRanges(buffer []byte) []byte {
	var content taggedMessage
	for index := range a.parents {
		parent := &a.parents[index]
		content = taggedMessage{newRangeTag(rangeParent, parent.creatorCount), &parent.parentDirectory}
		buffer = stream.AppendRange(buffer, parent.slots, &content)
	}
	for index := range a.checks {
		content = taggedMessage{newRangeTag(rangeCheck, index), &a.checks[index].condition}
		buffer = stream.AppendRange(buffer, a.checks[index].participants, &content)
	}
	var head transactionHead
	for index := range a.members {
		member := &a.members[index]
		head = transactionHead{
			id: member.id, deadlineDelta: int64(member.deadline - a.preamble.deadline),
			wallTimeDelta: member.wallTime - a.preamble.wallTime, conditionCount: member.conditionCount,
			markerSlots: member.markerSlots, checkUses: member.checkUses,
		}
		content = taggedMessage{newRangeTag(rangeHead, len(a.checks)+index), &head}
		buffer = stream.AppendRange(buffer, member.decidingSlots, &content)
		start := 0
		for _, shareable := range member.conditions {
			if shareable.isShared {
				buffer, start = append(buffer, member.operations[start:shareable.start]...), shareable.end
			}
		}
		buffer = append(buffer, member.operations[start:]...)
	}
	return buffer
}
