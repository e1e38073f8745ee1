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
// So after a write or close of a file that has several nodes, the mount causes IN_MODIFY on the others: it opens
// them for writing, calls fallocate, and answers these requests without any effect. Closing these
// descriptors causes IN_CLOSE_WRITE, so they stay open until the writer closes its own.

// maxDisplacedCount bounds the nodes of one file in closeReplay.displaced.
const maxDisplacedCount = 64

// closeReplay has the writes and closes that are due. Table.mutex guards its maps.
type closeReplay struct {
	// displaced has, by FileID, the nodes that have lost their name to another node of the same file.
	displaced map[uint64][]*Node
	// writers has, by FileID, the node of a write or close. One without the name takes precedence.
	writers map[uint64]*Node
	// isClosed has the FileIDs that are in writers or descriptors. It says whether a close is due.
	isClosed map[uint64]bool
	// descriptors has the mount's own, by FileID and by the file handle of the node.
	descriptors map[uint64]map[string]int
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
func (c *closeReplay) noteClose(n *Node) { c.addWriter(n, true) }

// NoteWrite follows a change of the content through open, which may be nil.
func (t *Table) NoteWrite(open *OpenFile) {
	if open.getContent() == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replay.addWriter(open.Node, false)
}

func (c *closeReplay) addWriter(n *Node, isClose bool) {
	isClosed, isKnown := c.isClosed[n.FileID]
	if !isKnown && !slices.ContainsFunc(c.displaced[n.FileID], func(other *Node) bool { return other == n || mayBeWatched(other) }) {
		return
	}
	if c.writers == nil {
		c.writers = make(map[uint64]*Node)
	}
	if c.isClosed == nil {
		c.isClosed, c.descriptors = make(map[uint64]bool), make(map[uint64]map[string]int)
	}
	c.isClosed[n.FileID] = isClosed || isClose
	if n.parent == nil || c.writers[n.FileID] == nil {
		c.writers[n.FileID] = n
	}
}

// dueReplay has the paths of the nodes that have missed a write, relative to the mount point.
type dueReplay struct {
	fileID   uint64
	paths    []string
	isClosed bool
}

// takeDueReplays clears closeReplay.writers.
func (c *Cache) takeDueReplays() (replays []dueReplay) {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	prefix := c.nodes.trees.Prefix
	for fileID, writer := range c.nodes.replay.writers {
		due := dueReplay{fileID: fileID, isClosed: c.nodes.replay.isClosed[fileID]}
		if writer.parent == nil && strings.HasPrefix(writer.Key, prefix) {
			due.paths = append(due.paths, writer.Key[len(prefix):])
		}
		for _, n := range c.nodes.replay.displaced[fileID] {
			if mayBeWatched(n) {
				due.paths = append(due.paths, filepath.Join(c.nodes.trees.ViewsName, refreshPrefix+strconv.FormatUint(n.ID, 10)))
			}
		}
		if due.isClosed {
			delete(c.nodes.replay.isClosed, fileID)
		}
		replays = append(replays, due)
	}
	c.nodes.replay.writers = nil
	return replays
}

// takeReplayDescriptors removes the mount's descriptors of a file from closeReplay.descriptors.
func (c *Cache) takeReplayDescriptors(fileID uint64) map[string]int {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	descriptors := c.nodes.replay.descriptors[fileID]
	delete(c.nodes.replay.descriptors, fileID)
	if descriptors == nil {
		return make(map[string]int)
	}
	return descriptors
}

// closeDescriptors sends no request that it waits for, because the descriptors have FOPEN_NOFLUSH.
func closeDescriptors(descriptors map[string]int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor)
	}
}

// replayCloses ignores errors: the file has been removed or is running, or the cluster is unreachable.
func (c *Cache) replayCloses() {
	for _, due := range c.takeDueReplays() {
		err := c.CallKernel(fstree.BackgroundTask{Ctx: c.config.Context}, func(context.Context) error { return c.replayWrite(&due) })
		if err != nil && due.isClosed {
			closeDescriptors(c.takeReplayDescriptors(due.fileID))
		}
	}
}

func (c *Cache) replayWrite(due *dueReplay) error {
	replay := &c.nodes.replay
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if !replay.threadID.CompareAndSwap(0, uint32(unix.Gettid())) {
		return unix.EBUSY
	}
	replay.fileID.Store(due.fileID)
	defer replay.fileID.Store(0)
	// While a descriptor can write, the kernel refuses to run its file.
	isRunning, descriptors := c.isRunning(due.fileID), c.takeReplayDescriptors(due.fileID)
	for index := 0; index < len(due.paths) && !isRunning; index++ {
		_ = causeModifyEvent(filepath.Join(c.config.MountPoint, due.paths[index]), c.config.DeviceNumber, due.fileID, descriptors)
	}
	c.nodes.mutex.Lock()
	isClosed, isKnown := replay.isClosed[due.fileID]
	isKept := !due.isClosed && isKnown && !isClosed && len(descriptors) <= 2*maxDisplacedCount
	if isKept {
		replay.descriptors[due.fileID] = descriptors
	}
	c.nodes.mutex.Unlock()
	if !isKept {
		closeDescriptors(descriptors)
	}
	replay.threadID.Store(0)
	for _, path := range due.paths {
		if strings.HasPrefix(path, c.nodes.trees.ViewsName+"/") {
			// This lookup fails, so the kernel drops the private name, which would keep the node.
			_ = unix.Access(filepath.Join(c.config.MountPoint, path), unix.F_OK)
		}
	}
	return nil
}

// causeModifyEvent does nothing unless path is the file fileID of this mount. It adds a descriptor of its node to descriptors.
func causeModifyEvent(path string, deviceNumber, fileID uint64, descriptors map[string]int) error {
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
	// The nodes of a file differ in their file handles, and not in st_ino.
	handle, _, err := unix.NameToHandleAt(found, "", unix.AT_EMPTY_PATH)
	nodeKey := path
	if err == nil {
		nodeKey = string(handle.Bytes())
	}
	writable, isOpen := descriptors[nodeKey]
	if !isOpen {
		writable, err = openWithoutInterrupt("/proc/self/fd/"+strconv.Itoa(found), unix.O_WRONLY|unix.O_NONBLOCK)
		if err != nil {
			return err
		}
		descriptors[nodeKey] = writable
	}
	return unix.Fallocate(writable, unix.FALLOC_FL_KEEP_SIZE, 0, 1)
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
	closeDescriptors(c.takeReplayDescriptors(fileID))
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
