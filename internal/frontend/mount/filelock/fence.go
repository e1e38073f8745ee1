package filelock

import (
	"maps"
	"math"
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
	if other == nil {
		return !f.IsLost()
	}
	return f != nil && f.session == other.session || f == nil && !other.session.isLost.Load()
}

// IsLost reports whether every commit under f, which may be nil, is refused.
func (f *Fence) IsLost() bool {
	return f != nil && f.session.isLost.Load() && (f.lockCount.Load() > 0 || f.isBroken.Load())
}

// CommitFenced returns ENOLCK if the session of f has been lost.
func (m *Manager) CommitFenced(
	w waiter, f *Fence, transaction clientcore.Transaction, submit func(clientcore.Transaction) (clientcore.CommitResult, error),
) (clientcore.CommitResult, error) {
	if f == nil || f.session.isLost.Load() && !f.IsLost() {
		return submit(transaction)
	}
	if f.session.isLost.Load() {
		return clientcore.CommitResult{}, unix.ENOLCK
	}
	if err := f.session.cancelUndecidedCommits(w, m.volume.Client); err != nil {
		return clientcore.CommitResult{}, err
	}
	transaction.Conditions = append([]clientcore.Condition{clientcore.IfExists(f.session.key)}, transaction.Conditions...)
	result, err := submit(transaction)
	f.session.recordOutcome(err)
	if f.session.isMissingIn(err) {
		return result, unix.ENOLCK
	}
	return result, err
}

// GetFence returns the fence of the thread's process group, else that of a lock whose descriptor
// the thread may have inherited, else nil. The group stands for the holder, because a script takes
// a lock in one process and writes in another. A lost session takes precedence over both.
func (m *Manager) GetFence(r *request) (*Fence, error) { return m.findFence(r, false) }

// findFence implements GetFence. isForRead is that of holderSearch.
func (m *Manager) findFence(r *request, isForRead bool) (*Fence, error) {
	if m.fileCount.Load() == 0 {
		return nil, nil
	}
	var fences []*Fence
	fence := m.getGroupFence(getProcessGroup(r.Pid))
	if fence != nil {
		if fence.session.isLost.Load() || !m.hasLostFence() {
			return fence, nil
		}
		fences = append(fences, fence)
	}
	origins := m.getLockOrigins(fences)
	maps.DeleteFunc(origins, func(origin lockOrigin, _ bool) bool { return fence != nil && m.replacesLock(fence, origin) })
	fences, err := m.appendOriginFences(r, fences, origins, isForRead)
	if len(fences) == 0 {
		return nil, err
	}
	return fences[max(0, slices.IndexFunc(fences, func(f *Fence) bool { return f.session.isLost.Load() }))], nil
}

// replacesLock reports whether the group of fence has locked the whole file of origin exclusively, with
// the same kind of lock. It then does not rely on that of an ancestor.
func (m *Manager) replacesLock(fence *Fence, origin lockOrigin) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	f := m.files[origin.fileID]
	return f != nil && slices.ContainsFunc(f.locks, func(held lockRange) bool {
		return held.holder.fence == fence && held.isFlock != origin.isFcntl && held.isExclusive && held.start == 0 && held.end >= math.MaxInt64
	})
}

// CheckFence returns ENOLCK if the thread is the holder of a lost lock.
func (m *Manager) CheckFence(r *request) error {
	if m.fileCount.Load() == 0 || !m.hasLostFence() {
		return nil
	}
	fence, err := m.GetFence(r)
	if fence.IsLost() {
		return unix.ENOLCK
	}
	return err
}

func (m *Manager) hasLostFence() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, fences := range m.fences {
		if slices.ContainsFunc(fences, (*Fence).IsLost) {
			return true
		}
	}
	return false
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
func (m *Manager) AddLostFence(groupID int, fileID uint64, openerThreadID uint32, locker Locker) (remove func()) {
	lost := &Fence{session: new(session)}
	lost.session.isLost.Store(true)
	lost.isBroken.Store(true)
	lost.lockCount.Store(1)
	m.fences[groupID] = append(m.fences[groupID], lost)
	m.lostFences[lost] = lockOrigin{
		fence: lost, fileID: fileID, processID: locker.ProcessID, openerThreadID: openerThreadID,
		isInheritable: !locker.HasOnlyProcessLocks,
	}
	m.fileCount.Add(1)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.releaseFence(lost, groupID)
		delete(m.lostFences, lost)
		m.fileCount.Add(-1)
	}
}
