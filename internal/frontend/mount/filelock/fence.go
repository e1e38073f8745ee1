package filelock

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// Fence makes a commit depend on the session under which its process group holds
// locks. A nil fence commits unconditionally.
type Fence struct {
	session *session
	// lockCount is the number of the group's locks. Manager.mutex guards changes.
	lockCount atomic.Int32
	// isBroken says that the session was lost while lockCount was positive.
	isBroken atomic.Bool
	// writers has a key for each Writer with uncommitted writes of the group.
	writers sync.Map
}

// AddWriter makes the release of any of the group's exclusive locks commit the writes of writer.
func (f *Fence) AddWriter(writer Writer) { f.writers.Store(writer, nil) }

// RemoveWriter undoes AddWriter.
func (f *Fence) RemoveWriter(writer Writer) { f.writers.Delete(writer) }

func (f *Fence) commitWrites(w waiter) (err error) {
	f.writers.Range(func(writer, _ any) bool {
		err = writer.(Writer).CommitWrites(w)
		return err == nil
	})
	return err
}

func getProcessGroup(threadID uint32) int {
	groupID, _ := unix.Getpgid(int(threadID))
	return groupID
}

// IsCompatibleWith reports whether one commit can carry both fences.
func (f *Fence) IsCompatibleWith(other *Fence) bool {
	return other == nil || f != nil && f.session == other.session || f == nil && !other.session.isLost.Load()
}

// Commit returns ENOLCK if the session has been lost.
func (f *Fence) Commit(
	transaction clientcore.Transaction, submit func(clientcore.Transaction) (clientcore.CommitResult, error),
) (clientcore.CommitResult, error) {
	if f == nil || f.lockCount.Load() == 0 && !f.isBroken.Load() && f.session.isLost.Load() {
		return submit(transaction)
	}
	if f.session.isLost.Load() {
		return clientcore.CommitResult{}, unix.ENOLCK
	}
	transaction.Conditions = append([]clientcore.Condition{clientcore.IfExists(f.session.key)}, transaction.Conditions...)
	result, err := submit(transaction)
	if f.session.isMissingIn(err) {
		f.session.isLost.Store(true)
		return result, unix.ENOLCK
	}
	if errors.Is(err, clientcore.ErrUnknownOutcome) {
		// The commit may still apply, so the locks must pass on only by the
		// deletion of the session, which fences it.
		f.session.isLost.Store(true)
	}
	return result, err
}

// GetFence returns the fence of the thread's process group, else that of a lock whose descriptor
// the thread may have inherited, else nil. The group stands for the holder, because a script takes
// a lock in one process and writes in another.
func (m *Manager) GetFence(threadID uint32) *Fence {
	if m.fileCount.Load() == 0 {
		return nil
	}
	if fence := m.getGroupFence(getProcessGroup(threadID)); fence != nil {
		return fence
	}
	return m.findInheritedFence(threadID)
}

func (m *Manager) getGroupFence(groupID int) *Fence {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if fences := m.fences[groupID]; len(fences) > 0 {
		return fences[0]
	}
	return nil
}

// getHeldLocks returns the local locks by FileID.
func (m *Manager) getHeldLocks() map[uint64][]lockRange {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	locks := make(map[uint64][]lockRange)
	for fileID, f := range m.files {
		if len(f.locks) > 0 {
			locks[fileID] = slices.Clone(f.locks)
		}
	}
	return locks
}

// findInheritedFence returns the fence of a locked file that is open in the thread, or in an
// ancestor other than the process that took the lock. A lost session takes precedence.
func (m *Manager) findInheritedFence(threadID uint32) (found *Fence) {
	locks := m.getHeldLocks()
	if len(locks) == 0 {
		return nil
	}
	for id := threadID; id != 0; id = uint32(callers.ReadStatus(id).GetNumber("PPid", 10)) {
		for _, fileID := range callers.ListOpenInodes(id) {
			for _, held := range locks[fileID] {
				isInherited := id == threadID || id != held.holder.processID
				if isInherited && (found == nil || held.holder.fence.session.isLost.Load()) {
					found = held.holder.fence
				}
			}
		}
	}
	return found
}

// releaseFence removes one lock from a fence. It requires m.mutex.
func (m *Manager) releaseFence(released *Fence, groupID int) {
	if released.lockCount.Add(-1) == 0 {
		m.fences[groupID] = slices.DeleteFunc(m.fences[groupID], func(other *Fence) bool { return other == released })
		if len(m.fences[groupID]) == 0 {
			delete(m.fences, groupID)
		}
	}
}

// AddLostFence refuses the commits of a process group whose locks were lost in a
// crash, until remove is called.
func (m *Manager) AddLostFence(groupID int) (remove func()) {
	lost := &Fence{session: new(session)}
	lost.session.isLost.Store(true)
	lost.isBroken.Store(true)
	lost.lockCount.Store(1)
	m.fences[groupID] = append(m.fences[groupID], lost)
	m.fileCount.Add(1)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.releaseFence(lost, groupID)
		m.fileCount.Add(-1)
	}
}
