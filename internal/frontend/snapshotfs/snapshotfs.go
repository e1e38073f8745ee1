// Package snapshotfs mounts a snapshot as a read-only file system.
//
// A snapshot never changes, so the kernel caches every name, status, listing and page, checks permissions
// itself, and opens files without a request. A hot read therefore never leaves the kernel. The only event
// is the end of the access, which a poll notices, and after which the caches are dropped.
package snapshotfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const (
	// cacheTimeout is how long the kernel may keep a name or a status.
	cacheTimeout = 365 * 24 * time.Hour
	// The caches are dropped within pollInterval plus one request of a deletion or a revocation.
	pollInterval, pollTimeout = 500 * time.Millisecond, time.Second
	// maxBackgroundRequests bounds the kernel's read-ahead requests in flight.
	maxBackgroundRequests = 64
)

// Run serves snapshot on directory until it is unmounted or ctx ends. It calls onMounted once it serves.
func Run(ctx context.Context, config mount.Config, snapshot *clientcore.Snapshot, directory string, onMounted func()) error {
	if config.MetricsAddress != "" || config.ControlSocket != "" {
		return fmt.Errorf("the mount of a snapshot has no metrics address and no control socket: %w", clientcore.ErrInvalid)
	}
	if err := config.ApplyDefaults(); err != nil {
		return err
	}
	fs, err := newFileSystem(ctx, &config, snapshot)
	if err != nil {
		return err
	}
	defer fs.readers.closeIdleReaders(0)
	server, err := startServer(fs, directory)
	if err != nil {
		return fmt.Errorf("mount %s: %w", directory, err)
	}
	deviceNumber := fusedevice.GetDeviceNumber(directory)
	onMounted()

	pollCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		server.Wait()
		cancel()
	}()
	for clock.Sleep(pollCtx, pollInterval) == nil {
		fs.pollAccess(pollCtx, server)
		fs.readers.closeIdleReaders(readerIdleTimeout)
	}
	if ctx.Err() == nil {
		return nil
	}
	// Open files outlast the unmount, and nothing would drop their pages after a deletion.
	fs.refusal.Store(int32(unix.ENOTCONN))
	fs.dropKernelCaches(server)
	return fusedevice.UnmountDevice(directory, deviceNumber)
}

func startServer(fs *fileSystem, directory string) (*fuse.Server, error) {
	// Unlike stat, statfs is never answered from the cache of a mount whose server has exited.
	if errors.Is(unix.Statfs(directory, new(unix.Statfs_t)), unix.ENOTCONN) {
		if err := fusedevice.Unmount(directory); err != nil {
			return nil, err
		}
	}
	options := &fuse.MountOptions{
		FsName: "tierstore", Name: "tierstore", Options: []string{"default_permissions"}, EnableSymlinkCaching: true,
		MaxWrite: fusedevice.MaxTransferSize, MaxBackground: maxBackgroundRequests, DisableSplice: true,
		Logger: slog.NewLogLogger(fs.config.Logger.Handler(), slog.LevelWarn),
	}
	if os.Geteuid() == 0 {
		options.AllowOther, options.DirectMountStrict = true, true
		options.DirectMountFlags = unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOATIME
	} else {
		options.Options = append(options.Options, "ro", "noatime")
	}
	server, err := fuse.NewServer(fs, directory, options)
	if err == nil {
		go server.Serve()
	}
	return server, err
}

// pollAccess makes every request fail while the snapshot is deleted or the credential is refused.
// An unreachable cluster changes nothing: the cached bytes are still those of the snapshot.
func (fs *fileSystem) pollAccess(ctx context.Context, server *fuse.Server) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	switch err := fs.snapshot.CheckRetained(ctx); {
	case err == nil:
		fs.refusal.Store(0)
	case errors.Is(err, clientcore.ErrExpired) || errors.Is(err, clientcore.ErrPermission):
		if errno := int32(fstree.ToErrno(err)); fs.refusal.Swap(errno) != errno {
			fs.config.Logger.Error("the snapshot can no longer be read", "error", err)
			fs.dropKernelCaches(server)
			// The replies that were on their way have filled the caches again.
			time.AfterFunc(pollInterval, func() { fs.dropKernelCaches(server) })
		}
	}
}

// dropKernelCaches invalidates the status and the pages of every inode, and so also its mappings. A cached
// name is useless then, because the kernel asks for the status of its directory to check the permissions.
func (fs *fileSystem) dropKernelCaches(server *fuse.Server) {
	for _, id := range fs.nodes.listIDs() {
		// The kernel may have forgotten the inode.
		_ = server.InodeNotify(id, 0, 0)
	}
}
