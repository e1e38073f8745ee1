package filelock

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

func getLockRange(input *fuse.LkIn) lockRange {
	return lockRange{
		owner: input.Owner, start: input.Lk.Start, end: input.Lk.End,
		isFlock: input.LkFlags&fuse.FUSE_LK_FLOCK != 0, isExclusive: input.Lk.Typ == unix.F_WRLCK,
	}
}

// withLockedFile calls use with the lock state of a file. It leaves the publication of closes to their callers.
func (m *Manager) withLockedFile(w waiter, fileID uint64, use func(*lockedFile) error) error {
	f, err := m.acquireFile(w, fileID)
	if err != nil {
		return err
	}
	defer m.releaseFile(f)
	m.followSession(f)
	err = m.applyCloses(w, f)
	if err != nil {
		return err
	}
	return use(f)
}

// Unlock serves a SETLK or SETLKW request of type F_UNLCK.
func (m *Manager) Unlock(r *request, fileID uint64, descriptor Descriptor) error {
	f := m.findFile(fileID)
	if f == nil {
		return nil
	}
	return m.release(r, f, closeEvent{descriptor: descriptor, unlocked: new(getLockRange(fusedevice.GetInput[fuse.LkIn](r)))})
}

// Lock serves any other SETLK or SETLKW request.
func (m *Manager) Lock(r *request, fileID uint64, descriptor Descriptor) (err error) {
	input := fusedevice.GetInput[fuse.LkIn](r)
	requested := getLockRange(input)
	requested.holder = &lockHolder{descriptor: descriptor, Locker: m.NewLocker(fileID, r.Pid, descriptor.GetOpenerThreadID())}
	requested.holder.OpenedInode = descriptor.GetOpenedInode()
	requested.holder.IsProcessLock = !requested.isFlock && m.processes.getProcess(r.Pid).isLockOwner(r, requested.owner)
	isBlocking := r.Opcode == fusedevice.OpSetLockWait
	// The kernel may not report the close of a read-only descriptor before it returns.
	requested.isClosing = !requested.isFlock && descriptor.IsReadOnly()
	identity := lockCallIdentity{fileID, r.Pid, getLockRange(input)}
	call := m.calls.resumeCall(identity)
	call.descriptor = descriptor
	defer func() {
		m.setRequest(fileID, call, nil)
		m.calls.endCall(identity, call, errors.Is(err, unix.EINTR) || errors.Is(err, fusedevice.Deferred))
	}()
	for check := newReleaseCheck(m); ; {
		var blocking *obstacle
		m.setRequest(fileID, call, &requested)
		err := m.withLockedFile(r, fileID, func(f *lockedFile) (err error) {
			blocking, err = m.tryLock(r, f, call, &requested)
			if blocking == nil || !isBlocking {
				// Other mounts must find the lock free once the call has failed, or the lock has been freed.
				m.setRequest(fileID, call, nil)
				return err
			}
			call.hasWaited = true
			m.setRequest(fileID, call, &requested)
			if requested.isFlock {
				// As on a local disk, two conversions of shared locks do not deadlock.
				err = m.reduceLocks(r, f, unlockRange(f.locks, requested))
				m.publishReleases(r, f)
			}
			return err
		})
		if blocking == nil || err != nil {
			return err
		}
		if !isBlocking && blocking.lock != nil {
			if check.isConfirmed(blocking.lock) {
				return unix.EAGAIN
			}
			err = check.waitForReleases(r, blocking)
			if err != nil {
				return err
			}
			continue
		}
		if !isBlocking && clock.Now()-check.startedAt > m.volume.Timeout {
			return unix.EAGAIN
		}
		call.hasWaited = true
		if blocking.changed == nil {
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
		delay = timeouts.LockSessionRenewal
	}
	if isBlocking {
		return r.Sleep(delay, blocking.changed)
	}
	return clock.SleepUnlessWoken(r.GetContext(), delay, blocking.changed)
}

// GetLock serves a GETLK request.
func (m *Manager) GetLock(r *request, fileID uint64, descriptor Descriptor) (err error) {
	requested := getLockRange(fusedevice.GetInput[fuse.LkIn](r))
	call := newQueuedCall(m.volume)
	call.descriptor = descriptor
	defer call.finish()
	for check := newReleaseCheck(m); err == nil; {
		var blocking *obstacle
		hasPurged := false
		err = m.withLockedFile(r, fileID, func(f *lockedFile) (err error) {
			if f.session != nil {
				// A delegation counts only under a valid lease.
				if _, err := m.getSession(r); err != nil {
					return err
				}
				m.followSession(f)
				requested.sessionID = f.session.id
			}
			var tables *tableSet
			blocking, tables, err = m.findObstacle(r, f, call, &requested)
			if tables != nil {
				// The caller may act on the answer that a lock is free.
				hasPurged, err = m.tables.purgeDeadSessions(r, fileID, tables)
			}
			return err
		})
		switch {
		case err != nil || hasPurged:
		case blocking != nil && blocking.lock == nil:
			// An entry keeps the other mount from renewing its delegation.
			call.enqueue(r, requested)
			err = waitForObstacle(r, blocking, false)
		case blocking != nil && !check.isConfirmed(blocking.lock):
			err = check.waitForReleases(r, blocking)
		default:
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
		result.Pid = blocking.lock.holder.ProcessID
	}
	return result
}
