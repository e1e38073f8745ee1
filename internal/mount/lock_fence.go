package mount

import (
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

// fence makes a commit depend on the session under which its process group holds
// locks. A nil fence commits unconditionally.
type fence struct {
	session *session
	// lockCount is the number of the group's locks. lockManager.mutex guards changes.
	lockCount atomic.Int32
	// isBroken says that the session was lost while lockCount was positive.
	isBroken atomic.Bool
}

// isCompatibleWith reports whether one commit can carry both fences.
func (f *fence) isCompatibleWith(other *fence) bool {
	return other == nil || f != nil && f.session == other.session || f == nil && !other.session.isLost.Load()
}

func (f *fence) commit(transaction client.Transaction, submit func(client.Transaction) (client.CommitResult, error)) (client.CommitResult, error) {
	if f == nil || f.lockCount.Load() == 0 && !f.isBroken.Load() && f.session.isLost.Load() {
		return submit(transaction)
	}
	if f.session.isLost.Load() {
		return client.CommitResult{}, unix.ENOLCK
	}
	transaction.Conditions = append([]client.Condition{client.IfExists(f.session.key)}, transaction.Conditions...)
	result, err := submit(transaction)
	if getConflictKey(err) == f.session.key {
		f.session.isLost.Store(true)
		return result, unix.ENOLCK
	}
	if errors.Is(err, client.ErrUnknownOutcome) {
		// The commit may still apply, so the locks must pass on only by the
		// deletion of the session, which fences it.
		f.session.isLost.Store(true)
	}
	return result, err
}

// getFence returns the fence of the thread's process group, or nil. The group
// stands for the holder, because a script takes a lock in one process and writes
// in another.
func (m *lockManager) getFence(threadID uint32) *fence {
	if m.fileCount.Load() == 0 {
		return nil
	}
	groupID := getProcessGroup(threadID)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if fences := m.fences[groupID]; len(fences) > 0 {
		return fences[0]
	}
	return nil
}

// releaseFence removes one lock from a fence. It requires m.mutex.
func (m *lockManager) releaseFence(released *fence, groupID int) {
	if released.lockCount.Add(-1) == 0 {
		m.fences[groupID] = slices.DeleteFunc(m.fences[groupID], func(other *fence) bool { return other == released })
		if len(m.fences[groupID]) == 0 {
			delete(m.fences, groupID)
		}
	}
}

// addLostFence refuses the commits of a process group whose locks were lost in a
// crash, until remove is called.
func (m *lockManager) addLostFence(groupID int) (remove func()) {
	lost := &fence{session: new(session)}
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
