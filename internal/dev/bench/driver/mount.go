package driver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/workload"
)

const (
	// MaxMountCallCount bounds the operations in progress on one mount, each of
	// which blocks a thread. As many again wait for one to end, for
	// maxSlotWait at most, so that an overload leaves no backlog in the generator.
	MaxMountCallCount = 2048
	maxSlotWait       = time.Second
	// maxDirectCallCount replaces it at the rates of direct calls, whose writes alone would fill
	// MaxMountCallCount during a failover.
	maxDirectCallCount = 4096
	// fileBufferSize is the size of one read or write call.
	fileBufferSize = 1 << 20
	// smallBufferSize is used for small objects: the kernel pins every page of
	// the buffer of a direct read, however few bytes arrive.
	smallBufferSize = 64 << 10
)

var (
	largeBuffers = sync.Pool{New: func() any { return new(make([]byte, fileBufferSize)) }}
	smallBuffers = sync.Pool{New: func() any { return new(make([]byte, smallBufferSize)) }}
)

// useBuffer calls use with a buffer of size bytes, or fileBufferSize if that is less.
func useBuffer(size int64, use func([]byte) error) error {
	pool := &smallBuffers
	if size > smallBufferSize {
		pool = &largeBuffers
	}
	buffer := pool.Get().(*[]byte)
	defer pool.Put(buffer)
	return use((*buffer)[:min(size, int64(len(*buffer)))])
}

// mountStore uses file calls only. The process must not start another while it
// runs: the child would close its copies of the open files, which commits them.
type mountStore struct {
	// root ends with a slash.
	root  string
	slots chan struct{}
	calls fileCalls
}

// NewMountStore returns a store on the volume that is mounted at directory.
func NewMountStore(directory string) Store { return newMountStore(directory, MaxMountCallCount) }

func newMountStore(directory string, maxCallCount int) *mountStore {
	// The default limit is below the calls of all sites.
	debug.SetMaxThreads(2 * workload.SiteCount * maxDirectCallCount)
	return &mountStore{
		root: strings.TrimSuffix(directory, "/") + "/", slots: make(chan struct{}, maxCallCount),
		calls: systemCalls,
	}
}

func (s *mountStore) useSlot(ctx context.Context, use func() error) error {
	select {
	case s.slots <- struct{}{}:
	default:
		if !s.waitForSlot(ctx) {
			return fmt.Errorf("mount %s has %d operations in progress: %w", s.root, cap(s.slots), object.ErrOverloaded)
		}
	}
	defer func() { <-s.slots }()
	return use()
}

func (s *mountStore) waitForSlot(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, maxSlotWait)
	defer cancel()
	select {
	case s.slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// convertErrno wraps the sentinel that the mount documents for err. Fallback
// is the sentinel of any other errno.
func convertErrno(call, name string, err, fallback error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.ECANCELED), errors.Is(err, unix.ESTALE):
		fallback = object.ErrConflict
	case errors.Is(err, unix.EBUSY):
		fallback = object.ErrOverloaded
	case errors.Is(err, unix.EHOSTUNREACH):
		fallback = object.ErrUnavailable
	}
	return fmt.Errorf("%s %s: %w: %w", call, name, err, fallback)
}

func retryInterrupted(call func() (int, error)) (int, error) {
	for {
		result, err := call()
		if !errors.Is(err, unix.EINTR) {
			return result, err
		}
	}
}

func (c fileCalls) openFile(name string, flags int) (int, error) {
	return retryInterrupted(func() (int, error) { return unix.Open(name, flags|unix.O_CLOEXEC, 0o644) })
}

// readFile reads to the end of the file or of the range.
func readFile(root string, read *Read, calls fileCalls) error {
	name := root + read.Key
	descriptor, err := calls.openFile(name, unix.O_RDONLY)
	read.IsFound = err == nil
	if errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return convertErrno("open", name, err, object.ErrUnavailable)
	}
	defer func() { _ = unix.Close(descriptor) }()
	if calls.hasFstat {
		return calls.readWithFstat(descriptor, name, read)
	}
	return calls.readDescriptor(descriptor, name, read)
}

func (c fileCalls) readDescriptor(descriptor int, name string, read *Read) error {
	return useBuffer(read.Length, func(buffer []byte) error {
		for received := int64(0); received < read.Length; {
			count, err := retryInterrupted(func() (int, error) {
				return unix.Pread(descriptor, buffer[:min(int64(len(buffer)), read.Length-received)], read.Offset+received)
			})
			if errors.Is(err, unix.ENOENT) {
				err = unix.ESTALE
			}
			if err != nil || count == 0 {
				return convertErrno("read", name, err, object.ErrUnavailable)
			}
			if _, err := read.Sink.Write(buffer[:count]); err != nil {
				return err
			}
			received += int64(count)
		}
		return nil
	})
}

func (c fileCalls) writeAt(descriptor int, data []byte, offset int64) error {
	for len(data) > 0 {
		count, err := retryInterrupted(func() (int, error) { return unix.Pwrite(descriptor, data, offset) })
		if err != nil {
			return err
		}
		data, offset = data[count:], offset+int64(count)
	}
	return nil
}

