package filelock

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
)

// Fence makes a commit depend on the session under which its process group holds
// locks. A nil fence commits unconditionally.
type Fence struct {
	session *session
	// lockCount is the number of the group's locks. Manager.mutex guards changes.
	lockCount atomic.Int32
	// isBroken says that the session was lost while lockCount was positive.
	isBroken atomic.Bool
	// grantedAt is the clock time of the latest grant of a lock.
	grantedAt atomic.Int64
	// writers has a key for each Writer with uncommitted writes of the group.
	writers sync.Map
}

// HasGrantAfter reports whether the group has taken a lock after the clock time since. f may be nil.
func (f *Fence) HasGrantAfter(since time.Duration) bool {
	return f != nil && f.grantedAt.Load() > int64(since)
}

// AddWriter makes the release of any of the group's locks commit the writes of writer.
func (f *Fence) AddWriter(writer Writer) { f.writers.Store(writer, nil) }

// RemoveWriter undoes AddWriter.
func (f *Fence) RemoveWriter(writer Writer) { f.writers.Delete(writer) }

// commitWrites omits the writers that are added during the call.
func (f *Fence) commitWrites(w waiter, release Release) error {
	var writers []Writer
	for writer := range f.writers.Range {
		writers = append(writers, writer.(Writer))
	}
	for _, writer := range writers {
		if err := writer.CommitWrites(w, release); err != nil {
			return err
		}
	}
	return nil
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
func (m *Manager) GetFence(r *request) (*Fence, error) {
	if m.fileCount.Load() == 0 {
		return nil, nil
	}
	if fence := m.getGroupFence(getProcessGroup(r.Pid)); fence != nil {
		return fence, nil
	}
	fences, err := m.AppendHolderFences(r, nil)
	if len(fences) == 0 {
		return nil, err
	}
	// A lost session takes precedence.
	return fences[max(0, slices.IndexFunc(fences, func(f *Fence) bool { return f.session.isLost.Load() }))], nil
}

func (m *Manager) getGroupFence(groupID int) *Fence {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if fences := m.fences[groupID]; len(fences) > 0 {
		return fences[0]
	}
	return nil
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

// AddLostFence refuses the commits of the holders of a lock on fileID that was lost in a
// crash, until remove is called.
func (m *Manager) AddLostFence(groupID int, fileID uint64, openerThreadID uint32) (remove func()) {
	lost := &Fence{session: new(session)}
	lost.session.isLost.Store(true)
	lost.isBroken.Store(true)
	lost.lockCount.Store(1)
	m.fences[groupID] = append(m.fences[groupID], lost)
	m.lostFences[lost] = lockOrigin{fence: lost, fileID: fileID, openerThreadID: openerThreadID, isInheritable: true}
	m.fileCount.Add(1)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.releaseFence(lost, groupID)
		delete(m.lostFences, lost)
		m.fileCount.Add(-1)
	}
}
