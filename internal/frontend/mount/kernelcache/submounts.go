package kernelcache

import (
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// Only the tables of all mount namespaces tell whether a mount covers a name, and reading them takes
// milliseconds. A lookup gets a new listing while those take at most 1/listingCostFactor of the time,
// after a burst. Beyond that it uses one that is up to MountPointLifetime old.
const (
	MountPointLifetime = time.Second
	listingCostFactor  = 100
	// maxListingDebt is the burst, times listingCostFactor. The names that change their node often get half of it.
	maxListingDebt = 20 * time.Second
)

// mountPointCache has the results of ListMountPoints for all mount namespaces.
type mountPointCache struct {
	// mutex is held during a listing.
	mutex sync.Mutex
	paths []string
	// These are clock times. The listings so far are paid for at paidAt.
	listedAt, paidAt time.Duration
}

// contains calls list unless the latest listing has begun after this call, or another would cost too much.
func (c *mountPointCache) contains(coveredPath string, isContended bool, list func() []string) bool {
	calledAt, maxDebt := clock.Now(), maxListingDebt
	if isContended {
		maxDebt /= 2
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := clock.Now()
	isUsable := c.listedAt > calledAt || isWithin(MountPointLifetime, c.listedAt) && (c.paidAt-now > maxDebt || slices.Contains(c.paths, coveredPath))
	if !isUsable {
		c.paths, c.listedAt = list(), now
		c.paidAt = min(max(c.paidAt, now)+(clock.Now()-now)*listingCostFactor, now+2*maxListingDebt)
	}
	return slices.Contains(c.paths, coveredPath)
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

// isMountPoint reports whether a mount covers the file at. The kernel detaches it if a lookup returns another node.
func (c *Cache) isMountPoint(r Caller, at *Location) bool {
	r.GetContext()
	return c.mountPoints.contains(at.Path, at.facts.isContended, func() (paths []string) {
		for _, processID := range callers.ListMountNamespaces() {
			// A process whose table is unreadable has exited.
			visible, _ := c.ListMountPoints(processID)
			paths = append(paths, visible...)
		}
		return paths
	})
}
