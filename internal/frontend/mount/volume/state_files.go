package volume

import (
	"cmp"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// StateCoder encodes the open files of a frozen volume for a handover, or decodes them into a new one.
type StateCoder struct {
	*codec.Graph
	volume *Volume
	format handoverformat.Version
	// starters begin the background work of the decoded state.
	starters []func()
	// failedHandles has the decoded handles whose changes were dropped, and that have had no fsync since.
	failedHandles []*Handle
}

// NewStateCoder returns a coder that shares the references of g.
func NewStateCoder(g *codec.Graph, v *Volume, format handoverformat.Version) *StateCoder {
	return &StateCoder{Graph: g, volume: v, format: format}
}

// StartDecodedFiles schedules the write-backs of the decoded files.
func (s *StateCoder) StartDecodedFiles() {
	for _, start := range s.starters {
		start()
	}
}

// RestoreDrops follows the start of the decoded locks. The format does not say which losses a write has reported.
func (s *StateCoder) RestoreDrops() {
	for _, h := range s.failedHandles {
		s.volume.Store.Locks.RestoreDrop(h.OpenerThreadID, h.loss.Load().isReported.Load)
	}
}

// CodeVolume encodes the volume, with all files that no descriptor has brought along.
func (s *StateCoder) CodeVolume(c *codec.Coder) {
	v := s.volume
	codec.Map(c, &v.files, func(fileID *uint64, files *[]*File) {
		codec.Fixed64(c, fileID)
		codec.Slice(c, files, s.codeFile)
	})
	codec.Map(c, &v.pendingFiles, func(key *string, files *[]*File) {
		codec.String(c, key)
		codec.Slice(c, files, s.codeFile)
	})
	if c.IsDecoding() {
		for key, files := range v.pendingFiles {
			v.getPendingCount(key).Add(int32(len(files)))
		}
	}

	codec.Map(c, &v.Removed.holds, func(fileID *uint64, pointer **openFileReference) {
		codec.Fixed64(c, fileID)
		codec.Reference(s.Graph, pointer, func(held *openFileReference) {
			fstree.CodeAddress(s.Graph, &held.file)
			codec.Int(c, &held.addedAt)
		})
	})
	codec.Map(c, &v.losses.unseenLosses, func(fileID *uint64, loss **dataLoss) {
		codec.Fixed64(c, fileID)
		s.codeLoss(c, loss)
	})
	for index := range v.Store.RemovalVersions {
		codec.Uint(c, &v.Store.RemovalVersions[index])
	}
	// Earlier releases count their move records here.
	codec.Int(c, new(int64))
}

// CodeLostDescriptor encodes a descriptor that has lost its changes or locks in a crash.
func (s *StateCoder) CodeLostDescriptor(c *codec.Coder, pointer **LostDescriptor) {
	var lockGroup int64
	var fileID uint64
	var openerThreadID uint32
	if d := *pointer; !c.IsDecoding() {
		lockGroup, fileID, openerThreadID = getEncodedLockGroup(&d.locks), d.fileID, d.openerThreadID
	}
	codec.Int(c, &lockGroup)
	codec.Fixed64(c, &fileID)
	codec.Uint(c, &openerThreadID)
	if c.IsDecoding() {
		var locks filelock.Record
		if lockGroup != 0 {
			locks.RangeCount, locks.Locker = 1, s.volume.Store.Locks.NewLocker(fileID, openerThreadID, openerThreadID)
			locks.Locker.GroupID = int(lockGroup - 1)
		}
		*pointer = newLostDescriptor(s.volume, nil, &locks, fileID, openerThreadID)
		// No format says why the locks were lost.
		(*pointer).hasDroppedWrites = true
	}
	codec.Bool(c, &(*pointer).mayHaveApplied)
	if s.format >= handoverformat.V3 {
		(*pointer).locks.CodeRanges(c)
	}
}

// getEncodedLockGroup returns 1 + the process group that holds locks, or zero.
func getEncodedLockGroup(locks *filelock.Record) int64 {
	if locks.RangeCount == 0 {
		return 0
	}
	return int64(locks.Locker.GroupID) + 1
}

// CodeHandle encodes a handle, and its file unless that has been encoded.
func (s *StateCoder) CodeHandle(c *codec.Coder, pointer **Handle) {
	codec.Reference(s.Graph, pointer, func(h *Handle) {
		codec.Each(c, codec.Uint, &h.flags, &h.OpenerThreadID)
		codec.Atomic(c, codec.Bool, &h.isClosed)
		h.pageState.Code(c)
		codec.Atomic(c, codec.Bool, &h.hasBufferedChanges,
			&h.hasUnacknowledgedCommit)
		codec.Atomic(c, codec.Uint[uint64], &h.LockedFileID, &h.lastLockOwner)
		// The lock manager derives these again.
		locks := cmp.Or(h.locks, new(filelock.Record))
		codec.Int(c, new(locks.RangeCount))
		codec.Int(c, new(getEncodedLockGroup(locks)))
		codec.Atomic(c, s.codeLoss, &h.loss, &h.foreignLoss)
		// A drop sets both losses, and the fsync that reports it clears foreignLoss.
		if c.IsDecoding() && h.loss.Load() != nil && h.foreignLoss.Load() != nil && fstree.CanChangeFile(h.flags) {
			s.failedHandles = append(s.failedHandles, h)
		}
		codec.Atomic(c, s.codeFile, &h.File)
		codec.Reference(s.Graph, &h.partial, s.codePartialAppend)
		h.Pass.Code(s.Graph, s.format)
	})
}

func (s *StateCoder) codePartialAppend(p *partialAppend) {
	c := s.Coder
	codec.Bytes(c, &p.data)
	codec.Uint(c, &p.threadID)
	codec.Uint(c, &p.lockOwner)
	codec.Int(c, &p.callLength)
	if c.IsDecoding() {
		s.volume.Store.DirtyMemory.Add(p.callLength)
	}
}

func (s *StateCoder) codeLoss(c *codec.Coder, pointer **dataLoss) {
	codec.Reference(s.Graph, pointer, func(loss *dataLoss) {
		fstree.CodeError(c, &loss.cause)
	})
}

func (s *StateCoder) codeFile(c *codec.Coder, pointer **File) {
	codec.Reference(s.Graph, pointer, func(f *File) {
		wasPending, hasTimer := f.sealed != nil, f.writeBackTimer != nil
		codec.Each(c, codec.Bool, &wasPending, &hasTimer, &f.IsNew)
		f.state.Code(c, wasPending)
		codec.Atomic(c, codec.Bool, &f.isDirty, &f.mayHaveRewrites, &f.isAbandoned)
		codec.Atomic(c, codec.Int[int64], &f.writeBufferSize.keptSize, &f.writeBufferSize.size,
			&f.writeBufferSize.appendedSize)
		codec.Each(c, codec.Uint, &f.opener.Uid, &f.opener.Gid, &f.opener.Pid, &f.openerProcessID)
		fstree.CodeAddress(s.Graph, &f.Address)
		f.lastInfo.Code(c)
		fstree.CodeError(c, &f.failure)
		codec.Slice(c, &f.Handles, s.CodeHandle)
		s.codeFile(c, &f.successor)
		s.volume.Store.CodeWriteBuffer(s.Graph, s.format >= handoverformat.V2, &f.WriteBuffer, func(*codec.Coder) {
			codec.Slice(c, &f.writers, func(_ *codec.Coder, w *writer) {
				s.CodeHandle(c, &w.handle)
				codec.Uint(c, &w.lockOwner)
			})
			if s.format >= handoverformat.V3 {
				codec.Bool(c, &f.WriteBuffer.HasRequiredSize)
				codec.Int(c, &f.WriteBuffer.RequiredSize)
			}
		})
		if !c.IsDecoding() {
			return
		}
		finishDecodedFile(f, s.volume, wasPending)
		if hasTimer {
			s.starters = append(s.starters, func() {
				f.mutex.TryLock()
				defer f.mutex.Unlock()
				f.scheduleWriteBack()
			})
		}
	})
}

func finishDecodedFile(f *File, v *Volume, wasPending bool) {
	f.volume, f.mutex = v, fstree.NewWaitMutex()
	if wasPending {
		f.sealed = make(chan struct{})
	}
	if wasPending && f.state.GetState().Phase != openfile.Private {
		close(f.sealed)
	}
	if f.failure != nil {
		f.handleEvent(openfile.DropChanges)
	} else if f.successor != nil {
		f.handleEvent(openfile.Merge)
	}
	if f.WriteBuffer != nil {
		f.WriteBuffer.Fence.SetWriter(f)
		for _, earlier := range f.writers {
			// The format has no writes from before a lock. The opener stands for their thread.
			f.WriteBuffer.Fence = f.WriteBuffer.Fence.Add(v.Store.Locks.GetUnlockedFence(earlier.handle.OpenerThreadID), f)
		}
	}
}
