package filelock

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
)

const (
	// lockFormatVersion 1 lacks lockKindClosing, and 2 lacks lockTable.sessions.
	lockFormatVersion = 3
	// fileTableFormatVersion has the whole prefix of each session. Only the table of a FileID uses it.
	fileTableFormatVersion = 4
	// maxLocksPerFile bounds the ranges that one mount holds in one file.
	maxLocksPerFile = 1024
)

// The encoded kinds of lock.
const (
	lockKindFcntl uint8 = iota
	lockKindFlock
	lockKindClosing
)

// lockRange is one flock or fcntl lock. The two kinds never conflict.
type lockRange struct {
	sessionID, owner uint64
	// start and end are inclusive.
	start, end           uint64
	isFlock, isExclusive bool
	// isClosing marks an fcntl lock that a close may already have freed, as it may any flock.
	isClosing bool
	// holder is nil for a lock of another mount.
	holder *lockHolder
}

// Code implements codec.Message.
func (l *lockRange) Code(c *codec.Coder) {
	codec.Fixed64(c, &l.sessionID)
	codec.Uint(c, &l.start)
	codec.Uint(c, &l.end)
	kind := lockKindFcntl
	if l.isFlock {
		kind = lockKindFlock
	} else if l.isClosing {
		kind = lockKindClosing
	}
	codec.Uint(c, &kind)
	if c.IsDecoding() {
		l.isFlock, l.isClosing = kind == lockKindFlock, kind == lockKindClosing
	}
	codec.Bool(c, &l.isExclusive)
}

func (l *lockRange) overlaps(other *lockRange) bool {
	return l.isFlock == other.isFlock && l.start <= other.end && other.start <= l.end
}

func (l *lockRange) hasSameOwner(other *lockRange) bool {
	return l.sessionID == other.sessionID && l.owner == other.owner && l.isFlock == other.isFlock
}

// findConflict returns a lock that prevents requested, or nil.
func findConflict(locks []lockRange, requested *lockRange) *lockRange {
	for index := range locks {
		if held := &locks[index]; held.overlaps(requested) && !held.hasSameOwner(requested) && (held.isExclusive || requested.isExclusive) {
			return held
		}
	}
	return nil
}

// removeRange returns a copy of locks in which the owner of removed holds
// nothing inside it.
func removeRange(locks []lockRange, removed *lockRange) (result []lockRange) {
	for _, held := range locks {
		if !held.hasSameOwner(removed) || !held.overlaps(removed) {
			result = append(result, held)
			continue
		}
		if before := held; held.start < removed.start {
			before.end = removed.start - 1
			result = append(result, before)
		}
		if after := held; held.end > removed.end {
			after.start = removed.end + 1
			result = append(result, after)
		}
	}
	return result
}

// isDowngrade reports whether requested makes a part of its owner's exclusive locks shared.
func isDowngrade(locks []lockRange, requested *lockRange) bool {
	return !requested.isExclusive && slices.ContainsFunc(locks, func(held lockRange) bool {
		return held.isExclusive && held.hasSameOwner(requested) && held.overlaps(requested)
	})
}

// isCovered reports whether the owner of requested has a lock on each of its bytes.
func isCovered(locks []lockRange, requested *lockRange) bool {
	uncovered := []lockRange{*requested}
	for index := range locks {
		uncovered = removeRange(uncovered, &locks[index])
	}
	return len(uncovered) == 0
}

// addRange returns a copy of locks with added, merged with its owner's adjacent locks.
func addRange(locks []lockRange, added lockRange) []lockRange {
	result := slices.DeleteFunc(removeRange(locks, &added), func(held lockRange) bool {
		isAdjacent := held.end+1 == added.start || added.end+1 == held.start
		if !isAdjacent || !held.hasSameOwner(&added) || held.isExclusive != added.isExclusive {
			return false
		}
		added.start, added.end = min(added.start, held.start), max(added.end, held.end)
		return true
	})
	return append(result, added)
}

// lockTable is an object that holds locks of one file.
type lockTable struct {
	// delegateID is a session that grants locks without recording them here. No
	// other session then has or gets any, until it publishes them.
	delegateID uint64
	locks      []lockRange
	// sessions lists those whose credential's prefix is not that of the table.
	sessions []tableSession
	// isFileTable selects fileTableFormatVersion.
	isFileTable bool
}

// tableSession has the prefix of a session's credential. Outside a file table, that is a part of the table's prefix.
type tableSession struct {
	id           uint64
	prefixLength uint16
	prefix       string
}

// Code implements codec.Message.
func (t *lockTable) Code(c *codec.Coder) {
	version := uint8(lockFormatVersion)
	if t.isFileTable {
		version = fileTableFormatVersion
	}
	codec.Uint(c, &version)
	if version == 0 || version > fileTableFormatVersion {
		c.Fail(fmt.Sprintf("lock table has format version %d, expected 1 to %d", version, fileTableFormatVersion))
	}
	t.isFileTable = version == fileTableFormatVersion
	codec.Uint(c, &t.delegateID)
	codec.Messages(c, &t.locks)
	if version >= 3 {
		codec.Slice(c, &t.sessions, func(c *codec.Coder, s *tableSession) {
			codec.Fixed64(c, &s.id)
			if t.isFileTable {
				codec.String(c, &s.prefix)
			} else {
				codec.Uint(c, &s.prefixLength)
			}
		})
	}
}

func (t *lockTable) isEmpty() bool { return t.delegateID == 0 && len(t.locks) == 0 }

func (t *lockTable) hasSession(sessionID uint64) bool {
	return t.delegateID == sessionID || slices.ContainsFunc(t.locks, func(held lockRange) bool { return held.sessionID == sessionID })
}

func (t *lockTable) removeSession(sessionID uint64) {
	if t.delegateID == sessionID {
		t.delegateID = 0
	}
	t.locks = slices.DeleteFunc(t.locks, func(held lockRange) bool { return held.sessionID == sessionID })
	t.sessions = slices.DeleteFunc(t.sessions, func(s tableSession) bool { return s.id == sessionID })
}

// replaceSessions gives the locks and the delegation of formerIDs to sessionID. It returns false if there are none.
func (t *lockTable) replaceSessions(formerIDs []uint64, sessionID uint64) bool {
	if slices.Contains(formerIDs, t.delegateID) {
		t.delegateID = sessionID
	}
	for index := range t.locks {
		if slices.Contains(formerIDs, t.locks[index].sessionID) {
			t.locks[index].sessionID = sessionID
		}
	}
	t.sessions = slices.DeleteFunc(t.sessions, func(s tableSession) bool { return slices.Contains(formerIDs, s.id) })
	return t.hasSession(sessionID)
}
