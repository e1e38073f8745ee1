package filelock

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// Fence makes the commit of changes depend on the session under which the mount held locks when they were made,
// whoever made them. A nil fence commits unconditionally.
type Fence struct {
	manager *Manager

	mutex sync.Mutex
	// session is nil once all of its locks have been freed and it has ended.
	session *session
	isLost  bool
	// changes has the latest change of each process, by its ID.
	changes map[uint32]change
	// isAwaited says that a lock may protect the changes. Otherwise all were made while the mount had no lock.
	isAwaited bool
	// unlockedThreadID has made the latest write while the mount had no lock. Until Add, changes lacks it.
	unlockedThreadID uint32
	// writer is nil unless the changes are buffered.
	writer Writer
	// encodedGroups belongs to the handover.
	encodedGroups []*encodedGroup
}

// beforeEveryLock is the change.madeAt of a write while the mount had no lock.
const beforeEveryLock time.Duration = -1

type change struct {
	process *process
	// madeAt is a clock time.
	madeAt time.Duration
}

// GetFence returns the fence of a change that r is about to make. If the mount has no locks that is nil, or
// for a write one without a condition, by which an unlock finds what its caller has written before the lock.
func (m *Manager) GetFence(r *request) *Fence {
	// In this order a lock that is being lost is seen by isFenced or by followSession.
	var s *session
	if m.holders.hasLiveLocks.Load() {
		s = m.session.Load()
	} else if !m.holders.hasLostLocks.Load() {
		if r.Opcode == fusedevice.OpWrite {
			return m.GetUnlockedFence(r.Pid)
		}
		return nil
	}
	caller := m.processes.getProcess(r.Pid)
	return &Fence{manager: m, session: s, isLost: m.isFenced(r), isAwaited: true, changes: map[uint32]change{caller.id: {caller, clock.Now()}}}
}

// GetUnlockedFence returns the fence of a write that the thread makes while the mount has no locks.
func (m *Manager) GetUnlockedFence(threadID uint32) *Fence {
	return &Fence{manager: m, unlockedThreadID: threadID}
}

// followSession returns the session that the commit depends on now.
func (f *Fence) followSession() (_ *session, isLost bool) {
	if f == nil {
		return nil, false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for !f.isLost && f.session != nil {
		end := f.session.end.Load()
		if end == nil {
			break
		}
		f.session, f.isLost = end.successor, !f.isUnrelatedTo(end.lostLockers)
	}
	return f.session, f.isLost
}

// isUnrelatedTo requires f.mutex.
func (f *Fence) isUnrelatedTo(lockers []Locker) bool {
	for _, made := range f.changes {
		if !made.process.isUnrelatedTo(lockers) {
			return false
		}
	}
	return true
}

// IsLost reports whether every commit under f, which may be nil, is refused.
func (f *Fence) IsLost() bool {
	_, isLost := f.followSession()
	return isLost
}

// IsCompatibleWith reports whether the change of f may join the buffered changes of other. Both may be nil.
func (f *Fence) IsCompatibleWith(other *Fence) bool { return f.IsLost() == other.IsLost() }

// Add returns the fence of the changes that writer buffers, which was f before the change of added. Both may be nil.
// No lock of the mount passes on before those changes have been offered to writer for a commit, or Release has been called.
func (f *Fence) Add(added *Fence, writer Writer) *Fence {
	if added == nil {
		return f
	}
	if f == nil {
		f = &Fence{manager: added.manager, changes: make(map[uint32]change)}
		f.SetWriter(writer)
	}
	if !added.isAwaited {
		f.addUnlockedWrite(added.unlockedThreadID)
		return f
	}
	s, isLost := added.followSession()
	f.followSession()
	f.mutex.Lock()
	maps.Copy(f.changes, added.changes)
	if s != nil {
		f.session = s
	}
	f.isLost, f.isAwaited = f.isLost || isLost, true
	f.mutex.Unlock()
	f.giveUpLocksIfLost()
	return f
}

// addUnlockedWrite inspects a thread only at the first of its consecutive writes.
func (f *Fence) addUnlockedWrite(threadID uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.unlockedThreadID == threadID {
		return
	}
	f.unlockedThreadID = threadID
	caller := f.manager.processes.getProcess(threadID)
	if _, isKnown := f.changes[caller.id]; !isKnown {
		f.changes[caller.id] = change{caller, beforeEveryLock}
	}
}

// SetWriter attaches a decoded fence, which may be nil, to its buffer.
func (f *Fence) SetWriter(writer Writer) {
	if f != nil {
		f.writer = writer
		f.manager.mutex.Lock()
		defer f.manager.mutex.Unlock()
		f.manager.fences[f] = true
	}
}

// Release follows the commit or the loss of the buffered changes. f may be nil.
func (f *Fence) Release() {
	if f != nil {
		f.giveUpLocksIfLost()
		f.manager.mutex.Lock()
		defer f.manager.mutex.Unlock()
		delete(f.manager.fences, f)
	}
}

// listFences returns the fences of all buffered changes.
func (m *Manager) listFences() []*Fence {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.fences))
}

// CommitFenced calls submit with the condition of f added to transaction, and calls it again if only that has failed
// and the locks have been taken back. It returns ENOLCK if f is lost.
func (m *Manager) CommitFenced(
	w waiter, f *Fence, transaction clientcore.Transaction, submit func(clientcore.Transaction) (clientcore.CommitResult, error),
) (clientcore.CommitResult, error) {
	for {
		s, isLost := f.followSession()
		switch {
		case isLost:
			return clientcore.CommitResult{}, unix.ENOLCK
		case s == nil:
			return submit(transaction)
		case !s.isValid():
			if err := m.refreshSession(w, s); err != nil {
				return clientcore.CommitResult{}, err
			}
			continue
		}
		if err := s.cancelUndecidedCommits(w, m.volume.Client); err != nil {
			return clientcore.CommitResult{}, err
		}
		fenced := transaction
		fenced.Conditions = append([]clientcore.Condition{clientcore.IfExists(s.key)}, transaction.Conditions...)
		result, err := submit(fenced)
		s.recordOutcome(err)
		if !s.isMissingIn(err) {
			return result, err
		}
	}
}
