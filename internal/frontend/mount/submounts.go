package mount

import (
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// mountPointLifetime is the age up to which a mountPointSet stands for the mount namespaces of other processes.
const mountPointLifetime = time.Second

// mountPointSet has the results of listMountPoints for all mount namespaces.
type mountPointSet struct {
	mutex     sync.Mutex
	paths     []string
	expiresAt time.Duration
}

// mountLookup is a lookup by a mount call, or by an open with O_PATH, whose descriptor can be the target of one.
type mountLookup struct {
	namespace string
	// repliedAt is a clock time. The mount is taken to be attached within mountPointLifetime of it.
	repliedAt time.Duration
}

// mayLackMountOn reports whether s may predate a mount on n that threadID does not see. It requires s.mutex.
func (s *mountPointSet) mayLackMountOn(n *node, threadID uint32) bool {
	lookup, listedAt := n.getPages().mountLookup.Load(), s.expiresAt-mountPointLifetime
	return lookup != nil && listedAt < lookup.repliedAt+mountPointLifetime && lookup.namespace != callers.GetMountNamespace(threadID)
}

// listMountPoints returns the location.path of each name on which the thread sees another mount.
func (fs *fileSystem) listMountPoints(threadID uint32) (paths []string, _ error) {
	mounts, err := callers.ReadMounts(threadID)
	ownMounts := make(map[int]*mountinfo.Info)
	for _, mount := range mounts {
		if fs.direct.isOwnMount(mount) {
			ownMounts[mount.ID] = mount
		}
	}
	for _, mount := range mounts {
		if parent := ownMounts[mount.Parent]; parent != nil && mount.Mountpoint != parent.Mountpoint {
			coveredPath := path.Join("/", parent.Root, strings.TrimPrefix(mount.Mountpoint, parent.Mountpoint))
			paths = append(paths, fs.volume.prefix+coveredPath[1:])
		}
	}
	return paths, err
}

// isMountPoint reports whether a mount covers the file at. The kernel detaches it if a lookup returns another node.
func (fs *fileSystem) isMountPoint(r *request, at *location) bool {
	fs.nodes.mutex.Lock()
	n := at.parent.children[at.name]
	// No open follows the lookup that attaches a mount.
	mayBeCovered := n != nil && n.lookupCount > n.openCount
	fs.nodes.mutex.Unlock()
	if !mayBeCovered {
		return false
	}
	r.GetContext()
	// A process whose table is unreadable has exited.
	if paths, _ := fs.listMountPoints(r.Pid); slices.Contains(paths, at.path) {
		return true
	}
	all := &fs.mountPoints
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if clock.Now() >= all.expiresAt || all.mayLackMountOn(n, r.Pid) {
		all.paths = nil
		for _, processID := range callers.ListMountNamespaces() {
			paths, _ := fs.listMountPoints(processID)
			all.paths = append(all.paths, paths...)
		}
		all.expiresAt = clock.Now() + mountPointLifetime
	}
	return slices.Contains(all.paths, at.path)
}
