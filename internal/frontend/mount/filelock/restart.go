package filelock

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/restartrecords"
)

// The locks of a mount end with it, but their holders reach the next mount by the same path. So each holder has a record
// from before its grant, and the next mount treats the lock as lost while a process that may have it
// has its file open on the former device.

const (
	lockerFormatVersion = 1
	lockerSlotSize      = 64
	// formerLockCheckInterval is the period at which the fence of a former mount's lock ends without a call.
	formerLockCheckInterval = time.Second
)

var errReplaced = errors.New("another mount has taken the path of this one")

// Code implements codec.Message.
func (l *Locker) Code(c *codec.Coder) {
	codec.FormatVersion(c, "lock holder", lockerFormatVersion)
	codec.Each(c, codec.Fixed64, &l.FileID, &l.OpenedInode, &l.CgroupHash)
	codec.Each(c, codec.Uint, &l.ProcessID, &l.OpenerProcessID)
	codec.Int(c, &l.GroupID)
	codec.Bool(c, &l.IsProcessLock)
}

// lockerRecords has one slot for each Locker that holds a lock or is being granted one. Manager.mutex guards it.
type lockerRecords struct {
	slots   restartrecords.Slots
	entries map[Locker]*lockerEntry
}

type lockerEntry struct {
	slotIndex, referenceCount int
	isWritten                 bool
}

func newLockerRecords() lockerRecords {
	return lockerRecords{slots: restartrecords.Slots{Size: lockerSlotSize}, entries: make(map[Locker]*lockerEntry)}
}

// addReference must be followed by removeReference, also after an error.
func (r *lockerRecords) addReference(locker Locker) (err error) {
	entry := r.entries[locker]
	if entry == nil {
		entry = &lockerEntry{slotIndex: r.slots.Allocate()}
		r.entries[locker] = entry
	}
	entry.referenceCount++
	if !entry.isWritten {
		err = r.slots.Write(entry.slotIndex, codec.Append(nil, &locker))
		entry.isWritten = err == nil
	}
	return err
}

func (r *lockerRecords) removeReference(locker Locker) {
	entry := r.entries[locker]
	entry.referenceCount--
	if entry.referenceCount == 0 {
		r.slots.Release(entry.slotIndex)
		delete(r.entries, locker)
	}
}

// recordLocker keeps a record of locker until release is called. That is also due after an error.
func (m *Manager) recordLocker(locker Locker) (release func(), _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.holders.records.removeReference(locker)
	}, m.holders.records.addReference(locker)
}

// HasRestartRecords reports whether the file of ContinueMounts names a holder.
func (m *Manager) HasRestartRecords() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.holders.records.slots.IsEmpty()
}

// HasFormerLocks reports whether a lock of an earlier mount of the path still fences this one.
func (m *Manager) HasFormerLocks() bool { return m.former.hasLocks.Load() }

// formerLock is a lock that an earlier mount of the path had at its end.
type formerLock struct {
	Locker
	// descriptor is the latest that was found of the file.
	descriptor callers.OpenFile
	// restoredAt is a time as that of callers.ReadStartTime. A later process has only reused the holder's ID.
	restoredAt time.Duration
	// removeFence is nil once it has been called.
	removeFence func()
}

// findDescriptor returns the zero value if found lacks the file.
func (l *formerLock) findDescriptor(found callers.OpenFiles) callers.OpenFile {
	return cmp.Or(found[l.FileID], found[l.OpenedInode])
}

// hasUninspectableHolder reports whether a process that has taken or opened the lock may have it, whatever /proc shows.
func (l *formerLock) hasUninspectableHolder() bool {
	return callers.IsUninspectable(l.ProcessID, l.restoredAt) || !l.IsProcessLock && callers.IsUninspectable(l.OpenerProcessID, l.restoredAt)
}

// setDescriptor ends the fence if found lacks the file.
func (l *formerLock) setDescriptor(found callers.OpenFiles) {
	if l.descriptor = l.findDescriptor(found); l.descriptor == (callers.OpenFile{}) {
		l.removeFence()
		l.removeFence = nil
	}
}

type formerMount struct {
	restartrecords.FormerMount
	locks []*formerLock
}

// formerMounts has the earlier mounts of the path whose locks still fence this one.
type formerMounts struct {
	hasLocks atomic.Bool
	mutex    sync.Mutex
	mounts   []*formerMount
}

// ContinueMounts precedes every other call. It fences the holders of the locks of mounts, and records the later holders in file.
func (m *Manager) ContinueMounts(mounts []restartrecords.FormerMount, file io.WriterAt) {
	m.holders.records.slots.Files = []io.WriterAt{file}
	startedAt := callers.ReadStartTime(uint32(os.Getpid()))
	for _, recorded := range mounts {
		former := &formerMount{FormerMount: recorded}
		for record := range restartrecords.IterateRecords(recorded.Content, lockerSlotSize) {
			if lock := (&formerLock{restoredAt: startedAt}); codec.Decode(record, &lock.Locker) == nil {
				lock.removeFence = m.addLostHolder(&lockHolder{Locker: lock.Locker, isOfFormerMount: true})
				former.locks = append(former.locks, lock)
			}
		}
		m.former.mounts = append(m.former.mounts, former)
	}
	m.former.hasLocks.Store(len(mounts) > 0)
	go func() {
		for m.former.removeClosedLocks() && clock.Sleep(m.volume.Context, formerLockCheckInterval) == nil {
			continue
		}
	}()
}

// removeClosedLocks ends the fence of each lock whose file no process has open, and reports whether any lock remains.
func (f *formerMounts) removeClosedLocks() (hasLocks bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.mounts = slices.DeleteFunc(f.mounts, func(former *formerMount) bool {
		former.removeClosedLocks()
		if len(former.locks) == 0 {
			former.Remove()
		}
		return len(former.locks) == 0
	})
	f.hasLocks.Store(len(f.mounts) > 0)
	return len(f.mounts) > 0
}

func (f *formerMount) removeClosedLocks() {
	var processIDs []uint32
	var inheritable []*formerLock
	processFiles := make(map[uint32]callers.OpenFiles)
	for _, lock := range f.locks {
		switch {
		case lock.descriptor.IsOpen() || lock.hasUninspectableHolder():
		case lock.IsProcessLock:
			if processFiles[lock.ProcessID] == nil {
				processFiles[lock.ProcessID] = callers.ListOpenFiles(lock.ProcessID, f.DeviceNumber)
			}
			lock.setDescriptor(processFiles[lock.ProcessID])
		default:
			inheritable, processIDs = append(inheritable, lock), append(processIDs, lock.ProcessID, lock.OpenerProcessID)
		}
	}
	if len(inheritable) > 0 {
		found, err := callers.FindOpenFiles(f.DeviceNumber, processIDs, func(found callers.OpenFiles) bool {
			return !slices.ContainsFunc(inheritable, func(lock *formerLock) bool { return lock.findDescriptor(found) == callers.OpenFile{} })
		})
		for _, lock := range inheritable {
			if err == nil {
				lock.setDescriptor(found)
			}
		}
	}
	f.locks = slices.DeleteFunc(f.locks, func(lock *formerLock) bool { return lock.removeFence == nil })
}

// waitForCloses returns once the closes before the call have ended their fences, or ctx has ended. A
// read of /proc can wait for a process whose exec waits for the caller's request.
func (f *formerMounts) waitForCloses(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.removeClosedLocks()
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}
