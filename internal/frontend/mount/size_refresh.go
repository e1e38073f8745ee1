package mount

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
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

// callKernel runs call, and returns EBUSY if its context ends first.
func (fs *fileSystem) callKernel(w waiter, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.GetContext()), maxKernelWait)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		var err error = unix.ENOTCONN
		fs.server.CallKernel(func() { err = call(ctx) })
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
func (fs *fileSystem) refreshSize(w waiter, open *openFile) error {
	path := filepath.Join(fs.mountPoint, TransactionDirectoryName, refreshPrefix+strconv.FormatUint(open.id, 10))
	return fs.callKernel(w, func(ctx context.Context) error {
		for ctx.Err() == nil {
			var cached unix.Statx_t
			err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached)
			if err == nil && int64(cached.Size) == open.refreshedSize.Load() {
				return nil
			} else if err != nil && !errors.Is(err, unix.EINTR) {
				return err
			}
		}
		return unix.EBUSY
	})
}

// isUnreachable reports whether refreshSize has failed because the mount point has been
// detached, or this process may not search it.
func isUnreachable(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EACCES) }

func isRefreshRequest(r *request) bool {
	return r.Opcode == fusedevice.OpLookup && r.NodeId == transactionsNodeID &&
		bytes.HasPrefix(fusedevice.GetPayload[fuse.InHeader](r), []byte(refreshPrefix))
}

// serveRefresh answers the lookup of refreshSize.
func (fs *fileSystem) serveRefresh(r *request) error {
	name, _ := cutName(fusedevice.GetPayload[fuse.InHeader](r))
	if fs.isReplayRequest(r) {
		return fs.lookUpDisplaced(r, name[len(refreshPrefix):])
	}
	handleID, _ := strconv.ParseUint(name[len(refreshPrefix):], 10, 64)
	open, err := fs.nodes.getFile(handleID)
	if err != nil || open.getFile() == nil {
		return unix.ENOENT
	}
	f := open.getFile()
	rewrites := f.findRewrites()
	needsOldSize := func(reader *handle) bool { return !fstree.IsAppending(reader.flags) }
	if len(rewrites) > 0 && !slices.ContainsFunc(fs.nodes.getReaders(open.node, nil), needsOldSize) {
		// The node's next write commits them.
		f = rewrites[len(rewrites)-1]
	}
	found, err := f.stat(r)
	if err == nil {
		err = found.ResolveAccess(r)
	}
	if err != nil {
		return err
	}
	fs.nodes.mutex.Lock()
	defer fs.nodes.mutex.Unlock()
	if fs.nodes.files[handleID] == nil {
		return unix.ENOENT
	}
	open.node.lookupCount++
	open.node.setSize(found.Size)
	open.refreshedSize.Store(found.Size)
	output := fusedevice.AddOutput[fuse.EntryOut](r)
	output.NodeId = open.node.id
	fillAttributes(&output.Attr, &found)
	return nil
}
