package mount

import (
	"cmp"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// The encoded types of descriptor.
const (
	descriptorHandle uint8 = iota
	descriptorViewFile
	descriptorControlFile
	descriptorLost
)

func (s *stateCoder) codeVolume(c *codec.Coder, v *volume) {
	codec.Map(c, &v.files, func(fileID *uint64, files *[]*file) {
		codec.Fixed64(c, fileID)
		codec.Slice(c, files, s.codeFile)
	})
	codec.Map(c, &v.pendingFiles, func(key *string, files *[]*file) {
		codec.String(c, key)
		codec.Slice(c, files, s.codeFile)
	})
	codec.Map(c, &v.holds, func(fileID *uint64, pointer **openFileReference) {
		codec.Fixed64(c, fileID)
		codec.Reference(s.Graph, pointer, func(held *openFileReference) {
			fstree.CodeAddress(s.Graph, &held.file)
			codec.Int(c, &held.addedAt)
		})
	})
	codec.Map(c, &v.unseenLosses, func(fileID *uint64, loss **dataLoss) {
		codec.Fixed64(c, fileID)
		s.codeLoss(c, loss)
	})
	for index := range v.store.RemovalVersions {
		codec.Uint(c, &v.store.RemovalVersions[index])
	}
	codec.Atomic(c, codec.Int[int64], &v.store.MoveCount)
}

func getDescriptorType(opened fstree.Descriptor) uint8 {
	switch opened.(type) {
	case *viewFile:
		return descriptorViewFile
	case *controlFile:
		return descriptorControlFile
	case *lostDescriptor:
		return descriptorLost
	}
	return descriptorHandle
}

func (s *stateCoder) codeDescriptor(c *codec.Coder, opened *fstree.Descriptor) {
	descriptorType := getDescriptorType(*opened)
	codec.Uint(c, &descriptorType)
	switch descriptorType {
	case descriptorHandle:
		codeDescriptorAs(c, opened, s.codeHandle)
	case descriptorViewFile:
		codeDescriptorAs(c, opened, s.codeViewFile)
	case descriptorControlFile:
		codeDescriptorAs(c, opened, func(_ *codec.Coder, pointer **controlFile) {
			codec.Reference(s.Graph, pointer, func(f *controlFile) { s.codeView(c, &f.view) })
		})
	case descriptorLost:
		codeDescriptorAs(c, opened, s.codeLostDescriptor)
	default:
		c.Fail("unknown type of descriptor")
	}
}

func codeDescriptorAs[T fstree.Descriptor](c *codec.Coder, opened *fstree.Descriptor, codeValue func(*codec.Coder, *T)) {
	value, _ := (*opened).(T)
	codeValue(c, &value)
	if c.IsDecoding() {
		*opened = value
	}
}

func (s *stateCoder) codeLostDescriptor(c *codec.Coder, pointer **lostDescriptor) {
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
			locks.RangeCount, locks.Locker = 1, s.fs.volume.store.Locks.NewLocker(fileID, openerThreadID, openerThreadID)
			locks.Locker.GroupID = int(lockGroup - 1)
		}
		*pointer = s.fs.volume.newLostDescriptor(nil, &locks, fileID, openerThreadID)
	}
	codec.Bool(c, &(*pointer).mayHaveApplied)
}

// getEncodedLockGroup returns 1 + the process group that holds locks, or zero.
func getEncodedLockGroup(locks *filelock.Record) int64 {
	if locks.RangeCount == 0 {
		return 0
	}
	return int64(locks.Locker.GroupID) + 1
}

func (s *stateCoder) codeHandle(c *codec.Coder, pointer **handle) {
	codec.Reference(s.Graph, pointer, func(h *handle) {
		codec.Each(c, codec.Uint, &h.flags, &h.openerThreadID)
		codec.Atomic(c, codec.Bool, &h.isClosed)
		h.pageState.Code(c)
		codec.Atomic(c, codec.Bool, &h.hasBufferedChanges,
			&h.hasUnacknowledgedCommit)
		codec.Atomic(c, codec.Uint[uint64], &h.lockedFileID, &h.lastLockOwner)
		// The lock manager derives these again.
		locks := cmp.Or(h.locks, new(filelock.Record))
		codec.Int(c, new(locks.RangeCount))
		codec.Int(c, new(getEncodedLockGroup(locks)))
		codec.Atomic(c, s.codeLoss, &h.loss, &h.foreignLoss)
		codec.Atomic(c, s.codeFile, &h.file)
		codec.Reference(s.Graph, &h.partial, s.codePartialAppend)
		h.pass.Code(s.Graph, s.isExtended())
	})
}

func (s *stateCoder) codePartialAppend(p *partialAppend) {
	c := s.Coder
	codec.Bytes(c, &p.data)
	codec.Uint(c, &p.threadID)
	codec.Uint(c, &p.lockOwner)
	codec.Int(c, &p.callLength)
	if c.IsDecoding() {
		s.fs.volume.store.DirtyMemory.Add(p.callLength)
	}
}

func (s *stateCoder) codeLoss(c *codec.Coder, pointer **dataLoss) {
	codec.Reference(s.Graph, pointer, func(loss *dataLoss) {
		fstree.CodeError(c, &loss.cause)
	})
}

func (s *stateCoder) codeFile(c *codec.Coder, pointer **file) {
	codec.Reference(s.Graph, pointer, func(f *file) {
		wasPending, hasTimer := f.sealed != nil, f.writeBackTimer != nil
		codec.Each(c, codec.Bool, &wasPending, &hasTimer, &f.isNew)
		f.state.Code(c, wasPending)
		codec.Atomic(c, codec.Bool, &f.isDirty, &f.mayHaveRewrites, &f.isAbandoned)
		codec.Atomic(c, codec.Int[int64], &f.writeBufferSize.keptSize, &f.writeBufferSize.size,
			&f.writeBufferSize.appendedSize)
		codec.Each(c, codec.Uint, &f.opener.Uid, &f.opener.Gid, &f.opener.Pid, &f.openerProcessID)
		fstree.CodeAddress(s.Graph, &f.Address)
		f.lastInfo.Code(c)
		fstree.CodeError(c, &f.failure)
		codec.Slice(c, &f.handles, s.codeHandle)
		s.codeFile(c, &f.successor)
		s.fs.volume.store.CodeWriteBuffer(s.Graph, s.isExtended(), &f.writeBuffer, func(*codec.Coder) {
			codec.Slice(c, &f.writers, func(_ *codec.Coder, w *writer) {
				s.codeHandle(c, &w.handle)
				codec.Uint(c, &w.lockOwner)
			})
		})
		if !c.IsDecoding() {
			return
		}
		finishDecodedFile(f, s.fs.volume, wasPending)
		if hasTimer {
			s.starters = append(s.starters, func() {
				f.mutex.TryLock()
				defer f.mutex.Unlock()
				f.scheduleWriteBack()
			})
		}
	})
}

func finishDecodedFile(f *file, v *volume, wasPending bool) {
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
	if f.writeBuffer != nil {
		f.writeBuffer.Fence.SetWriter(f)
	}
}

// codeWriteBuffer is for the buffer of a view, which has no writers.
func (s *stateCoder) codeWriteBuffer(_ *codec.Coder, pointer **backend.WriteBuffer) {
	s.fs.volume.store.CodeWriteBuffer(s.Graph, s.isExtended(), pointer, func(c *codec.Coder) { codec.Slice(c, new([]uint8), codec.Uint) })
}
