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

// coverageCheckInterval is the time between two listings for the journal, while files are looked up without an open.
const coverageCheckInterval = 2 * time.Second

// mountPointCache has the results of ListMountPoints for all mount namespaces.
type mountPointCache struct {
	// mutex is held during a listing.
	mutex sync.Mutex
	paths []string
	// These are clock times. The listings so far are paid for at paidAt.
	listedAt, paidAt time.Duration
}

// contains reports whether a mount covers coveredPath.
func (c *mountPointCache) contains(coveredPath string, isContended bool, list func() []string) bool {
	return slices.Contains(c.getPaths(coveredPath, isContended, list), coveredPath)
}

// getPaths calls list unless the latest listing has begun after this call, is recent and has
// expectedPath, or another would cost too much.
func (c *mountPointCache) getPaths(expectedPath string, isContended bool, list func() []string) []string {
	calledAt, maxDebt := clock.Now(), maxListingDebt
	if isContended {
		maxDebt /= 2
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := clock.Now()
	isRecentEnough := isWithin(MountPointLifetime, c.listedAt) && (c.paidAt-now > maxDebt || slices.Contains(c.paths, expectedPath))
	if c.listedAt <= calledAt && !isRecentEnough {
		c.paths, c.listedAt = list(), now
		c.paidAt = min(max(c.paidAt, now)+(clock.Now()-now)*listingCostFactor, now+2*maxListingDebt)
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
	return c.mountPoints.contains(at.Path, at.facts.isContended, c.listAllMountPoints)
}

// RunCoverageChecks adds the covered files to the journal until the mount ends. After a crash their lookups
// would otherwise return new nodes.
func (c *Cache) RunCoverageChecks() {
	t := c.nodes
	// A mount is attached some time after its lookup, so two listings follow that.
	var earlierCounts [2]uint64
	for t.journal != nil && clock.Sleep(c.config.Context, coverageCheckInterval) == nil {
		t.mutex.Lock()
		count := t.unopenedLookupCount
		t.mutex.Unlock()
		isDue := earlierCounts != [2]uint64{count, count}
		earlierCounts = [2]uint64{earlierCounts[1], count}
		if isDue {
			for _, coveredPath := range c.mountPoints.getPaths("", true, c.listAllMountPoints) {
				c.recordCovered(coveredPath)
			}
		}
	}
}

func (c *Cache) recordCovered(coveredPath string) {
	t := c.nodes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.nodes[RootNodeID]
	for name := range strings.SplitSeq(strings.TrimPrefix(coveredPath, t.trees.Prefix), "/") {
		if n = n.children[name]; n == nil {
			return
		}
	}
	if n.isInVolume && n.FileType == unix.S_IFREG && !n.isCovered {
		n.isCovered = true
		t.journal.recordNode(t, n)
	}
}
