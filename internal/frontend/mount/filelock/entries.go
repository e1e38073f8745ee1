package filelock

import (
	"maps"
	"slices"
)

// The tables do not name the owners of locks, so equal locks of one mount share an entry. A write also adds entries for the
// other calls of the mount that could be granted. So one write serves any number of calls, and each of the others only reads.

// entrySet has locks without their owners and holders.
type entrySet map[lockRange]bool

func (l lockRange) toEntry() lockRange {
	l.owner, l.holder = 0, nil
	return l
}

func newEntrySet(locks []lockRange) entrySet {
	entries := make(entrySet, len(locks))
	for _, held := range locks {
		entries[held.toEntry()] = true
	}
	return entries
}

func (s entrySet) includes(other entrySet) bool {
	for entry := range other {
		if !s[entry] {
			return false
		}
	}
	return true
}

// pendingRequest is the lock that a running call asks for.
type pendingRequest struct {
	requested lockRange
	ticket    uint64
	// hasWaited is that of the queuedCall.
	hasWaited bool
}

// setRequest records the request of call on a file, or removes it if requested is nil.
func (m *Manager) setRequest(fileID uint64, call *queuedCall, requested *lockRange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	requests := m.requests[fileID]
	if requested == nil {
		if delete(requests, call); len(requests) == 0 {
			delete(m.requests, fileID)
		}
		return
	} else if requests == nil {
		requests = make(map[*queuedCall]pendingRequest)
		m.requests[fileID] = requests
	}
	requests[call] = pendingRequest{*requested, call.ticket, call.hasWaited}
}

// listGrantableRequests returns the requests that neither locks, nor another session, nor an earlier waiter keeps from being granted.
func (m *Manager) listGrantableRequests(f *lockedFile, set *tableSet, locks []lockRange) (grantable []lockRange) {
	if slices.ContainsFunc(set.getTables(), func(table *storedTable) bool { return table.delegateID != 0 }) {
		return nil
	}
	m.mutex.Lock()
	requests := slices.Collect(maps.Values(m.requests[f.id]))
	m.mutex.Unlock()
	locks = append(set.getLocks(), locks...)
	for _, pending := range requests {
		requested := &pending.requested
		requested.sessionID = f.session.id
		isPreceded := slices.ContainsFunc(set.waiters, func(other lockWaiter) bool {
			return other.precedes(requested, pending.ticket, pending.hasWaited)
		})
		if !isPreceded && findConflict(locks, requested) == nil {
			grantable = append(grantable, *requested)
		}
	}
	return grantable
}

// writeLocks makes the tables cover locks, and leaves them alone if they do. They then keep no other entry of the session, apart from those
// of grantable requests, unless mayKeepOthers. isExact says that they have only locks. It must follow commitOtherWrites.
func (m *Manager) writeLocks(w waiter, f *lockedFile, set *tableSet, turn *tableTurn, locks []lockRange, mayKeepOthers bool) (isExact bool, _ error) {
	extended := append(m.listGrantableRequests(f, set, locks), locks...)
	required, allowed := newEntrySet(locks), newEntrySet(extended)
	// A commit with an unknown outcome may apply after the read.
	isCurrent := !f.hasFailedPublication.Load()
	isExact = true
	for index, table := range set.getTables() {
		if index >= len(set.current) {
			isCurrent = isCurrent && len(table.ownEntries) == 0
		} else {
			isCurrent = isCurrent && table.ownEntries.includes(required) && (mayKeepOthers || allowed.includes(table.ownEntries))
		}
		isCurrent, isExact = isCurrent && !table.isOwnDelegation, isExact && required.includes(table.ownEntries)
	}
	if isCurrent {
		m.recordTableWrite(f, set, nil)
		return isExact, nil
	}
	set.addLocks(extended)
	return len(allowed) == len(required), m.writeTables(w, f, set, turn)
}
