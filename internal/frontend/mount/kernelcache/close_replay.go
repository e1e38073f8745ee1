package kernelcache

import (
	"context"
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// inotify reports a write only on the writer's node, and with IN_EXCL_UNLINK only while that has the name.
// So after the close of a file that has several nodes, the mount causes IN_MODIFY and IN_CLOSE_WRITE on the others: it
// opens them for writing, calls fallocate, and answers these requests without any effect.

// maxDisplacedCount bounds the nodes of one file in closeReplay.displaced.
const maxDisplacedCount = 64

// closeReplay has the closes that are due. Table.mutex guards its maps.
type closeReplay struct {
	// displaced has, by FileID, the nodes that have lost their name to another node of the same file.
	displaced map[uint64][]*Node
	// writers has, by FileID, the node of a close. One without the name takes precedence.
	writers map[uint64]*Node
	// threadID replays the closes of fileID. Both are zero between replays.
	threadID atomic.Uint32
	fileID   atomic.Uint64
}

func (c *closeReplay) addDisplaced(n *Node) {
	if c.displaced == nil {
		c.displaced = make(map[uint64][]*Node)
	}
	nodes := c.displaced[n.FileID]
	if len(nodes) == maxDisplacedCount {
		// Watches tend to be on the oldest nodes, and writers on the newest.
		index := slices.IndexFunc(nodes[:maxDisplacedCount/2], func(other *Node) bool { return !mayBeWatched(other) })
		if index < 0 {
			index = maxDisplacedCount / 2
		}
		nodes = slices.Delete(nodes, index, index+1)
	}
	c.displaced[n.FileID] = append(nodes, n)
}

func (c *closeReplay) removeDisplaced(n *Node) {
	if slices.Contains(c.displaced[n.FileID], n) {
		fstree.RemoveFromIndex(c.displaced, n.FileID, n)
	}
}

// mayBeWatched takes a displaced node.
func mayBeWatched(n *Node) bool { return n.unopenedLookupCount > 0 }

// noteClose follows the last close of a writable descriptor of n.
func (c *closeReplay) noteClose(n *Node) {
	if !slices.ContainsFunc(c.displaced[n.FileID], func(other *Node) bool { return other == n || mayBeWatched(other) }) {
		return
	}
	if c.writers == nil {
		c.writers = make(map[uint64]*Node)
	}
	if n.parent == nil || c.writers[n.FileID] == nil {
		c.writers[n.FileID] = n
	}
}

// takeReplayPaths returns, by FileID, the paths of the nodes that have missed a close, relative to the mount point.
func (c *Cache) takeReplayPaths() map[uint64][]string {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	if len(c.nodes.replay.writers) == 0 {
		return nil
	}
	paths, prefix := make(map[uint64][]string), c.nodes.trees.Prefix
	for fileID, writer := range c.nodes.replay.writers {
		if writer.parent == nil && strings.HasPrefix(writer.Key, prefix) {
			paths[fileID] = append(paths[fileID], writer.Key[len(prefix):])
		}
		for _, n := range c.nodes.replay.displaced[fileID] {
			if mayBeWatched(n) {
				paths[fileID] = append(paths[fileID], filepath.Join(c.nodes.trees.ViewsName, refreshPrefix+strconv.FormatUint(n.ID, 10)))
			}
		}
	}
	c.nodes.replay.writers = nil
	return paths
}

// replayCloses ignores errors: the file has been removed or is running, or the cluster is unreachable.
func (c *Cache) replayCloses() {
	replay := &c.nodes.replay
	for fileID, paths := range c.takeReplayPaths() {
		_ = c.CallKernel(fstree.BackgroundTask{Ctx: c.config.Context}, func(context.Context) error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if !replay.threadID.CompareAndSwap(0, uint32(unix.Gettid())) {
				return unix.EBUSY
			}
			defer replay.threadID.Store(0)
			replay.fileID.Store(fileID)
			defer replay.fileID.Store(0)
			// While a descriptor can write, the kernel refuses to run its file.
			isRunning := c.isRunning(fileID)
			for index := 0; index < len(paths) && !isRunning; index++ {
				_ = causeWriteEvents(filepath.Join(c.config.MountPoint, paths[index]), c.config.DeviceNumber, fileID)
			}
			replay.threadID.Store(0)
			for _, path := range paths {
				if strings.HasPrefix(path, c.nodes.trees.ViewsName+"/") {
					// This lookup fails, so the kernel drops the private name, which would keep the node.
					_ = unix.Access(filepath.Join(c.config.MountPoint, path), unix.F_OK)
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
	writable, err := openWithoutInterrupt("/proc/self/fd/"+strconv.Itoa(found), unix.O_WRONLY|unix.O_NONBLOCK)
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
func (c *Cache) waitForReplay(w fstree.Waiter, fileID uint64) {
	for c.nodes.replay.fileID.Load() == fileID {
		if clock.Sleep(w.GetContext(), minPageLifetime) != nil {
			return
		}
	}
}

func (c *Cache) isRunning(fileID uint64) bool {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	for _, open := range c.nodes.files {
		if open.Flags&fstree.OpenForExecution != 0 && open.Node.FileID == fileID {
			return true
		}
	}
	return false
}

// IsReplayThread reports whether the thread is replaying closes. Its requests must have no effect.
func (t *Table) IsReplayThread(threadID uint32) bool {
	return threadID != 0 && threadID == t.replay.threadID.Load()
}

// AddDisplacedLookup counts a lookup of n under its private name, and returns the size to cache, or ENOENT.
func (t *Table) AddDisplacedLookup(n *Node) (int64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nodes[n.ID] != n || n.size == unknownSize {
		return 0, unix.ENOENT
	}
	n.lookupCount++
	return n.size, nil
}