// writeFile opens name, calls write and closes. Fallback is as in convertErrno.
func (c fileCalls) writeFile(name string, flags int, fallback error, write func(descriptor int) error) error {
	descriptor, err := c.openFile(name, unix.O_WRONLY|flags)
	if err != nil {
		return convertErrno("open", name, err, object.ErrUnavailable)
	}
	writeErr, closeErr := write(descriptor), unix.Close(descriptor)
	if writeErr != nil {
		return convertErrno("write", name, writeErr, fallback)
	}
	return convertErrno("close", name, closeErr, fallback)
}

func replaceFile(root string, write Write, fallback error) error {
	return systemCalls.writeFile(root+write.Key, unix.O_CREAT|unix.O_TRUNC, fallback, func(descriptor int) error {
		return systemCalls.writeValue(descriptor, write.Value)
	})
}

func (c fileCalls) writeValue(descriptor int, value workload.Value) error {
	return useBuffer(value.Size, func(buffer []byte) (err error) {
		for offset := int64(0); offset < value.Size && err == nil; offset += int64(len(buffer)) {
			count, _ := value.ReadAt(buffer, offset)
			err = c.writeAt(descriptor, buffer[:count], offset)
		}
		return err
	})
}

func (s *mountStore) Read(ctx context.Context, read *Read) error {
	return s.useSlot(ctx, func() error {
		return RetryConflicts(ctx, func() error {
			read.Sink.Reset()
			return readFile(s.root, read, s.calls)
		})
	})
}

func (s *mountStore) Write(ctx context.Context, write Write) error {
	return s.useSlot(ctx, func() error {
		return RetryConflicts(ctx, func() error { return s.calls.replaceFile(s.root+write.Key, write.Value) })
	})
}

// Delete unlinks in a transaction. A plain unlink holds the kernel's lock on
// the directory for a whole commit, which allows about 25 a second.
func (s *mountStore) Delete(ctx context.Context, key string) error {
	return s.Transact(ctx, ReadWrite, func(transaction Transaction) error {
		name := string(transaction.(mountView)) + key
		_, err := retryInterrupted(func() (int, error) { return 0, unix.Unlink(name) })
		if errors.Is(err, unix.ENOENT) {
			return nil
		}
		return convertErrno("unlink", name, err, object.ErrUnavailable)
	})
}

// List reads the directory from its start, as file calls cannot seek to a name.
func (s *mountStore) List(ctx context.Context, keyPrefix, _ string, limit int) (Page, error) {
	page := Page{IgnoresStart: true}
	directory, namePrefix := path.Split(keyPrefix)
	err := s.useSlot(ctx, func() error {
		descriptor, err := systemCalls.openFile(s.root+directory, unix.O_RDONLY|unix.O_DIRECTORY)
		if err != nil {
			return convertErrno("open", s.root+directory, err, object.ErrUnavailable)
		}
		defer unix.Close(descriptor)
		if s.calls.hasFstat {
			_, err = systemCalls.statDescriptor(descriptor, s.root+directory)
		}
		if err != nil {
			return err
		}
		return useBuffer(8<<10, func(buffer []byte) error {
			for {
				count, err := retryInterrupted(func() (int, error) { return unix.ReadDirent(descriptor, buffer) })
				if err != nil || count == 0 {
					return convertErrno("list", s.root+directory, err, object.ErrUnavailable)
				}
				_, _, names := unix.ParseDirent(buffer[:count], -1, nil)
				for _, name := range names {
					if strings.HasPrefix(name, namePrefix) {
						page.Keys = append(page.Keys, directory+name)
						if len(page.Keys) == limit {
							return nil
						}
					}
				}
			}
		})
	})
	return page, err
}

func (s *mountStore) Transact(ctx context.Context, _ TransactionKind, attempt func(Transaction) error) error {
	return RetryConflicts(ctx, func() error {
		return s.useSlot(ctx, func() error {
			view := s.root + ".txn/" + strconv.FormatUint(rand.Uint64(), 36)
			if _, err := retryInterrupted(func() (int, error) { return 0, unix.Mkdir(view, 0o700) }); err != nil {
				return convertErrno("mkdir", view, err, object.ErrUnavailable)
			}
			defer func() { _ = unix.Rmdir(view) }()
			if err := attempt(mountView(view + "/")); err != nil {
				return err
			}
			descriptor, err := systemCalls.openFile(view+"/.ctl", unix.O_WRONLY)
			if err != nil {
				return convertErrno("open", view+"/.ctl", err, object.ErrUnavailable)
			}
			defer unix.Close(descriptor)
			_, err = unix.Write(descriptor, []byte("commit"))
			return convertErrno("commit", view, err, object.ErrUnknownOutcome)
		})
	})
}

// mountView is the directory of one transaction, with a final slash.
type mountView string

func (v mountView) Read(_ context.Context, reads []*Read) error {
	for _, read := range reads {
		if err := readFile(string(v), read, systemCalls); err != nil {
			return err
		}
	}
	return nil
}

func (v mountView) Write(_ context.Context, write Write) error {
	return replaceFile(string(v), write, object.ErrUnavailable)
}

func (v mountView) Patch(_ context.Context, key string, offset int64, data []byte) error {
	err := systemCalls.writeFile(string(v)+key, 0, object.ErrUnavailable, func(descriptor int) error { return systemCalls.writeAt(descriptor, data, offset) })
	if errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("patch %s: the file was deleted after it was read: %w", key, object.ErrConflict)
	}
	return err
}
