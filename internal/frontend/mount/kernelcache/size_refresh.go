package kernelcache

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// No notification lowers a cached size. The kernel also ignores the size in a reply if a
// notification or another reply has reached the inode since the call began
// (fuse_change_attributes in fs/fuse/inode.c), and the mount cannot see that interval. So to set
// a size, the mount looks the node up under a private name until the kernel has cached the reply.

// maxKernelWait bounds the wait for a call that may need a kernel lock which the waiting request holds.
const maxKernelWait = 5 * time.Second

// refreshPrefix and the ID of a handle form the private name, which is in the transaction
// directory because no commit holds the lock of that.
var refreshPrefix = ".size-" + rand.Text() + "-"

// CallKernel runs call, and returns EBUSY if its context ends first.
func (c *Cache) CallKernel(w fstree.Waiter, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.GetContext()), maxKernelWait)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		var err error = unix.ENOTCONN
		c.config.Kernel.CallKernel(func() { err = call(ctx) })
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return unix.EBUSY
	}
}

// refreshSize makes the kernel cache the size that open sees.
func (c *Cache) refreshSize(w fstree.Waiter, open *OpenFile) error {
	return c.CallKernel(w, func(ctx context.Context) error {
		for ctx.Err() == nil {
			cachedSize, err := c.lookUpPrivateName(open)
			if err == nil && cachedSize == open.refreshedSize.Load() {
				return nil
			} else if err != nil && !errors.Is(err, unix.EINTR) {
				return err
			}
		}
		return unix.EBUSY
	})
}

func (c *Cache) lookUpPrivateName(open *OpenFile) (cachedSize int64, _ error) {
	path := filepath.Join(c.config.MountPoint, c.nodes.trees.ViewsName, refreshPrefix+strconv.FormatUint(open.ID, 10))
	var cached unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached)
	return int64(cached.Size), err
}

// lowerKernelSize precedes a reply to a transfer that ends at size, below the cached size. A short read lowers that too, but
// not if another reply reaches the inode first (fuse_read_update_size), and the kernel then sends the zeros that pad it.
// It reports whether the kernel has the size. The lookup that sets it goes on waiting for the pages of p.
func (p *pageRead) lowerKernelSize(r Caller, size int64) bool {
	p.handle.forcedSize.Store(&size)
	defer p.handle.forcedSize.Store(nil)
	results := make(chan error, 1)
	results <- nil
	for p.getKernelSize() > size {
		select {
		case err := <-results:
			if err != nil && !errors.Is(err, unix.EINTR) {
				return false
			}
			go p.cache.config.Kernel.CallKernel(func() {
				_, err := p.cache.lookUpPrivateName(p.handle)
				results <- err
			})
		default:
		}
		if clock.Sleep(r.GetContext(), minPageLifetime) != nil {
			return false
		}
	}
	return true
}

// isUnreachable reports whether refreshSize has failed because the mount point has been
// detached, or this process may not search it.
func isUnreachable(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EACCES) }

// WaitForReleases returns once the release of every earlier close of one of nodeIDs has been handled.
func (c *Cache) WaitForReleases(w fstree.Waiter, nodeIDs ...uint64) error {
	return c.CallKernel(w, func(ctx context.Context) error {
		callers.WaitForCopies()
		if c.config.Kernel.WaitForReleases(ctx, nodeIDs) != nil {
			return unix.EBUSY
		}
		return nil
	})
}

// ParsePrivateName returns the ID of the handle or node that name stands for in the directory of the views.
func ParsePrivateName(name string) (id uint64, isPrivate bool) {
	number, isPrivate := strings.CutPrefix(name, refreshPrefix)
	if isPrivate {
		id, _ = strconv.ParseUint(number, 10, 64)
	}
	return id, isPrivate
}

// AddRefreshLookup counts the lookup of refreshSize, and returns the size for its reply, given the one that open
// sees. It returns ENOENT if open has been released.
func (t *Table) AddRefreshLookup(open *OpenFile, size int64) (int64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[open.ID] == nil {
		return 0, unix.ENOENT
	}
	if forcedSize := open.forcedSize.Load(); forcedSize != nil {
		size = *forcedSize
	}
	open.Node.lookupCount++
	open.Node.setSize(size)
	open.refreshedSize.Store(size)
	return size, nil
}
