package volume

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/lostranges"
)

// SetLostRanges precedes the first request.
func (v *Volume) SetLostRanges(table *lostranges.Table) { v.losses.ranges = table }

// GetLostRanges returns the ranges whose reads fail after dropped writes.
func (v *Volume) GetLostRanges() *lostranges.Table { return v.losses.ranges }

// isChangedInPlace reports whether every descriptor of the file reads f.WriteBuffer on top of the committed bytes. It requires f.mutex.
func (f *File) isChangedInPlace() bool {
	return f.WriteBuffer != nil && !f.isPending() && !f.WriteBuffer.IsReplacement()
}

// writeAtOffset adds the data of the WRITE request r to f.WriteBuffer. It requires f.mutex.
func (f *File) writeAtOffset(r *request, offset int64, data []byte) (err error) {
	input, known, table := fusedevice.GetInput[fuse.WriteIn](r), f.GetPublishedInfo(), f.volume.losses.ranges
	write := lostranges.Write{FileID: known.FileID, Start: offset, End: offset + int64(len(data)), ThreadID: r.Pid}
	isInPlace := f.isChangedInPlace()
	if isInPlace {
		// A synchronous write reports its own failure. One that only extends a file through a write-only descriptor is a log's append.
		write.IsExempt = input.Flags&unix.O_DSYNC != 0 || !fstree.IsReadable(input.Flags) && offset >= known.Size
		if isUnderLock, descendantID := f.volume.Store.Locks.FindCallersLocks(r); isUnderLock {
			// Others wait for the unlock, and must be able to recover as after a crash of the holder.
			write.OnlyHandleID, write.DescendantID = input.Fh, descendantID
		}
		if f.changedRanges, err = table.AddWrite(f.changedRanges, write); err != nil {
			return err
		}
	}
	if err := f.WriteBuffer.Write(r, offset, data); err != nil {
		return f.failWriteBuffer(err)
	}
	if isInPlace {
		table.Overwrite(write.FileID, write.Start, write.End)
	}
	return nil
}

// NoteTransaction follows the commit of a view or a direct call. getFileID returns the FileID that a key had before.
func (v *Volume) NoteTransaction(mutations []clientcore.Mutation, getFileID func(key string) uint64) {
	table := v.losses.ranges
	for index := 0; index < len(mutations) && !table.IsEmpty(); index++ {
		switch mutation := mutations[index].GetWireMutation(); {
		case mutation.Kind == object.Patch:
			table.Overwrite(getFileID(mutation.Key), mutation.Number, mutation.Number+mutation.Value.GetSize())
		case mutation.Kind == object.Truncate:
			table.Truncate(getFileID(mutation.Key), mutation.Number)
		case mutation.Kind == object.Put && mutation.FileID == 0:
			table.Truncate(getFileID(mutation.Key), 0)
		}
	}
}

// getQueueDropCount returns zero without write-behind.
func (v *Volume) getQueueDropCount() uint64 {
	if !v.Store.HasWriteBehind() {
		return 0
	}
	return v.Store.Client.Queue.GetDropCount()
}

// noteCommittedRanges follows a commit of f.WriteBuffer, before which getQueueDropCount has returned dropCount. It requires f.mutex.
func (f *File) noteCommittedRanges(fileID, dropCount uint64) {
	store, table, change := f.volume.Store, f.volume.losses.ranges, f.changedRanges
	if f.WriteBuffer.KeptSize != backend.NotTruncated {
		table.Truncate(fileID, f.WriteBuffer.KeptSize)
	}
	if change == nil || !store.HasWriteBehind() {
		return
	}
	f.changedRanges = nil
	table.Enqueue(change, dropCount)
	store.BackgroundMutex.RLock()
	go func() {
		defer store.BackgroundMutex.RUnlock()
		if store.Client.Queue.Drain(store.Context) == nil {
			table.Release(change)
		}
	}()
}

// takeOverRanges gives the decoded write buffers their records.
func takeOverRanges(v *Volume) {
	buffered := make(map[uint64]*lostranges.Change)
	for _, f := range v.GetOpenFiles() {
		if f.WriteBuffer != nil && !f.isPending() {
			f.changedRanges = new(lostranges.Change)
			buffered[f.FileID] = f.changedRanges
		}
	}
	v.losses.ranges.TakeOver(buffered)
}

// HasReplacement reports whether reads of f find none of the committed bytes. It does not block.
func (f *File) HasReplacement() bool {
	return f.isDirty.Load() && f.writeBufferSize.keptSize.Load() == 0
}
