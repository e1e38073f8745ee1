package simulation

import (
	"cmp"
	"slices"
	"sort"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
)

// The history checker cannot tell which delete a read of an absent key saw, and
// knows no prefixes. The checks here use the versions that the store reports: the
// order of versions must be a serial order that explains every result.

// observation says that key had version, or was absent, at timestamp.
type observation struct {
	source             string
	key                int
	version, timestamp object.Timestamp
}

func (s *simulator) observeVersion(source string, key int, version, timestamp object.Timestamp) {
	s.clients.observations = append(s.clients.observations, observation{source, key, version, timestamp})
}

type appliedWrite struct {
	version  object.Timestamp
	isDelete bool
}

// keyWrites holds what the clients learned about the writes of one key.
type keyWrites struct {
	// applied is sorted by version.
	applied []appliedWrite
	// undecided holds the transactions that may have written the key.
	undecided []undecidedWrite
}

type undecidedWrite struct {
	deadline object.Timestamp
	isDelete bool
}

// countThrough returns the number of applied writes at or before timestamp.
func (w *keyWrites) countThrough(timestamp object.Timestamp) int {
	return sort.Search(len(w.applied), func(index int) bool { return w.applied[index].version > timestamp })
}

// mayHaveWritten reports whether an undecided put or delete may lie in (after, through].
func (w *keyWrites) mayHaveWritten(isDelete bool, after, through object.Timestamp) bool {
	// Clocks are aligned only loosely, so the start of a lifetime gets a margin.
	return slices.ContainsFunc(w.undecided, func(write undecidedWrite) bool {
		return write.isDelete == isDelete && write.deadline > after && write.deadline.Add(-object.MaxTransactionLifetime) <= through
	})
}

func (s *simulator) collectWrites() (writes [keyCount]keyWrites) {
	for _, t := range s.clients.transactions {
		for _, access := range t.operation.Accesses {
			switch w, isDelete := &writes[access.Key], access.Value == history.Absent; {
			case access.Kind != history.Write:
			case t.outcome == nil && t.undecidedCount > 0:
				w.undecided = append(w.undecided, undecidedWrite{t.Deadline, isDelete})
			case t.outcome != nil && t.outcome.Status == object.StatusApplied:
				w.applied = append(w.applied, appliedWrite{t.outcome.Version, isDelete})
			}
		}
	}
	for key := range writes {
		slices.SortFunc(writes[key].applied, func(a, b appliedWrite) int { return cmp.Compare(a.version, b.version) })
	}
	return writes
}

func (s *simulator) checkVersionOrder() {
	writes := s.collectWrites()
	for _, t := range s.clients.transactions {
		switch {
		case t.outcome == nil:
		case t.listing != nil:
			s.checkPrefixCondition(t, &writes)
		case t.outcome.Status == object.StatusApplied:
			for index, condition := range t.Conditions {
				if condition.IsDirectoryIdentity() {
					continue
				}
				s.observeVersion("a condition", int(t.operation.Accesses[index].Key), condition.Version, t.outcome.Version-1)
			}
		}
	}
	for _, seen := range s.clients.observations {
		w, last := &writes[seen.key], appliedWrite{isDelete: true}
		if count := w.countThrough(seen.timestamp); count > 0 {
			last = w.applied[count-1]
		}
		isExplained := seen.version == last.version && !last.isDelete ||
			seen.version > last.version && seen.version <= seen.timestamp && w.mayHaveWritten(false, seen.version-1, seen.version)
		if seen.version == 0 {
			isExplained = last.isDelete || w.mayHaveWritten(true, last.version, seen.timestamp)
		}
		if !isExplained {
			s.fail("%s saw version %d of key %d at timestamp %d, and the last write before that is %+v", seen.source, seen.version, seen.key, seen.timestamp, last)
		}
	}
}

// checkPrefixCondition requires that t was applied exactly if its directory was unchanged (H4).
func (s *simulator) checkPrefixCondition(t *transaction, writes *[keyCount]keyWrites) {
	since, before := t.listing.timestamp, t.outcome.Version-1
	isChanged, mayBeChanged := false, since < before.Add(-object.MaxTransactionLifetime)
	for _, key := range getDirectoryKeys(t.listing.prefix) {
		w := &writes[key]
		for _, write := range w.applied[w.countThrough(since):max(w.countThrough(since), w.countThrough(before))] {
			// Deleting an absent key is no change.
			isChanged = isChanged || !write.isDelete || t.listing.versions[key] != 0
		}
		mayBeChanged = mayBeChanged || w.mayHaveWritten(false, since, before) || w.mayHaveWritten(true, since, before)
	}
	if isApplied := t.outcome.Status == object.StatusApplied; isApplied == isChanged && (isApplied || !mayBeChanged) {
		s.fail("transaction %x requires %s unchanged since %d and has the outcome %+v, but changed=%t", t.ID, t.listing.prefix, since, *t.outcome, isChanged)
	} else if isApplied {
		s.counts["prefix commit"]++
	}
}
