package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/mount/fusedevice"
)

// The kernel reports the last close of a descriptor only after it has returned.
// A non-blocking call waits this long for a lock that such a close may have freed.
const localReleaseDelay, remoteReleaseDelay = 20 * time.Millisecond, 150 * time.Millisecond

// getReleaseDelay is zero for a lock that its holder's close frees synchronously.
func getReleaseDelay(held *lockRange) time.Duration {
	switch {
	case held.holder != nil && (held.isFlock || !canChangeFile(held.holder.handle.flags)):
		return localReleaseDelay
	case held.isFlock:
		return remoteReleaseDelay
	}
	return 0
}

// prepareLockCall returns the descriptor's handle and the ID of its file, which
// it commits first: a new file needs a cluster-wide identity, and writes must
// not outlast the lock that they were made under.
func (fs *fileSystem) prepareLockCall(r *request, input *fuse.LkIn) (*handle, uint64, error) {
	open, err := fs.nodes.getFile(input.Fh)
	if err != nil {
		return nil, 0, err
	}
	h, isHandle := open.descriptor.(*handle)
	if !isHandle {
		return nil, 0, unix.ENOLCK
	}
	h.interruptPass()
	f := h.file.Load()
	if f.isDirty.Load() && (input.Lk.Typ != unix.F_WRLCK || f.sealed != nil) {
		if f, err = f.lock(r); err != nil {
			return nil, 0, err
		}
		if !f.isUnlinked() {
			err = f.commit(r)
		}
		f.mutex.unlock()
	}
	if f = h.file.Load(); err == nil && f.sealed != nil && !f.isDirty.Load() && h.lockedFileID.Load() == 0 {
		// The commit of a replacement may have kept another FileID.
		_, _, err = f.resolveInfo(r)
	}
	if _, id := f.getLocation(); err == nil {
		h.lockedFileID.CompareAndSwap(0, id)
	}
	return h, h.lockedFileID.Load(), err
}

func getLockRange(input *fuse.LkIn) lockRange {
	return lockRange{
		owner: input.Owner, start: input.Lk.Start, end: input.Lk.End,
		isFlock: input.LkFlags&fuse.FUSE_LK_FLOCK != 0, isExclusive: input.Lk.Typ == unix.F_WRLCK,
	}
}

// withLockedFile calls use with the lock state of a file.
func (m *lockManager) withLockedFile(w waiter, fileID uint64, use func(*lockedFile) error) error {
	f, err := m.acquireFile(w, fileID)
	if err != nil {
		return err
	}
	defer m.releaseFile(f)
	return use(f)
}

func (m *lockManager) unlock(w waiter, fileID uint64, filter func([]lockRange) []lockRange) error {
	if !m.hasLocks(fileID) {
		return nil
	}
	return m.withLockedFile(w, fileID, func(f *lockedFile) error {
		m.removeLocks(w, f, filter)
		return nil
	})
}

func (fs *fileSystem) setLock(r *request) error {
	input, m := fusedevice.GetInput[fuse.LkIn](r), fs.volume.locks
	h, fileID, err := fs.prepareLockCall(r, input)
	requested := getLockRange(input)
	unlock := func(locks []lockRange) []lockRange { return unlockRange(locks, requested) }
	if input.Lk.Typ == unix.F_UNLCK && h != nil {
		// The lock is freed even if the writes under it have failed.
		if unlockErr := m.unlock(r, fileID, unlock); err == nil {
			err = unlockErr
		}
		return err
	} else if err != nil {
		return err
	}
	requested.holder = &lockHolder{handle: h, processID: input.Lk.Pid, groupID: getProcessGroup(r.Pid)}
	isBlocking := r.Opcode == fusedevice.OpSetLockWait
	call := newQueuedCall(fs.volume, fileID)
	defer call.finish()
	for start := clock.Now(); ; {
		var blocking *obstacle
		err := m.withLockedFile(r, fileID, func(f *lockedFile) (err error) {
			if blocking, err = m.tryLock(r, f, call, &requested); blocking != nil && isBlocking && requested.isFlock {
				// As on a local disk, two conversions of shared locks do not deadlock.
				m.removeLocks(r, f, unlock)
			}
			return err
		})
		if blocking == nil || err != nil {
			return err
		}
		elapsed := clock.Now() - start
		if !isBlocking && (blocking.lock != nil && elapsed >= getReleaseDelay(blocking.lock) || elapsed > fs.volume.timeout) {
			return unix.EAGAIN
		}
		if blocking.changed == nil && (isBlocking || blocking.lock == nil) {
			call.enqueue(r, requested)
		}
		if err := waitForObstacle(r, blocking, isBlocking); err != nil {
			return err
		}
	}
}

