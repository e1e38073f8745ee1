package filelock

import (
	"slices"
	"sync/atomic"
	"time"
	"weak"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
)

// lockHolder is one grant of a lock on this mount. Manager.mutex guards the fields that change.
type lockHolder struct {
	Locker
	// descriptor is nil for a lock of AddLostLock.
	descriptor Descriptor
	// heldSince is the clock time since which the owner has had a lock on the file.
	grantedAt, heldSince time.Duration
	// lock is one of the rangeCount ranges that remain of the grant.
	lock       lockRange
	rangeCount int
	// session has ended if the lock is lost. formerSession is the one that the lock was taken back from.
	session, formerSession *session
	// releaser has made the latest unlock or close of descriptor. The kernel does not say who makes the last close.
	releaser atomic.Pointer[process]
	// isClosed says that the last close has happened. lockedFile.mutex guards it.
	isClosed bool
	// isOfFormerMount says that the descriptor is on another device, whose file of records names the lock.
	isOfFormerMount bool
	// encodedGroup belongs to the handover.
	encodedGroup *encodedGroup
}

// holderSet has the holders of all locks of a mount. Manager.mutex guards it, but for the flags.
type holderSet struct {
	volume *Volume
	// A lost holder fences the mount until its lock is freed. The flags say that the maps are not empty.
	live, lost                 map[*lockHolder]bool
	hasLiveLocks, hasLostLocks atomic.Bool
	records                    lockerRecords
	// encodedGraph is the handover for which each lockHolder.encodedGroup has been set.
	encodedGraph weak.Pointer[codec.Graph]
}

// setLocks replaces the local locks of f.
func (m *Manager) setLocks(f *lockedFile, locks []lockRange) {
	f.closes.removeUnusedWatches(locks)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holders.addHolders(locks, f.session)
	for _, held := range f.locks {
		m.holders.removeHolderRange(held.holder)
	}
	recordLocks(f.locks, locks)
	close(f.changed)
	f.locks, f.changed, f.changedAt, f.isPublished = locks, make(chan struct{}), clock.Now(), false
}

// addHolders counts locks, and gives the new ones the session s.
func (h *holderSet) addHolders(locks []lockRange, s *session) {
	for _, held := range locks {
		holder := held.holder
		holder.lock = held
		holder.rangeCount++
		if holder.rangeCount > 1 {
			continue
		}
		if holder.session == nil {
			holder.session, holder.grantedAt = s, clock.Now()
		}
		if !holder.isOfFormerMount {
			// A grant has checked the write. The locks of a predecessor cannot be refused.
			_ = h.records.addReference(holder.Locker)
		}
		h.live[holder] = true
		h.followHolderSession(holder)
	}
	h.publishHolderCounts()
}

func (h *holderSet) removeHolderRange(holder *lockHolder) {
	holder.rangeCount--
	if holder.rangeCount == 0 {
		delete(h.live, holder)
		delete(h.lost, holder)
		if !holder.isOfFormerMount {
			h.records.removeReference(holder.Locker)
		}
		h.publishHolderCounts()
	}
}

func (h *holderSet) publishHolderCounts() {
	// Readers test the flags in the opposite order.
	h.hasLostLocks.Store(len(h.lost) > 0)
	h.hasLiveLocks.Store(len(h.live) > 0)
}

func (h *holderSet) markLost(holder *lockHolder) {
	delete(h.live, holder)
	h.lost[holder] = true
	h.publishHolderCounts()
	h.volume.ReportLostLock(holder.Locker)
}

// AddLostLock fences the mount for a lock that a crash has lost, until remove is called.
func (m *Manager) AddLostLock(locker Locker) (remove func()) {
	return m.addLostHolder(&lockHolder{Locker: locker})
}

func (m *Manager) addLostHolder(holder *lockHolder) (remove func()) {
	// Of all locks, this one conflicts with the fewest.
	lost := getWholeFile(0)
	lost.isFlock, lost.holder = true, holder
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holders.addHolders([]lockRange{lost}, newEndedSession())
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.holders.removeHolderRange(lost.holder)
	}
}

// ListLostLocks returns the locks that fence the mount.
func (m *Manager) ListLostLocks() []Locker {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return listLockers(m.holders.lost)
}

func listLockers(holders map[*lockHolder]bool) (lockers []Locker) {
	for holder := range holders {
		lockers = append(lockers, holder.Locker)
	}
	return lockers
}

// isFenced reports whether the caller of r may rely on a lost lock.
func (m *Manager) isFenced(r *request) bool {
	if !m.holders.hasLostLocks.Load() {
		return false
	}
	// The mount gets no request for the close of a former mount's descriptor.
	ctx, hasFormerLocks := r.GetContext(), m.former.hasLocks.Load()
	isFenced := m.mayRelyOnLostLock(r)
	if isFenced && hasFormerLocks {
		m.former.waitForCloses(ctx)
		return m.mayRelyOnLostLock(r)
	}
	return isFenced
}

func (m *Manager) mayRelyOnLostLock(r *request) bool {
	caller := m.processes.getProcess(r.Pid)
	var lockers []Locker
	m.mutex.Lock()
	for lost := range m.holders.lost {
		if !m.holders.isSucceededBy(lost, m.files[lost.FileID], caller.groupID) {
			lockers = append(lockers, lost.Locker)
		}
	}
	m.mutex.Unlock()
	return !caller.isUnrelatedTo(lockers)
}

// isSucceededBy reports whether another process group holds a lock that conflicts with lost. A group that relied on
// lost would not have asked for that. f is the file of lost, or nil.
func (h *holderSet) isSucceededBy(lost *lockHolder, f *lockedFile, groupID int) bool {
	return f != nil && groupID != lost.GroupID && slices.ContainsFunc(f.locks, func(held lockRange) bool {
		return held.holder.GroupID == groupID && h.live[held.holder] &&
			held.overlaps(&lost.lock) && (held.isExclusive || lost.lock.isExclusive)
	})
}

// MayHaveLostLocks is false if every lock of the mount is under a valid lease. It does not block.
func (m *Manager) MayHaveLostLocks() bool {
	return m.holders.hasLiveLocks.Load() && !m.session.Load().isValid() || m.holders.hasLostLocks.Load()
}

// CheckCaller returns ENOLCK if the caller may rely on a lock that has been lost. It must follow a read, which may
// otherwise show the writes of the next holder.
func (m *Manager) CheckCaller(r *request) error {
	if m.holders.hasLiveLocks.Load() && !m.session.Load().isValid() {
		r.GetContext()
		m.mutex.Lock()
		lockers := listLockers(m.holders.live)
		m.mutex.Unlock()
		if !m.processes.getProcess(r.Pid).isUnrelatedTo(lockers) {
			if _, err := m.getSession(r); err != nil {
				return err
			}
		}
	}
	if m.isFenced(r) {
		return unix.ENOLCK
	}
	return nil
}

// HasGrantAfter reports whether the process group of the caller, or an ancestor, holds a lock that
// was granted after the clock time since.
func (m *Manager) HasGrantAfter(r *request, since time.Duration) bool {
	if !m.holders.hasLiveLocks.Load() {
		return false
	}
	caller := m.processes.getProcess(r.Pid)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for holder := range m.holders.live {
		if holder.grantedAt > since && (holder.GroupID == caller.groupID || caller.descendsFrom(&holder.Locker)) {
			return true
		}
	}
	return false
}
