package executor

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"strings"
	"sync"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// deadlineLength is the size of the big-endian deadline that starts the key of an index entry.
const deadlineLength = 8

// Deadline is an entry of the index of the objects that have a TTL.
type Deadline struct {
	Key string
	object.Expiry
}

// getIndexKey returns the store key without deadlinePrefix.
func (d *Deadline) getIndexKey() string { return getFirstIndexKey(d.GetDeadline()) + d.Key }

func getFirstIndexKey(deadline object.Timestamp) string {
	return string(binary.BigEndian.AppendUint64(make([]byte, 0, deadlineLength), uint64(deadline)))
}

// deadlineChange adds an entry to the index, or removes one.
type deadlineChange struct {
	Deadline
	version   object.Timestamp
	isRemoval bool
}

// deadlineIndex holds the changes that the index in the store lacks. Each belongs to a revision
// or to a dirty record, whose limits therefore bound them (I8).
type deadlineIndex struct {
	mutex sync.Mutex
	// changes is in the order of the log. Only appends change its array.
	changes []deadlineChange
	// earliest is the lowest deadline that was added since TakeEarliestDeadline, or zero.
	earliest object.Timestamp
}

// recordChange follows the change of a record at version.
func (x *deadlineIndex) recordChange(c *change, version object.Timestamp) {
	key := c.entry.key
	before, after := c.before.record.GetEffectiveExpiry(key), c.after.GetEffectiveExpiry(key)
	if before == after {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if before.TTL != 0 {
		x.changes = append(x.changes, deadlineChange{Deadline{key, before}, version, true})
	}
	if after.TTL != 0 {
		x.changes = append(x.changes, deadlineChange{Deadline{key, after}, version, false})
		x.earliest = min(cmp.Or(x.earliest, Latest), after.GetDeadline())
	}
}

// getChanges returns the changes at or before version through.
func (x *deadlineIndex) getChanges(through object.Timestamp) []deadlineChange {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.changes[:sort.Search(len(x.changes), func(index int) bool { return x.changes[index].version > through })]
}

// appendWrites appends the writes that bring the stored index to version through.
func (x *deadlineIndex) appendWrites(pairs []Pair, through object.Timestamp) []Pair {
	var buffer arena
	var value []byte
	changes := x.getChanges(through)
	for index := range changes {
		changed := &changes[index]
		pair := Pair{Key: copyBytes(&buffer, deadlinePrefix, changed.getIndexKey())}
		if !changed.isRemoval {
			value = codec.Append(value[:0], &changed.Expiry)
			pair.Value = copyBytes(&buffer, "", value)
		}
		pairs = append(pairs, pair)
	}
	return pairs
}

// finishCheckpoint follows the write of the result of appendWrites.
func (x *deadlineIndex) finishCheckpoint(through object.Timestamp) {
	if count := len(x.getChanges(through)); count > 0 {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.changes = slices.Clone(x.changes[count:])
	}
}

// TakeEarliestDeadline returns the lowest deadline that the index has gained since the last call, or Latest.
// With it, the only reader of the index need not search the range that it has passed.
func (e *Executor) TakeEarliestDeadline() object.Timestamp {
	x := &e.deadlines
	x.mutex.Lock()
	defer x.mutex.Unlock()
	earliest := cmp.Or(x.earliest, Latest)
	x.earliest = 0
	return earliest
}

// DeadlineScan reads a range of the index. It returns each entry that exists from its start to its end,
// and may return some that have been removed meanwhile. It pins nothing between pages.
type DeadlineScan struct {
	executor *Executor
	through  object.Timestamp
	// recent holds the entries that the store may lack, in order. isChanged has their index keys and those of the removed ones.
	recent    []Deadline
	isChanged map[string]bool
	// nextKey is the index key at which the next page starts in the store, or "" after the last.
	nextKey   string
	following object.Timestamp
}

// ScanDeadlines starts a scan of the applied deadlines from start to through, both included.
func (e *Executor) ScanDeadlines(start, through object.Timestamp) *DeadlineScan {
	s := &DeadlineScan{executor: e, through: through, nextKey: getFirstIndexKey(start), following: Latest, isChanged: make(map[string]bool)}
	// A change leaves this list only once the store has it.
	changes := e.deadlines.getChanges(Latest)
	for index := len(changes) - 1; index >= 0; index-- {
		changed := &changes[index]
		switch deadline := changed.GetDeadline(); {
		case deadline > through && !changed.isRemoval:
			s.following = min(s.following, deadline)
		case deadline >= start && deadline <= through:
			indexKey := changed.getIndexKey()
			if !s.isChanged[indexKey] && !changed.isRemoval {
				s.recent = append(s.recent, changed.Deadline)
			}
			s.isChanged[indexKey] = true
		}
	}
	slices.SortFunc(s.recent, func(a, b Deadline) int {
		return cmp.Or(cmp.Compare(a.GetDeadline(), b.GetDeadline()), strings.Compare(a.Key, b.Key))
	})
	return s
}

// ReadPage returns up to limit entries: first those in the store, and then the recent ones. An empty page ends the scan.
func (s *DeadlineScan) ReadPage(limit int) (page []Deadline, _ error) {
	if start := s.nextKey; start != "" {
		s.nextKey = ""
		err := readSnapshot(s.executor.config.Store, func(snapshot Snapshot) error {
			return readPrefix(snapshot, deadlinePrefix, start, func(indexKey, value []byte) (bool, error) {
				entry := Deadline{Key: string(indexKey[deadlineLength:])}
				err := decodeStored(value, &entry.Expiry)
				switch {
				case entry.GetDeadline() > s.through:
					s.following = min(s.following, entry.GetDeadline())
					return false, err
				case len(page) == limit:
					s.nextKey = string(indexKey)
					return false, err
				case !s.isChanged[string(indexKey)]:
					page = append(page, entry)
				}
				return true, err
			})
		})
		if err != nil {
			return nil, s.executor.wrapReadError(err)
		}
	}
	count := min(limit-len(page), len(s.recent))
	page, s.recent = append(page, s.recent[:count]...), s.recent[count:]
	return page, nil
}

// GetFollowing returns, after the last page, a lower bound for the deadlines beyond the range, or Latest if there is none.
func (s *DeadlineScan) GetFollowing() object.Timestamp { return s.following }