func waitForObstacle(r *request, blocking *obstacle, isBlocking bool) error {
	delay := getPollDelay()
	if blocking.changed != nil && isBlocking {
		delay = sessionRenewalInterval
	}
	if isBlocking {
		return r.Sleep(delay, blocking.changed)
	}
	return clock.SleepUnlessWoken(r.GetContext(), delay, blocking.changed)
}

func (fs *fileSystem) getLock(r *request) error {
	input, m := fusedevice.GetInput[fuse.LkIn](r), fs.volume.locks
	_, fileID, err := fs.prepareLockCall(r, input)
	requested := getLockRange(input)
	call := newQueuedCall(fs.volume, fileID)
	defer call.finish()
	for err == nil {
		var blocking *obstacle
		err = m.withLockedFile(r, fileID, func(f *lockedFile) (err error) {
			if f.session != nil {
				// A delegation counts only under a valid lease.
				if _, err := m.getSession(r); err != nil {
					return err
				}
				requested.sessionID = f.session.id
			}
			blocking, _, _, err = m.findObstacle(r, f, call, &requested)
			return err
		})
		if err == nil && blocking != nil && blocking.lock == nil {
			// An entry keeps the other mount from renewing its delegation.
			call.enqueue(r, requested)
			err = waitForObstacle(r, blocking, false)
		} else if err == nil {
			fusedevice.AddOutput[fuse.LkOut](r).Lk = describeObstacle(blocking)
			return nil
		}
	}
	return err
}

// describeObstacle gives a lock of another mount the process ID zero.
func describeObstacle(blocking *obstacle) fuse.FileLock {
	if blocking == nil {
		return fuse.FileLock{Typ: unix.F_UNLCK}
	}
	result := fuse.FileLock{Start: blocking.lock.start, End: blocking.lock.end, Typ: unix.F_RDLCK}
	if blocking.lock.isExclusive {
		result.Typ = unix.F_WRLCK
	}
	if blocking.lock.holder != nil {
		result.Pid = blocking.lock.holder.processID
	}
	return result
}

// releaseOwner frees the fcntl locks of a process that closes any descriptor of the file.
func (m *lockManager) releaseOwner(r *request, h *handle, owner uint64) {
	if m.fileCount.Load() == 0 {
		return
	}
	key, fileID := h.file.Load().getLocation()
	if m.hasLocks(fileID) {
		_ = m.volume.findOpenFile(key, fileID).lockAndCommit(r)
		_ = m.unlock(r, fileID, func(locks []lockRange) []lockRange { return unlockRange(locks, getWholeFile(owner)) })
	}
}

// releaseHandle frees the locks that were taken through h. The maintainer
// publishes the change.
func (m *lockManager) releaseHandle(h *handle) {
	fileID := h.lockedFileID.Load()
	if fileID == 0 {
		return
	}
	filter := func(locks []lockRange) []lockRange {
		return slices.DeleteFunc(locks, func(held lockRange) bool { return held.holder.handle == h })
	}
	m.mutex.Lock()
	f := m.files[fileID]
	if f != nil {
		f.userCount++
	}
	m.mutex.Unlock()
	if f == nil {
		return
	}
	release := func() {
		if locks := filter(slices.Clone(f.locks)); len(locks) != len(f.locks) {
			m.setLocks(f, locks)
		}
		m.releaseFile(f)
	}
	if f.mutex.tryLock() {
		release()
		return
	}
	go func() {
		if f.mutex.lock(backgroundTask{m.volume.ctx}) == nil {
			release()
		}
	}()
}
