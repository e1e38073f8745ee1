package object

import (
	"slices"
	"strings"
)

// maxBookkeepingSize bounds the lock queues, sessions, holds and revocations under
// ReservedPrefix that full disks still accept. Reads and deletes need them.
const maxBookkeepingSize = 4 << 10

// lockTablePrefixes are those of a mount's lock tables, which have up to 1,024 ranges of each mount. Full
// disks accept them for as long as they need no block.
var lockTablePrefixes = []string{ReservedPrefix + "locks/", ReservedPrefix + "file-locks/"}

// getBookkeepingLimit takes a key under ReservedPrefix.
func getBookkeepingLimit(key string) int64 {
	if slices.ContainsFunc(lockTablePrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
		return MaxInlineSize
	}
	return maxBookkeepingSize
}

// maxMarkLength bounds the name of the one attribute with which full disks let a directory be marked as deleted.
const maxMarkLength = 16

// SpaceUse is what a transaction does to the space on the disks.
type SpaceUse uint8

// The uses of space, in increasing order.
const (
	// AddsNothing covers deletes, truncations, changes of mode and the system's bookkeeping.
	AddsNothing SpaceUse = iota
	// MovesData covers renames, which need space until their sources are compacted away.
	MovesData
	// AddsData covers every other write.
	AddsData
)

// needsPresence reports whether the condition fails for an absent key.
func (n *Condition) needsPresence() bool {
	switch n.Kind {
	case IfExists, IfFileID, IfGeneration, IfSize, IfAccess, IfUnreserved:
		return true
	case IfVersion, IfRevision:
		return n.Version != 0
	default:
		return false
	}
}

// isDirectoryMark reports whether the mutation replaces all that a marker holds by one short name.
// Repeating it takes no more space.
func (m *Mutation) isDirectoryMark() bool {
	extended := m.Attributes.Extended
	return m.isReplacing() && len(m.Value) == 0 && IsDirectory(m.Key) &&
		len(extended) == 1 && len(extended[0].Name) <= maxMarkLength && extended[0].Value == ""
}

// GetSpaceUseUnder is GetSpaceUse for a cluster with policies, at position now. A version that one of them retains
// keeps its inline bytes beside those of its successor, so only a deletion of it adds nothing.
func (t *Transaction) GetSpaceUseUnder(policies *PolicySet, now Timestamp) SpaceUse {
	use := t.GetSpaceUse()
	for index := 0; use == AddsNothing && index < len(t.Mutations); index++ {
		m := &t.Mutations[index]
		if m.Kind != Delete && m.Kind != Relayout && !isInternalKey(m.Key) && policies.RetainsVersion(m.Key, 0, now+1) {
			return MovesData
		}
	}
	return use
}

// GetSpaceUse returns the most that the transaction can use in any state.
func (t *Transaction) GetSpaceUse() SpaceUse {
	isPresent := make(map[string]bool)
	for _, n := range t.Conditions {
		if n.needsPresence() {
			isPresent[n.Key] = true
		}
	}
	copyCount, deleteCount := 0, 0
	for index := range t.Mutations {
		m := &t.Mutations[index]
		attributesSize := int64(m.Attributes.GetExtendedSize())
		switch {
		case m.Kind == Delete:
			deleteCount++
		case m.Kind == Relayout:
		case strings.HasPrefix(m.Key, ReservedPrefix) && m.Value.GetSize()+attributesSize <= getBookkeepingLimit(m.Key):
		case len(m.Value) == 0 && attributesSize == 0 && (!m.Kind.IsCreating() || isPresent[m.Key]):
		case m.isDirectoryMark() && isPresent[m.Key]:
		case m.Kind == Put && (m.ReusesBlocks || len(m.Value) == 0):
			copyCount++
		default:
			return AddsData
		}
	}
	switch {
	case copyCount > deleteCount:
		return AddsData
	case copyCount > 0:
		return MovesData
	}
	return AddsNothing
}
