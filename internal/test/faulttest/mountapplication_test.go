package faulttest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/mountfs"
)

const (
	// maxMountRequestCount bounds the threads that a stalled mount blocks.
	maxMountRequestCount = 512
	maxDirectoryEntries  = 1000
	lockHoldTime         = 2 * time.Second
)

// MountResult is a reply with its error, whose Message is empty on success.
type MountResult struct {
	Reply     reply
	Message   string
	Errno     syscall.Errno
	IsSkipped bool
}

// MountApplication turns requests into file calls.
type MountApplication struct {
	mountPath string
	// root names the mount through a descriptor, so that no call reaches the
	// directory under it while it is unmounted.
	root                    atomic.Pointer[string]
	direct                  atomic.Pointer[mountfs.FS]
	files                   sync.Map // key to *fileState
	requestCount, viewCount atomic.Int64
}

type fileState struct {
	// mutex keeps other calls on this mount away from a file with unacknowledged
	// writes, which they could see, as on a local disk.
	mutex      sync.RWMutex
	descriptor atomic.Pointer[openFile]
	// hasDroppedWrite says that a write in place has failed, and no fsync has succeeded since.
	hasDroppedWrite atomic.Bool
}

// recoverFromDroppedWrite takes the report of this application's own failed write, as docs/mount-writes.md
// requires before its range is read again. So EIO remains a failure of every read.
func (s *fileState) recoverFromDroppedWrite(path string) error {
	if !s.hasDroppedWrite.Load() {
		return nil
	}
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		if err = file.Sync(); errors.Is(err, syscall.EIO) {
			err = file.Sync()
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("recover from a dropped write: %w", err)
	}
	s.hasDroppedWrite.Store(false)
	return nil
}

// openFile is a descriptor that requests share.
type openFile struct {
	*os.File
	// linkedAt precedes the last call that found the file under its name.
	linkedAt atomic.Pointer[time.Time]
}

// Execute is safe for concurrent use.
func (a *MountApplication) Execute(r ApplicationRequest, result *MountResult) error {
	err := errSkipped
	if a.requestCount.Add(1) <= maxMountRequestCount {
		result.Reply, err = a.execute(request(r))
	}
	a.requestCount.Add(-1)
	if err != nil {
		result.Message, result.IsSkipped = err.Error(), errors.Is(err, errSkipped)
		result.Errno, _ = errors.AsType[syscall.Errno](err)
	}
	if result.Errno == syscall.ENOTCONN {
		_ = a.openRoot() // It fails until the volume is mounted again.
	}
	return nil
}

