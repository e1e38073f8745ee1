package diskio

import (
	"errors"
	"io/fs"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// chunksPerReserve is the ratio of Space.ReserveBytes to the size of one file of a ReserveFS.
	chunksPerReserve = 64
	// shrinkPeriod is the number of calls of Resize for which one surplus chunk is released. The
	// need rises and falls with each checkpoint, and every change is a write to the file system's journal.
	shrinkPeriod = 50
)

// ReserveFS keeps free space from the other programs on a file system, in files that are allocated
// and have length zero. To its own users that space is free: it counts as available, and a write that
// fails with ENOSPC is repeated with it. See journal/full-disks.md.
type ReserveFS struct {
	vfs.FS
	directory string
	// chunkBytes is zero if the file system does not report its size.
	chunkBytes int64
	// The files are numbered from zero up to chunkCount, which changes under mutex.
	chunkCount atomic.Int64
	mutex      sync.Mutex

	// These belong to Resize.
	surplusCount  int
	isUnsupported bool
}

// OpenReserve wraps inner, and takes over the space that an earlier process has kept in directory.
func OpenReserve(inner vfs.FS, directory string) *ReserveFS {
	r := &ReserveFS{FS: inner, directory: directory}
	r.chunkBytes = GetSpace(inner, inner.PathDir(directory)).ReserveBytes / chunksPerReserve
	names, _ := inner.List(directory) // addChunk creates a missing directory.
	for range names {
		// A copy of a chunk has no space, so each is allocated again.
		if r.addChunk() != nil {
			break
		}
	}
	for number := r.chunkCount.Load(); number < int64(len(names)); number++ {
		_ = inner.Remove(r.getPath(number)) // addChunk reuses a file that stays.
	}
	return r
}

func (r *ReserveFS) getPath(number int64) string {
	return r.PathJoin(r.directory, strconv.FormatInt(number, 10))
}

func (r *ReserveFS) addChunk() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.FS.MkdirAll(r.directory, 0o700)
	if err != nil {
		return err
	}
	path := r.getPath(r.chunkCount.Load())
	file, err := r.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(file.Preallocate(0, r.chunkBytes), file.Close())
	if err != nil {
		return errors.Join(err, r.Remove(path))
	}
	r.chunkCount.Add(1)
	return nil
}

// releaseChunk reports whether it has freed any space.
func (r *ReserveFS) releaseChunk() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.chunkCount.Load() - 1
	if last < 0 {
		return false
	}
	err := r.Remove(r.getPath(last))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	r.chunkCount.Store(last)
	return true
}

// Resize moves the kept space toward size bytes, as far as the file system has room. One
// goroutine calls it periodically, and the next call repeats what fails.
func (r *ReserveFS) Resize(size int64) {
	if r.chunkBytes == 0 || r.isUnsupported {
		return
	}
	targetCount := (size + r.chunkBytes - 1) / r.chunkBytes
	if r.chunkCount.Load() > targetCount {
		r.surplusCount++
		if r.surplusCount%shrinkPeriod == 0 {
			r.releaseChunk()
		}
	}
	var err error
	for err == nil && r.chunkCount.Load() < targetCount && r.hasRoomForChunk() {
		err = r.addChunk()
	}
	r.isUnsupported = errors.Is(err, errors.ErrUnsupported)
}

// hasRoomForChunk leaves one chunk free, so that Resize does not take what a write has just released.
func (r *ReserveFS) hasRoomForChunk() bool {
	return GetSpace(r.FS, r.PathDir(r.directory)).FreeBytes >= 2*r.chunkBytes
}

// retryWithSpace runs change until it has enough space, or no chunk is left.
func (r *ReserveFS) retryWithSpace(change func() error) error {
	err := change()
	for errors.Is(err, syscall.ENOSPC) && r.releaseChunk() {
		err = change()
	}
	return err
}

// Unwrap implements vfs.FS.
func (r *ReserveFS) Unwrap() vfs.FS { return r.FS }

// GetDiskUsage implements vfs.FS.
func (r *ReserveFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := r.FS.GetDiskUsage(path)
	keptBytes := min(uint64(r.chunkCount.Load()*r.chunkBytes), usage.UsedBytes)
	usage.AvailBytes += keptBytes
	usage.UsedBytes -= keptBytes
	return usage, err
}

// MkdirAll implements vfs.FS.
func (r *ReserveFS) MkdirAll(directory string, mode fs.FileMode) error {
	return r.retryWithSpace(func() error { return r.FS.MkdirAll(directory, mode) })
}

// Rename implements vfs.FS.
func (r *ReserveFS) Rename(oldName, newName string) error {
	return r.retryWithSpace(func() error { return r.FS.Rename(oldName, newName) })
}

// Create implements vfs.FS.
func (r *ReserveFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.openForWrite(func() (vfs.File, error) { return r.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (r *ReserveFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.openForWrite(func() (vfs.File, error) { return r.FS.ReuseForWrite(oldName, newName, category) })
}

func (r *ReserveFS) openForWrite(open func() (vfs.File, error)) (vfs.File, error) {
	file := &reserveFile{reserve: r}
	err := r.retryWithSpace(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// reserveFile is a file that is written in order from its start, with Write or with WriteAt.
type reserveFile struct {
	vfs.File
	reserve *ReserveFS
	// size is the end of the written bytes.
	size int64
	// isPreallocated says that the file may have space beyond its end.
	isPreallocated bool
}

func (f *reserveFile) Write(data []byte) (int, error) {
	return f.writeWithSpace(data, f.size, func(data []byte, _ int64) (int, error) { return f.File.Write(data) })
}

func (f *reserveFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeWithSpace(data, offset, f.File.WriteAt)
}

func (f *reserveFile) writeWithSpace(data []byte, offset int64, write func([]byte, int64) (int, error)) (writtenCount int, _ error) {
	for {
		count, err := write(data[writtenCount:], offset+int64(writtenCount))
		writtenCount += count
		f.size = max(f.size, offset+int64(writtenCount))
		if !errors.Is(err, syscall.ENOSPC) || !f.reserve.releaseChunk() {
			return writtenCount, err
		}
		// A program that is still filling the file system would otherwise get the rest of
		// the chunk, and each append to the log would cost another one.
		_ = f.Preallocate(f.size, f.reserve.chunkBytes/2) // The write reports a lack of space.
		f.isPreallocated = true
	}
}

func (f *reserveFile) Sync() error { return f.releaseAfterSync(f.File.Sync()) }

func (f *reserveFile) SyncData() error { return f.releaseAfterSync(f.File.SyncData()) }

// releaseAfterSync frees space for the recovery from a failed sync, which must not be repeated.
func (f *reserveFile) releaseAfterSync(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		f.reserve.releaseChunk()
	}
	return err
}

func (f *reserveFile) Close() error {
	if f.isPreallocated {
		_ = syscall.Ftruncate(int(f.Fd()), f.size) // The space is otherwise freed with the file.
	}
	return f.File.Close()
}
