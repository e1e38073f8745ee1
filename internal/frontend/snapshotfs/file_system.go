package snapshotfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// fileSystem answers the requests that the kernel's caches miss. The kernel refuses every change by itself.
type fileSystem struct {
	fuse.RawFileSystem
	config      *mount.Config
	snapshot    *clientcore.Snapshot
	nodes       *nodeTable
	readers     readerPool
	directories sync.Map
	// lastHandle is that of the last directory that was opened.
	lastHandle atomic.Uint64
	// refusal, unless it is zero, is the errno of every request.
	refusal atomic.Int32
}

func newFileSystem(ctx context.Context, config *mount.Config, snapshot *clientcore.Snapshot) (*fileSystem, error) {
	access, err := config.Client.GetAccess(ctx)
	if err != nil {
		return nil, fmt.Errorf("reach the cluster: %w", err)
	}
	// One of the two defaults is a prefix of the other.
	prefix, err := mount.ResolvePrefix(cmp.Or(config.Prefix, max(access.Prefix, snapshot.GetInfo().Prefix)), access)
	if err != nil {
		return nil, err
	}
	page, err := snapshot.List(ctx, clientcore.ListRequest{Prefix: prefix, Limit: 1})
	if err == nil && len(page.Entries) == 0 && prefix != "" && config.Prefix != "" {
		err = fmt.Errorf("the snapshot has no directory %q: %w", prefix, clientcore.ErrNotFound)
	}
	if err != nil {
		return nil, err
	}
	rootKey := cmp.Or(prefix, "/")
	info, err := snapshot.Stat(ctx, cmp.Or(prefix, clientcore.RootKey))
	if err == nil || errors.Is(err, clientcore.ErrNotFound) {
		err = snapshot.InheritAccess(ctx, rootKey, &info.Attributes)
	}
	if err != nil {
		return nil, err
	}
	root := newNode(rootKey, info, new(node))
	root.key = prefix
	fs := &fileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), config: config, snapshot: snapshot, nodes: newNodeTable(root)}
	fs.readers.maxCount, fs.readers.readers = int(config.MemoryLimit/memoryPerReader), make(map[*node]*pooledReader)
	return fs, nil
}

// serveNode runs serve for the node with id, within the mount's timeout.
func (fs *fileSystem) serveNode(id uint64, serve func(context.Context, *node) error) fuse.Status {
	n := fs.nodes.getNode(id)
	if errno := fs.refusal.Load(); errno != 0 || n == nil {
		return fuse.Status(cmp.Or(errno, int32(unix.ESTALE)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), fs.config.Timeout)
	defer cancel()
	err := clientcore.RetryOverloaded(ctx, func() error { return serve(ctx, n) })
	// A slow reply must not fill a cache that has been dropped meanwhile.
	return fuse.Status(cmp.Or(fs.refusal.Load(), int32(fstree.ToErrno(err))))
}

// Lookup implements fuse.RawFileSystem. A reply without a node makes the kernel cache the absence.
func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, output *fuse.EntryOut) fuse.Status {
	return fs.serveNode(header.NodeId, func(ctx context.Context, parent *node) error {
		child, err := fs.findChild(ctx, parent, name)
		if child != nil {
			fs.nodes.addLookup(child, output)
		}
		output.SetEntryTimeout(cacheTimeout)
		return err
	})
}

// Forget implements fuse.RawFileSystem.
func (fs *fileSystem) Forget(id, count uint64) { fs.nodes.forgetLookups(id, count) }

// GetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, output *fuse.AttrOut) fuse.Status {
	return fs.serveNode(input.NodeId, func(_ context.Context, n *node) error {
		output.Attr = n.status
		output.SetTimeout(cacheTimeout)
		return nil
	})
}

// Readlink implements fuse.RawFileSystem.
func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) (target []byte, status fuse.Status) {
	status = fs.serveNode(header.NodeId, func(ctx context.Context, n *node) error {
		if n.status.Size >= unix.PathMax {
			return unix.ENAMETOOLONG
		}
		link, err := fs.snapshot.Get(ctx, n.key)
		target = link.Data
		return err
	})
	return target, status
}

// Open implements fuse.RawFileSystem. After ENOSYS the kernel opens every file by itself, and keeps its pages.
func (fs *fileSystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

// Flush implements fuse.RawFileSystem. After ENOSYS the kernel closes every file by itself.
func (fs *fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read implements fuse.RawFileSystem.
func (fs *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	var data []byte
	status := fs.serveNode(input.NodeId, func(ctx context.Context, n *node) (err error) {
		if input.Offset < n.status.Size {
			length := min(uint64(input.Size), n.status.Size-input.Offset)
			data, err = fs.readRange(ctx, n, buffer[:length], int64(input.Offset))
		}
		return err
	})
	return fuse.ReadResultData(data), status
}

// readAttributes returns the extended attributes of n.
func (fs *fileSystem) readAttributes(ctx context.Context, n *node) (attributes clientcore.Attributes, _ error) {
	if !n.hasAttributes {
		return attributes, nil
	}
	info, err := fs.snapshot.Stat(ctx, cmp.Or(n.key, clientcore.RootKey))
	return info.Attributes, err
}

// copyValue returns the length of value, and ERANGE unless it fits destination.
func copyValue(destination []byte, value string) (uint32, error) {
	if copy(destination, value) < len(value) {
		return uint32(len(value)), unix.ERANGE
	}
	return uint32(len(value)), nil
}

// GetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (size uint32, status fuse.Status) {
	if !mount.IsSupportedAttribute(name) {
		return 0, fuse.ENOTSUP
	}
	status = fs.serveNode(header.NodeId, func(ctx context.Context, n *node) error {
		attributes, err := fs.readAttributes(ctx, n)
		value, isPresent := attributes.GetExtended(name)
		if err != nil || !isPresent {
			return cmp.Or[error](err, unix.ENODATA)
		}
		size, err = copyValue(destination, value)
		return err
	})
	return size, status
}

// ListXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, destination []byte) (size uint32, status fuse.Status) {
	status = fs.serveNode(header.NodeId, func(ctx context.Context, n *node) error {
		attributes, err := fs.readAttributes(ctx, n)
		if err != nil {
			return err
		}
		var names strings.Builder
		for _, attribute := range attributes.Extended {
			isVisible := strings.HasPrefix(attribute.Name, "user.") ||
				mount.IsSupportedAttribute(attribute.Name) && permission.HasCapability(&header.Caller, unix.CAP_SYS_ADMIN, nil)
			if isVisible && mount.IsValidName(attribute.Name) {
				names.WriteString(attribute.Name + "\x00")
			}
		}
		size, err = copyValue(destination, names.String())
		return err
	})
	return size, status
}

// StatFs implements fuse.RawFileSystem.
func (fs *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, output *fuse.StatfsOut) fuse.Status {
	const blockSize = 4096
	*output = fuse.StatfsOut{Bsize: blockSize, Frsize: blockSize, NameLen: fstree.MaxNameLength}
	return fuse.OK
}
