package volume

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// writeBufferEndTimes holds the clock time at which a write buffer last ended, by its FileID and by a hash of its key.
type writeBufferEndTimes [4096]atomic.Int64

func (t *writeBufferEndTimes) getTime(hash uint64) *atomic.Int64 { return &t[hash>>1%uint64(len(t))] }

// noteWriteBufferEnd must precede the change after which HasWriteBuffer would not find f. It requires v.mutex.
func (v *Volume) noteWriteBufferEnd(f *File) {
	now := int64(clock.Now())
	v.writeBufferEndTimes.getTime(f.FileID).Store(now)
	v.writeBufferEndTimes.getTime(xxh3.HashString(f.Key)).Store(now)
}

// FindDirtyFiles returns the open files that have uncommitted changes of key or fileID.
func (v *Volume) FindDirtyFiles(key string, fileID uint64) []*File {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	files := slices.Clone(v.pendingFiles[key])
	for _, f := range v.files[fileID] {
		// A pending file keeps its old key after a rename by another mount.
		if f.isDirty.Load() && (!f.isPending() || f.Key != key) {
			files = append(files, f)
		}
	}
	return files
}

// HasWriteBuffer reports whether a read of the committed state that began at startedAt may lack
// writes that ordinary calls on this mount could see by then.
func (v *Volume) HasWriteBuffer(key string, fileID uint64, startedAt time.Duration) bool {
	return len(v.FindDirtyFiles(key, fileID)) > 0 || v.losses.ranges.IsUnreported(fileID) ||
		v.hasWriteBufferEnded(fileID, startedAt) || v.hasWriteBufferEnded(xxh3.HashString(key), startedAt)
}

// hasWriteBufferEnded is false if no write buffer with hash, its FileID or that of its key, has ended since the clock time since.
func (v *Volume) hasWriteBufferEnded(hash uint64, since time.Duration) bool {
	return v.writeBufferEndTimes.getTime(hash).Load() >= int64(since)
}

// SettleWriteBuffers orders the earlier writes of descriptors before a direct commit. It returns
// clientcore.ErrConflict if it has committed any, and EXDEV while a writer keeps a new file open.
// A replacement is private until its close, and so is ordered after the commit.
func SettleWriteBuffers(r *request, v *Volume, found *fstree.Entry) (result error) {
	for _, f := range v.FindDirtyFiles(found.Key, found.FileID) {
		isPending := f.isPending()
		var err error
		switch {
		case !isPending:
			err = f.lockAndCommit(r)
		case f.IsNew:
			isPending, err = f.WaitForWriter(r, r.Pid, false)
		default:
			continue
		}
		if err != nil {
			return err
		} else if isPending {
			return unix.EXDEV
		}
		result = clientcore.ErrConflict
	}
	return result
}

// HideSharedFile must follow the start of a write buffer, and precede the reply to the call that started it.
func (v *Volume) HideSharedFile(key string, fileID uint64) {
	v.Segments.Invalidate(key)
	v.Segments.Invalidate(GetIdentityKey(fileID))
}

// GetIdentityKey names a file among the dependencies. A descriptor may know it under a former key.
func GetIdentityKey(fileID uint64) string {
	return string(binary.LittleEndian.AppendUint64(nil, fileID))
}

// PrecedesView reports whether the changes of f must commit before the thread's view uses the file. A rewrite, or another
// process's new file, must not be exposed in part. Another process's appends overwrite nothing, and their commits would starve views.
func PrecedesView(f *File, threadID uint32) bool {
	keptSize := f.writeBufferSize.keptSize.Load()
	if keptSize != backend.NotTruncated || f.writeBufferSize.size.Load() > 0 {
		known := f.GetPublishedInfo()
		return keptSize != 0 && (known.Version != 0 || callers.CountDescriptors(threadID, known.FileID) > 0)
	}
	f.volume.mutex.Lock()
	handles := slices.Clone(f.Handles)
	f.volume.mutex.Unlock()
	return slices.ContainsFunc(handles, func(h *Handle) bool {
		return h.hasBufferedChanges.Load() && callers.IsSameProcess(threadID, h.OpenerThreadID)
	})
}
