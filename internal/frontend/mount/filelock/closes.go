package filelock

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// The kernel does not report the close of a read-only descriptor that was opened while its file
// had no locks, which would cost every read a message. If a child or a duplicate keeps the file
// open, there is no release either. So the mount watches those descriptors of each process
// that holds an fcntl lock: at this interval, and before each lock call and open of the file.
const descriptorCheckInterval = 15 * time.Millisecond

// closeEvent is one close by owner, an unlock if unlocked is not nil or, if isLast, the end of descriptor.
type closeEvent struct {
	descriptor Descriptor
	owner      uint64
	isLast     bool
	unlocked   *lockRange
	// hasEndedMark is the result of Manager.endMarks for an unlock, whichever call applies that.
	hasEndedMark *atomic.Bool
}

// applyTo returns the locks that remain. It may modify locks.
func (e closeEvent) applyTo(locks []lockRange) []lockRange {
	if e.unlocked != nil {
		return unlockRange(locks, *e.unlocked)
	} else if e.isLast {
		return slices.DeleteFunc(locks, func(held lockRange) bool {
			held.holder.isClosed = held.holder.isClosed || held.holder.descriptor == e.descriptor
			return held.holder.descriptor == e.descriptor
		})
	}
	locks = unlockRange(locks, getWholeFile(e.owner))
	for index, held := range locks {
		// The lock may belong to the open file description, and end with this close.
		if held.holder.descriptor == e.descriptor && !held.isFlock {
			locks[index].isClosing = true
		}
	}
	return locks
}

// closeQueue keeps the closes of a file until their locks have been freed, because a caller
// cannot repeat a close that has failed or was interrupted, and rarely checks an unlock.
type closeQueue struct {
	mutex  sync.Mutex
	events []closeEvent
	// watched has the lock owner of each watched descriptor.
	watched map[callers.Descriptor]uint64
}

func (q *closeQueue) addEvent(event closeEvent) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events = append(q.events, event)
}

// pollEvents adds the closes of watched descriptors, and returns all events.
func (q *closeQueue) pollEvents() []closeEvent {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for descriptor, owner := range q.watched {
		if descriptor.IsClosed() {
			q.events = append(q.events, closeEvent{owner: owner})
			delete(q.watched, descriptor)
		}
	}
	return q.events
}

func (q *closeQueue) removeEvents(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events = q.events[count:]
}

func (q *closeQueue) addWatches(owner uint64, descriptors []callers.Descriptor) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.watched == nil {
		q.watched = make(map[callers.Descriptor]uint64)
	}
	for _, descriptor := range descriptors {
		q.watched[descriptor] = owner
	}
}

// removeUnusedWatches keeps the watches of the owners of locks.
func (q *closeQueue) removeUnusedWatches(locks []lockRange) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.DeleteFunc(q.watched, func(_ callers.Descriptor, owner uint64) bool { return findFcntlLock(locks, owner) < 0 })
}

func (q *closeQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.events) == 0 && len(q.watched) == 0
}

func findFcntlLock(locks []lockRange, owner uint64) int {
	return slices.IndexFunc(locks, func(held lockRange) bool { return held.owner == owner && !held.isFlock })
}

// applyCloses requires f.mutex.
func (m *Manager) applyCloses(w waiter, f *lockedFile) error {
	events := f.closes.pollEvents()
	if len(events) == 0 {
		return nil
	}
	locks := slices.Clone(f.locks)
	for _, event := range events {
		locks = event.applyTo(locks)
	}
	err := m.reduceLocks(w, f, locks)
	if err == nil {
		m.endMarks(f, events)
		f.closes.removeEvents(len(events))
	}
	return err
}

// findDescriptorsToWatch sets requested.isClosing if its owner has any. It immediately precedes
// the grant, because a close during the wait must not free the lock.
func (f *lockedFile) findDescriptorsToWatch(r *request, requested *lockRange) ([]callers.Descriptor, error) {
	if requested.isFlock {
		return nil, nil
	}
	index := findFcntlLock(f.locks, requested.owner)
	if index >= 0 && !requested.isClosing {
		// The kernel reports the close of a descriptor that was opened since the owner's first lock.
		requested.isClosing = f.locks[index].isClosing
		return nil, nil
	}
	descriptors, err := requested.holder.descriptor.FindReadOnlyDescriptors(r, requested.holder.ProcessID)
	if err != nil {
		return nil, unix.ENOLCK
	}
	requested.isClosing = requested.isClosing || len(descriptors) > 0
	return descriptors, nil
}

// watchCloses applies the closes of f in the background until none is queued or watched for.
func (m *Manager) watchCloses(f *lockedFile) {
	for !f.closes.isEmpty() && m.findFile(f.id) == f && f.isWatched.CompareAndSwap(false, true) {
		m.volume.RunInBackground("free closed locks", func(w waiter) error { return m.finishCloses(w, f) })
		if !f.closes.isEmpty() && clock.Sleep(m.volume.Context, descriptorCheckInterval) != nil {
			return
		}
		f.isWatched.Store(false)
	}
}

func (m *Manager) finishCloses(w waiter, f *lockedFile) error {
	return m.withLockedFile(w, f.id, func(f *lockedFile) error {
		m.publishReleases(w, f)
		return nil
	})
}

// PrepareOpen reports whether the kernel must report the close of a new descriptor of the file.
// That may reuse the number of a watched one, whose close would then go unnoticed.
func (m *Manager) PrepareOpen(fileID uint64) bool {
	f := m.findFile(fileID)
	if f != nil {
		f.closes.pollEvents()
	}
	return f != nil
}

// ReleaseOwner frees the fcntl locks of a process that closes any descriptor of the file.
func (m *Manager) ReleaseOwner(r *request, fileID uint64, descriptor Descriptor, owner uint64) {
	f := m.findFile(fileID)
	if f == nil {
		return
	}
	_ = m.release(r, f, closeEvent{descriptor: descriptor, owner: owner})
}

// release applies event, an unlock or close by the caller of r. After an error that happens in the background.
func (m *Manager) release(r *request, f *lockedFile, event closeEvent) error {
	m.mutex.Lock()
	locks := f.locks
	m.mutex.Unlock()
	for _, held := range locks {
		if held.holder.descriptor == event.descriptor {
			held.holder.releaser.Store(m.processes.getProcess(r.Pid))
		}
	}
	event.hasEndedMark = new(atomic.Bool)
	f.closes.addEvent(event)
	err := m.finishCloses(r, f)
	if err != nil {
		go m.watchCloses(f)
	}
	if err == nil && event.hasEndedMark.Load() {
		// Any other errno would deny that the lock has been freed.
		err = fmt.Errorf("the writes under the lock were dropped: %w", clientcore.ErrUnknownOutcome)
	}
	return err
}

// ReleaseDescriptor frees the locks that were taken through descriptor. It does not block.
func (m *Manager) ReleaseDescriptor(fileID uint64, descriptor Descriptor) {
	f := m.findFile(fileID)
	if f != nil {
		f.closes.addEvent(closeEvent{descriptor: descriptor, isLast: true})
		go m.watchCloses(f)
	}
}
