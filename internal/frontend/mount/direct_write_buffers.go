package mount

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// writeBufferEndTimes holds the clock time at which a write buffer last ended, by its FileID and by a hash of its key.
type writeBufferEndTimes [4096]atomic.Int64

func (t *writeBufferEndTimes) getTime(hash uint64) *atomic.Int64 { return &t[hash>>1%uint64(len(t))] }

// noteWriteBufferEnd must precede the change after which hasWriteBuffer would not find f. It requires v.mutex.
func (v *volume) noteWriteBufferEnd(f *file) {
	now := int64(clock.Now())
	v.writeBufferEndTimes.getTime(f.FileID).Store(now)
	v.writeBufferEndTimes.getTime(xxh3.HashString(f.Key)).Store(now)
}

// findDirtyFiles returns the open files that have uncommitted changes of key or fileID.
func (v *volume) findDirtyFiles(key string, fileID uint64) []*file {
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

// hasWriteBuffer reports whether a read of the committed state that began at startedAt may lack
// writes that ordinary calls on this mount could see by then.
func (v *volume) hasWriteBuffer(key string, fileID uint64, startedAt time.Duration) bool {
	return len(v.findDirtyFiles(key, fileID)) > 0 ||
		v.writeBufferEndTimes.getTime(fileID).Load() >= int64(startedAt) ||
		v.writeBufferEndTimes.getTime(xxh3.HashString(key)).Load() >= int64(startedAt)
}

// settleWriteBuffers orders the earlier writes of descriptors before a direct commit. It returns
// clientcore.ErrConflict if it has committed any, and EXDEV while a writer keeps a new file open.
// A replacement is private until its close, and so is ordered after the commit.
func settleWriteBuffers(r *request, v *volume, found *fstree.Entry) (result error) {
	for _, f := range v.findDirtyFiles(found.Key, found.FileID) {
		isPending := f.isPending()
		var err error
		switch {
		case !isPending:
			err = f.lockAndCommit(r)
		case f.isNew:
			isPending, err = f.waitForWriter(r, r.Pid, false)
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
