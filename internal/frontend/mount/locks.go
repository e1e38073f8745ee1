package mount

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

func (fs *fileServer) newLockManager() *filelock.Manager {
	v := fs.volume
	return filelock.NewManager(&filelock.Volume{
		Context: v.Store.Context, Client: v.Store.Client.Client, Timeout: v.Store.Timeout,
		AccessPrefix: v.Store.AccessPrefix, Commit: v.Store.Commit, RunInBackground: v.Store.RunInBackground,
		WaitForReleases: fs.waitForReleases, ReportLostLock: v.ReportLostLock,
		IsReplaced: func() bool { return fusedevice.IsReplaced(fs.mountPoint, fs.deviceNumber) },
		ReportUnrecordedLock: func(err error) {
			v.Store.Logger.Warn("refused a lock that cannot be recorded for the next mount of the path", "error", err)
		},
	})
}

// waitForReleases implements filelock.Volume.WaitForReleases.
func (fs *fileServer) waitForReleases(w waiter) error {
	var nodeIDs []uint64
	for _, open := range fs.nodes.GetOpenFiles() {
		if h, isHandle := open.Descriptor.(*volume.Handle); isHandle && h.LockedFileID.Load() != 0 {
			nodeIDs = append(nodeIDs, open.Node.ID)
		}
	}
	return fs.cache.WaitForReleases(w, nodeIDs...)
}

// prepareLockCall returns the descriptor's handle and the ID of its file.
func (fs *fileServer) prepareLockCall(r *request, input *fuse.LkIn) (*volume.Handle, uint64, error) {
	open, err := fs.nodes.GetFile(input.Fh)
	if err != nil {
		return nil, 0, err
	}
	h, isHandle := open.Descriptor.(*volume.Handle)
	if !isHandle {
		return nil, 0, unix.ENOLCK
	}
	fileID, err := h.PrepareLockCall(r, input.Lk.Typ)
	return h, fileID, err
}

func (fs *fileServer) setLock(r *request) error {
	input := fusedevice.GetInput[fuse.LkIn](r)
	if r.IsResent() && input.Lk.Typ != unix.F_UNLCK {
		return fs.finishResentLock(r, input)
	}
	if open, err := fs.nodes.GetFile(input.Fh); err == nil && input.Lk.Typ == unix.F_UNLCK {
		if lost, isLost := open.Descriptor.(*volume.LostDescriptor); isLost {
			fs.volume.Store.WaitForCrashedCommits(r)
			return lost.Unlock(input)
		}
	}
	h, fileID, err := fs.prepareLockCall(r, input)
	switch {
	case input.Lk.Typ == unix.F_UNLCK && h != nil:
		// The lock is freed even if the writes under it have failed.
		return cmp.Or(err, fs.volume.Store.Locks.Unlock(r, fileID, h))
	case err != nil:
		return err
	case !h.CanRecordLocks():
		return unix.ENOLCK
	}
	err = fs.volume.Store.Locks.Lock(r, fileID, h)
	if err == nil {
		fs.sizes.SyncAppendOffsets(r, h)
	}
	return err
}

// finishResentLock succeeds if the previous worker granted the lock before it crashed. A caller that got an
// error would never free it. The crash may have lost the lock, as it may any other.
func (fs *fileServer) finishResentLock(r *request, input *fuse.LkIn) error {
	open, err := fs.nodes.GetFile(input.Fh)
	if err != nil {
		return unix.ECONNABORTED
	}
	if holder, canLock := open.Descriptor.(interface{ HasLock(*fuse.LkIn) bool }); !canLock || !holder.HasLock(input) {
		return unix.ECONNABORTED
	}
	if h, isHandle := open.Descriptor.(*volume.Handle); isHandle {
		fs.sizes.SyncAppendOffsets(r, h)
	}
	return nil
}

func (fs *fileServer) getLock(r *request) error {
	h, fileID, err := fs.prepareLockCall(r, fusedevice.GetInput[fuse.LkIn](r))
	if err != nil {
		return err
	}
	return fs.volume.Store.Locks.GetLock(r, fileID, h)
}
