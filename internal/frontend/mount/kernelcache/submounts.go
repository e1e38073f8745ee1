package kernelcache

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// Only the tables of all mount namespaces tell whether a mount covers a name, and reading them takes milliseconds. So
// a name that changes its node often has its callers inspected instead (Node.excludesMounts).
const (
	// MountPointLifetime is how long a listing shows that a name is covered. Only a new listing shows that it is not.
	MountPointLifetime = time.Second
	// maxMountCallTime bounds the wait for a thread that may be between the lookup of a mount point and the attachment.
	maxMountCallTime      = time.Second
	mountCallPollInterval = 100 * time.Microsecond
)

// mountPointCache has the results of ListMountPoints for all mount namespaces.
type mountPointCache struct {
	// mutex is held during a listing.
	mutex sync.Mutex
	paths []string
	// listedAt is the clock time at which the listing began.
	listedAt time.Duration
}

// containsRecently reports whether a listing within MountPointLifetime has had coveredPath.
func (c *mountPointCache) containsRecently(coveredPath string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return isWithin(MountPointLifetime, c.listedAt) && slices.Contains(c.paths, coveredPath)
}

// getPaths returns the result of a call of list that begins after this call. Concurrent calls share one.
func (c *mountPointCache) getPaths(list func() []string) []string {
	calledAt := clock.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.listedAt <= calledAt {
		c.listedAt = clock.Now()
		c.paths = list()
	}
	return c.paths
}

// ListMountPoints returns the location.path of each name on which the thread sees another mount.
func (c *Cache) ListMountPoints(threadID uint32) (paths []string, _ error) {
	mounts, err := callers.ReadMounts(threadID)
	ownMounts := make(map[int]*mountinfo.Info)
	for _, mount := range mounts {
		if unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == c.config.DeviceNumber {
			ownMounts[mount.ID] = mount
		}
	}
	for _, mount := range mounts {
		if parent := ownMounts[mount.Parent]; parent != nil && mount.Mountpoint != parent.Mountpoint {
			coveredPath := path.Join("/", parent.Root, strings.TrimPrefix(mount.Mountpoint, parent.Mountpoint))
			paths = append(paths, c.nodes.trees.Prefix+coveredPath[1:])
		}
	}
	return paths, err
}

func (c *Cache) listAllMountPoints() (paths []string) {
	for _, processID := range callers.ListMountNamespaces() {
		// A process whose table is unreadable has exited.
		visible, _ := c.ListMountPoints(processID)
		paths = append(paths, visible...)
	}
	return paths
}

// isMountPoint reports whether a mount covers the file at. The kernel detaches it if a lookup returns another node.
func (c *Cache) isMountPoint(r Caller, at *Location) bool {
	r.GetContext()
	if c.mountPoints.containsRecently(at.Path) {
		return true
	}
	mayBeMounting := func(threadID uint32) bool { return threadID != r.GetThreadID() && callers.MayBeMounting(threadID) }
	for startedAt := clock.Now(); isWithin(maxMountCallTime, startedAt) && slices.ContainsFunc(c.nodes.getSilentThreads(at), mayBeMounting); {
		time.Sleep(mountCallPollInterval)
	}
	return slices.Contains(c.mountPoints.getPaths(c.listAllMountPoints), at.Path)
}

// HasMountsAtOrUnder reports whether a mount covers the file or directory at path, or a name below it. It blocks.
func (c *Cache) HasMountsAtOrUnder(path string) bool {
	return slices.ContainsFunc(c.mountPoints.getPaths(c.listAllMountPoints), func(coveredPath string) bool {
		return strings.HasPrefix(coveredPath+"/", path+"/")
	})
}

// silentLookups has the latest files that a thread has looked up without any other request since. A call of mount
// looks up its target and then its source.
type silentLookups struct {
	// threadID is zero once another request has followed. Table.mutex guards only nodes.
	threadID atomic.Uint32
	nodes    [2]*Node
}

func (s *silentLookups) add(threadID uint32, n *Node) {
	if s.threadID.Swap(threadID) != threadID {
		s.nodes = [2]*Node{n}
	} else if s.nodes[0] != n {
		s.nodes = [2]*Node{n, s.nodes[0]}
	}
}

// NoteOtherRequest takes each request of the thread that is not a lookup.
func (t *Table) NoteOtherRequest(threadID uint32) {
	if silent := &t.silentLookups[threadID%latestLookupCount]; silent.threadID.Load() == threadID {
		silent.threadID.CompareAndSwap(threadID, 0)
	}
}

// getSilentThreads returns the threads that have sent only lookups since that of the node at.
func (t *Table) getSilentThreads(at *Location) (threadIDs []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	named := at.Parent.children[at.Name]
	for index := range t.silentLookups {
		silent := &t.silentLookups[index]
		if threadID := silent.threadID.Load(); threadID != 0 && named != nil && slices.Contains(silent.nodes[:], named) {
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

// restoreCoveredFiles gives each file that a mount covers the node that it had in the worker that has crashed. It runs before
// the worker serves. A file that cannot be read gets a new node, and the kernel detaches its mount.
func (c *Cache) restoreCoveredFiles(previous *journalContent) {
	t := c.nodes
	ctx, cancel := context.WithTimeout(c.config.Context, maxKernelWait)
	defer cancel()
	for _, coveredPath := range c.listAllMountPoints() {
		at := t.FindLocation(t.nodes[RootNodeID], strings.Split(strings.TrimPrefix(coveredPath, t.trees.Prefix), "/"))
		if at.Parent == nil || at.Parent.children[at.Name] != nil {
			continue
		}
		info, err := c.config.Client.Stat(ctx, at.Path)
		if err != nil {
			continue
		}
		id, address := previous.getFileNodeID(info.FileID), at.GetAddress()
		address.FileID = info.FileID
		n := t.nodes[id]
		if n == nil {
			n = t.restoreNode(id, fstree.GetMode(at.Path, &info)&unix.S_IFMT, address)
		}
		n.unopenedLookupCount, n.size = 1, unknownSize
		n.attach(at.Parent, at.Name)
	}
}