func (a *MountApplication) openRoot() error {
	descriptor, err := syscall.Open(a.mountPath, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	root := fmt.Sprint("/proc/self/fd/", descriptor)
	if _, err := os.Stat(root + "/.txn"); err != nil {
		return errors.Join(err, syscall.Close(descriptor))
	}
	direct, err := mountfs.Open(root)
	if err != nil {
		return errors.Join(err, syscall.Close(descriptor))
	}
	a.direct.Store(direct)
	a.root.Store(&root)
	return nil
}

func (a *MountApplication) execute(r request) (result reply, err error) {
	if r.IsDirect && r.hasDirectCalls() {
		return a.executeDirect(r)
	}
	switch r.Kind {
	case kindList:
		return a.listDirectory()
	case kindSnapshot, kindTransaction, kindConditionalDelete:
		return a.runTransaction(r)
	case kindRead, kindDescriptorRead, kindSendfile, kindDescriptorSendfile:
		for _, key := range r.ReadKeys {
			read, err := a.readKey(r, key, &result)
			if err != nil {
				return result, err
			}
			result.Reads = append(result.Reads, read)
		}
		return result, nil
	}
	write := r.Writes[0]
	state, path := a.getFileState(write.Key), filepath.Join(*a.root.Load(), write.Key)
	if !state.mutex.TryLock() {
		return result, errSkipped
	}
	defer state.mutex.Unlock()
	if err := state.recoverFromDroppedWrite(path); err != nil {
		return result, err
	}
	switch r.Kind {
	case kindPut:
		err = os.WriteFile(path, write.Data, 0o666)
	case kindPutByRename:
		temporaryPath := filepath.Join(*a.root.Load(), fmt.Sprintf("temporary-%x", rand.Uint64()))
		err = os.WriteFile(temporaryPath, write.Data, 0o666)
		if err == nil {
			err = os.NewSyscallError("rename", syscall.Rename(temporaryPath, path))
		}
	case kindAppend:
		err = appendFile(path, write.Data)
	case kindDelete:
		err = syscall.Unlink(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	case kindDescriptorWrite:
		err = state.useDescriptor(path, func(_ *openFile, descriptor int) error { return overwriteFile(descriptor, write.Data) })
	case kindLockedUpdate, kindSlowLockedUpdate:
		err = state.useDescriptor(path, func(_ *openFile, descriptor int) error {
			if err := syscall.Flock(descriptor, syscall.LOCK_EX); err != nil {
				return fmt.Errorf("flock: %w", err)
			}
			defer func() { _ = syscall.Flock(descriptor, syscall.LOCK_UN) }()
			data, err := readDescriptor(descriptor)
			if err != nil {
				return err
			}
			result.Reads = []item{{write.Key, data, true}}
			if r.Kind == kindSlowLockedUpdate {
				time.Sleep(lockHoldTime)
			}
			return overwriteFile(descriptor, write.Data)
		})
	}
	// The dropped write of a lock's holder must fail no other descriptor, so it needs no recovery.
	state.hasDroppedWrite.Store(r.Kind == kindDescriptorWrite && errors.Is(err, errDropped))
	return result, err
}

func (a *MountApplication) getFileState(key string) *fileState {
	state, _ := a.files.LoadOrStore(key, &fileState{})
	return state.(*fileState)
}

// newItem takes ENOENT to mean that key is absent.
func newItem(key string, data []byte, err error) (item, error) {
	if errors.Is(err, fs.ErrNotExist) {
		return item{Key: key}, nil
	}
	return item{key, data, true}, err
}

type descriptorReader func(descriptor int) ([]byte, error)

func (a *MountApplication) readKey(r request, key string, result *reply) (item, error) {
	state, path := a.getFileState(key), filepath.Join(*a.root.Load(), key)
	if !state.mutex.TryRLock() {
		return item{}, errSkipped
	}
	defer state.mutex.RUnlock()
	if err := state.recoverFromDroppedWrite(path); err != nil {
		return item{}, err
	}
	if isDirectory(key) {
		_, err := os.Stat(path)
		return newItem(key, nil, err)
	}
	if r.Kind == kindRead {
		return readFile(*a.root.Load(), key)
	}
	if r.Kind == kindSendfile {
		data, err := sendFile(path, result.sendDescriptor)
		return newItem(key, data, err)
	}
	read := readDescriptor
	if r.Kind == kindDescriptorSendfile {
		read = result.sendDescriptor
	}
	var data []byte
	err := state.useDescriptor(path, func(file *openFile, descriptor int) (err error) {
		data, err = read(descriptor)
		if err == nil && (r.MayBeDeleted || r.MayBeRenamedOver) {
			result.LinkAge, err = file.checkLinked(descriptor)
		}
		return err
	})
	if errors.Is(err, errUnlinked) {
		err = nil
	}
	return newItem(key, data, err)
}

// errUnlinked is for a file that stays readable, but is no longer the object of its key.
var errUnlinked = errors.New("st_nlink is 0")

// checkLinked returns reply.LinkAge with errUnlinked.
func (f *openFile) checkLinked(descriptor int) (time.Duration, error) {
	var stat syscall.Stat_t
	start := time.Now()
	if err := syscall.Fstat(descriptor, &stat); err != nil {
		return 0, os.NewSyscallError("fstat", err)
	}
	if stat.Nlink == 0 {
		return time.Since(*f.linkedAt.Load()), errUnlinked
	}
	f.linkedAt.Store(&start)
	return 0, nil
}

// readFile uses a buffer that grows, so that a replacement can fall between its reads.
func readFile(root, key string) (item, error) {
	file, err := os.Open(filepath.Join(root, key))
	var content bytes.Buffer
	if err == nil {
		defer file.Close()
		content.Grow(4 * smallValueSize)
		_, err = content.ReadFrom(file)
	}
	return newItem(key, content.Bytes(), err)
}

// errDropped is a failure after which every write of the descriptor fails.
var errDropped = errors.New("the descriptor's data was dropped")

// useDescriptor keeps the file open until the descriptor is of no further use.
func (s *fileState) useDescriptor(path string, use func(file *openFile, descriptor int) error) error {
	file := s.descriptor.Load()
	if file == nil {
		file = new(openFile)
		file.linkedAt.Store(new(time.Now()))
		var err error
		file.File, err = os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		if !s.descriptor.CompareAndSwap(nil, file) {
			defer file.Close()
		}
	}
	connection, err := file.SyscallConn()
	if err != nil || connection.Control(func(descriptor uintptr) { err = use(file, int(descriptor)) }) != nil {
		return errSkipped // A concurrent read has closed the file.
	}
	isFinal := slices.ContainsFunc([]error{syscall.ESTALE, syscall.ENOTCONN, errUnlinked, errDropped},
		func(final error) bool { return errors.Is(err, final) })
	if isFinal && s.descriptor.CompareAndSwap(file, nil) {
		file.Close()
	}
	return err
}

// readDescriptor makes one call at offset 0, which must get the current version.
func readDescriptor(descriptor int) ([]byte, error) {
	data := make([]byte, largeValueSize+1)
	count, err := syscall.Pread(descriptor, data, 0)
	if err != nil {
		return nil, fmt.Errorf("pread: %w", err)
	}
	return data[:count], nil
}

func overwriteFile(descriptor int, data []byte) error {
	_, err := syscall.Pwrite(descriptor, data, 0)
	if err != nil {
		return fmt.Errorf("pwrite: %w: %w", err, errDropped)
	}
	runChildAtRandom()
	err = syscall.Fsync(descriptor)
	if err != nil {
		return fmt.Errorf("fsync: %w: %w", err, errDropped)
	}
	return nil
}

// runChildAtRandom starts a process in one call out of childPeriod, and waits for it.
// Its exec closes a copy of every descriptor, those of concurrent requests included.
func runChildAtRandom() {
	const childPeriod = 4
	if rand.IntN(childPeriod) != 0 {
		return
	}
	err := exec.Command("true").Run()
	if err != nil {
		panic(err)
	}
}

func sendFile(path string, send descriptorReader) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return send(int(file.Fd()))
}

// sendDescriptor makes one transfer from offset 0, which must get one whole version.
func (result *reply) sendDescriptor(descriptor int) ([]byte, error) {
	target, err := unix.MemfdCreate("target", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer syscall.Close(target)
	// The kernel reads pipeSize bytes at a time. If a later read fails, it returns the count
	// so far and discards the error. Any other short count is left to fail the history's check.
	const pipeSize = 64 << 10
	for offset, count := int64(0), pipeSize; count == pipeSize; {
		result.IsResumed = offset > 0
		count, err = syscall.Sendfile(target, descriptor, &offset, largeValueSize+1)
		if err != nil {
			return nil, fmt.Errorf("sendfile at offset %d: %w", offset, err)
		}
		result.Calls = append(result.Calls, fmt.Sprintf("sendfile(offset=%d, length=%d) = %d", offset-int64(count), largeValueSize+1, count))
	}
	return readDescriptor(target)
}

func appendFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	runChildAtRandom()
	return cmp.Or(err, file.Close())
}

func (a *MountApplication) listDirectory() (result reply, err error) {
	directory, err := os.Open(filepath.Join(*a.root.Load(), bucketName))
	if err != nil {
		return result, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(maxDirectoryEntries)
	if err != nil && !errors.Is(err, io.EOF) {
		return result, err
	}
	for _, name := range names {
		result.ListedKeys = append(result.ListedKeys, bucketName+"/"+name)
	}
	result.IsTruncated = len(names) == maxDirectoryEntries
	return result, nil
}

func (a *MountApplication) runTransaction(r request) (result reply, err error) {
	view := filepath.Join(*a.root.Load(), ".txn", fmt.Sprint(a.viewCount.Add(1)))
	if err := os.Mkdir(view, 0o700); err != nil {
		return result, err
	}
	defer func() { _ = syscall.Rmdir(view) }()
	for _, key := range r.ReadKeys {
		read, err := readFile(view, key)
		if err != nil {
			return result, err
		}
		result.Reads = append(result.Reads, read)
	}
	for _, write := range r.Writes {
		path := filepath.Join(view, write.Key)
		switch {
		case r.Kind != kindConditionalDelete:
			err = os.WriteFile(path, write.Data, 0o666)
		case result.Reads[0].Exists:
			err = syscall.Unlink(path)
		}
		if err != nil {
			return result, err
		}
	}
	control, err := os.OpenFile(filepath.Join(view, ".ctl"), os.O_WRONLY, 0)
	if err != nil {
		return result, err
	}
	defer control.Close()
	_, err = control.WriteString("commit")
	return result, err
}
