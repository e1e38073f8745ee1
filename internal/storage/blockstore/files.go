package blockstore

import (
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// FileCache reads files through a bounded set of open descriptors.
type FileCache[K comparable] struct {
	open     func(K) (vfs.File, error)
	capacity int
	// delays is nil unless the file system injects faults.
	delays delayInjector

	mutex sync.Mutex
	files map[K]*sharedFile
	// forgetCount lets an open that raced with Forget discard its descriptor,
	// which may refer to a replaced or deleted file.
	forgetCount uint64
	isClosed    bool
}

type delayInjector interface{ IsDelayed() bool }

type sharedFile struct {
	vfs.File
	descriptor uintptr
	// referenceCount counts running reads, plus one while the file is in the map.
	referenceCount int
}

// NewFileCache returns a cache that keeps at most capacity idle files of fileSystem open.
func NewFileCache[K comparable](fileSystem vfs.FS, capacity int, open func(K) (vfs.File, error)) *FileCache[K] {
	delays, _ := fileSystem.(delayInjector)
	return &FileCache[K]{open: open, capacity: capacity, delays: delays, files: make(map[K]*sharedFile)}
}

// TryReadAt is ReadAt if the file is open and the page cache has the bytes. It never
// waits for the device, so a connection's reader may call it.
func (c *FileCache[K]) TryReadAt(key K, buffer []byte, offset int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[key]
	if file == nil || file.descriptor == vfs.InvalidFd || c.delays != nil && c.delays.IsDelayed() {
		return false
	}
	file.referenceCount++
	c.mutex.Unlock()
	count, _ := unix.Preadv2(int(file.descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT) // ReadAt reports any error.
	c.mutex.Lock()
	file.release()
	return count == len(buffer)
}

// ReadAt fills buffer from offset of the file with key.
func (c *FileCache[K]) ReadAt(key K, buffer []byte, offset int64) error {
	return c.ReadAtLeast(key, buffer, offset, len(buffer))
}

// ReadAtLeast is ReadAt of a file that may end after minLength bytes of buffer.
func (c *FileCache[K]) ReadAtLeast(key K, buffer []byte, offset int64, minLength int) error {
	file, err := c.acquire(key)
	if err != nil {
		return err
	}
	count, err := file.ReadAt(buffer, offset)
	c.mutex.Lock()
	file.release()
	c.mutex.Unlock()
	if count >= minLength {
		return nil
	}
	return err
}

func (f *sharedFile) release() {
	f.referenceCount--
	if f.referenceCount == 0 {
		// The caller holds the cache's mutex, and the last close of a deleted file waits for the disk.
		go func() { _ = f.Close() }() // The file is read-only, so closing it cannot lose data.
	}
}

func (c *FileCache[K]) acquire(key K) (*sharedFile, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, fs.ErrClosed
	}
	if file := c.files[key]; file != nil {
		file.referenceCount++
		return file, nil
	}
	forgetCount := c.forgetCount
	c.mutex.Unlock()
	opened, err := c.open(key)
	c.mutex.Lock()
	if err != nil {
		return nil, err
	}
	file := &sharedFile{File: opened, descriptor: opened.Fd(), referenceCount: 1}
	if c.isClosed || c.forgetCount != forgetCount || c.files[key] != nil {
		return file, nil
	}
	// Map iteration starts at a random entry, which makes the eviction random.
	for victim := range c.files {
		if len(c.files) < c.capacity {
			break
		}
		c.remove(victim)
	}
	file.referenceCount++
	c.files[key] = file
	return file, nil
}

func (c *FileCache[K]) remove(key K) {
	if file := c.files[key]; file != nil {
		delete(c.files, key)
		file.release()
	}
}

// Forget closes the file with key. Call it after deleting or replacing the file.
func (c *FileCache[K]) Forget(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forgetCount++
	c.remove(key)
}

// ForgetAll is Forget of every file.
func (c *FileCache[K]) ForgetAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forgetCount++
	for key := range c.files {
		c.remove(key)
	}
}

// Close closes every file once its reads end. Later reads fail with fs.ErrClosed.
func (c *FileCache[K]) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	for key := range c.files {
		c.remove(key)
	}
}
