package mount

import (
	"context"
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// inotify reports a write only on the writer's node, and with IN_EXCL_UNLINK only while that has the name.
// So after the close of a file that has several nodes, the mount causes IN_MODIFY and IN_CLOSE_WRITE on the others: it
// opens them for writing, calls fallocate, and answers these requests without any effect.

// maxDisplacedCount bounds the nodes of one file in closeReplay.displaced.
const maxDisplacedCount = 64

// closeReplay has the closes that are due. nodeTable.mutex guards its maps.
type closeReplay struct {
	// displaced has, by FileID, the nodes that have lost their name to another node of the same file.
	displaced map[uint64][]*node
	// writers has, by FileID, the node of a close. One without the name takes precedence.
	writers map[uint64]*node
	// threadID replays the closes of fileID. Both are zero between replays.
	threadID atomic.Uint32
	fileID   atomic.Uint64
}

func (c *closeReplay) addDisplaced(n *node) {
	if c.displaced == nil {
		c.displaced = make(map[uint64][]*node)
	}
	nodes := c.displaced[n.FileID]
	if len(nodes) == maxDisplacedCount {
		// Watches tend to be on the oldest nodes, and writers on the newest.
		index := slices.IndexFunc(nodes[:maxDisplacedCount/2], func(other *node) bool { return !mayBeWatched(other) })
		if index < 0 {
			index = maxDisplacedCount / 2
		}
		nodes = slices.Delete(nodes, index, index+1)
	}
	c.displaced[n.FileID] = append(nodes, n)
}

func (c *closeReplay) removeDisplaced(n *node) {
	if slices.Contains(c.displaced[n.FileID], n) {
		backend.RemoveFromIndex(c.displaced, n.FileID, n)
	}
}

// mayBeWatched takes a displaced node.
func mayBeWatched(n *node) bool { return n.unopenedLookupCount > 0 }

// noteClose follows the last close of a writable descriptor of n.
func (c *closeReplay) noteClose(n *node) {
	if !slices.ContainsFunc(c.displaced[n.FileID], func(other *node) bool { return other == n || mayBeWatched(other) }) {
		return
	}
	if c.writers == nil {
		c.writers = make(map[uint64]*node)
	}
	if n.parent == nil || c.writers[n.FileID] == nil {
		c.writers[n.FileID] = n
	}
}

// takeReplayPaths returns, by FileID, the paths of the nodes that have missed a close, relative to the mount point.
func (t *nodeTable) takeReplayPaths(prefix string) map[uint64][]string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.replay.writers) == 0 {
		return nil
	}
	paths := make(map[uint64][]string)
	for fileID, writer := range t.replay.writers {
		if writer.parent == nil && strings.HasPrefix(writer.Key, prefix) {
			paths[fileID] = append(paths[fileID], writer.Key[len(prefix):])
		}
		for _, n := range t.replay.displaced[fileID] {
			if mayBeWatched(n) {
				paths[fileID] = append(paths[fileID], filepath.Join(TransactionDirectoryName, refreshPrefix+strconv.FormatUint(n.id, 10)))
			}
		}
	}
	t.replay.writers = nil
	return paths
}

// replayCloses ignores errors: the file has been removed or is running, or the cluster is unreachable.
func (fs *fileSystem) replayCloses() {
	replay := &fs.nodes.replay
	for fileID, paths := range fs.nodes.takeReplayPaths(fs.volume.store.Prefix) {
		_ = fs.callKernel(fstree.BackgroundTask{Ctx: fs.volume.store.Context}, func(context.Context) error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if !replay.threadID.CompareAndSwap(0, uint32(unix.Gettid())) {
				return unix.EBUSY
			}
			defer replay.threadID.Store(0)
			replay.fileID.Store(fileID)
			defer replay.fileID.Store(0)
			// While a descriptor can write, the kernel refuses to run its file.
			isRunning := false
			fs.volume.visitReaders(fileID, func(h *handle) { isRunning = isRunning || h.flags&fstree.OpenForExecution != 0 })
			for index := 0; index < len(paths) && !isRunning; index++ {
				_ = causeWriteEvents(filepath.Join(fs.mountPoint, paths[index]), fs.direct.deviceNumber, fileID)
			}
			replay.threadID.Store(0)
			for _, path := range paths {
				if strings.HasPrefix(path, TransactionDirectoryName+"/") {
					// This lookup fails, so the kernel drops the private name, which would keep the node.
					_ = unix.Access(filepath.Join(fs.mountPoint, path), unix.F_OK)
				}
			}
			return nil
		})
	}
}

// causeWriteEvents does nothing unless path is the file fileID of this mount.
func causeWriteEvents(path string, deviceNumber, fileID uint64) error {
	found, err := openWithoutInterrupt(path, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return err
	}
	defer unix.Close(found)
	var stat unix.Statx_t
	err = unix.Statx(found, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &stat)
	if err != nil || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != deviceNumber || stat.Ino != fileID || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return err
	}
	writable, err := openWithoutInterrupt(getDescriptorPath(uintptr(found)), unix.O_WRONLY|unix.O_NONBLOCK)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(writable, unix.FALLOC_FL_KEEP_SIZE, 0, 1), unix.Close(writable))
}

func openWithoutInterrupt(path string, flags int) (int, error) {
	for {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
		if !errors.Is(err, unix.EINTR) {
			return descriptor, err
		}
	}
}

// waitForReplay precedes the reply to an open for execution.
func (t *nodeTable) waitForReplay(w waiter, fileID uint64) {
	for t.replay.fileID.Load() == fileID {
		if clock.Sleep(w.GetContext(), minPageLifetime) != nil {
			return
		}
	}
}

func (fs *fileSystem) isReplayRequest(r *request) bool {
	return r.Pid != 0 && r.Pid == fs.nodes.replay.threadID.Load()
}

// serveReplay answers each request of causeWriteEvents but a lookup. No open file has the handle zero.
func (fs *fileSystem) serveReplay(r *request) error {
	switch r.Opcode {
	case fusedevice.OpOpen:
		_, _, err := fs.nodes.getOpenedNode(r)
		fusedevice.AddOutput[fuse.OpenOut](r).OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
		return err
	case fusedevice.OpFallocate, fusedevice.OpFlush:
		return nil
	case fusedevice.OpGetXattr:
		return unix.ENODATA
	}
	return unix.EPERM
}

// lookUpDisplaced answers the lookup of a private name that ends in nodeID.
func (fs *fileSystem) lookUpDisplaced(r *request, nodeID string) error {
	id, _ := strconv.ParseUint(nodeID, 10, 64)
	n, at, err := fs.nodes.getNode(r, id)
	if err != nil {
		return unix.ENOENT
	}
	found, err := n.tree.Stat(r, at)
	if err == nil {
		err = found.ResolveAccess(r)
	}
	if err != nil {
		return err
	}
	fs.nodes.mutex.Lock()
	defer fs.nodes.mutex.Unlock()
	if fs.nodes.nodes[id] != n || n.size == unknownSize {
		return unix.ENOENT
	}
	n.lookupCount++
	output := fusedevice.AddOutput[fuse.EntryOut](r)
	output.NodeId = id
	fillAttributes(&output.Attr, &found)
	output.Size = uint64(n.size)
	return nil
}
