package mount

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

// A mount with little load has no current state of its directories, so each name of a path would take a round
// trip. The first lookup therefore reads the caller's whole path into the cache. Unlike a walk, this keeps no
// result outside its lease. See journal/mount-round-trips.md.

// minPrefetchInterval bounds the time spent inspecting callers when a stall has ended all leases of a busy mount.
const minPrefetchInterval = time.Millisecond

// slowPrefetchInterval is the time between two walks that add their directories to the read of their name in a slow site.
// The others share their reads of directories.
const slowPrefetchInterval = 20 * time.Millisecond

// prefetchTimeout keeps an unreadable file from failing the lookup of its directory, after which the kernel would
// drop that and detach the mounts below it.
const prefetchTimeout = 100 * time.Millisecond

// prefetchLimiter holds the clock time from which the next path may be prefetched.
type prefetchLimiter struct{ nextAt atomic.Int64 }

func (l *prefetchLimiter) tryAcquire(interval time.Duration) bool {
	nextAt, now := l.nextAt.Load(), clock.Now()
	return int64(now) >= nextAt && l.nextAt.CompareAndSwap(nextAt, int64(now+interval))
}

// shouldPrefetchPath takes a lookup that needs a round trip. That of a cached directory holds no lock.
func (fs *nameServer) shouldPrefetchPath(known *kernelcache.KnownName) bool {
	return known.Child != nil && known.Child.IsVolumeDirectory() && fs.prefetches.tryAcquire(minPrefetchInterval)
}

// prefetchCallerPath blocks r, the lookup of name. After a failure, the lookups' own reads report it.
func (fs *nameServer) prefetchCallerPath(r *request, parent *kernelcache.Node, directoryKey, name string) {
	ctx, cancel := context.WithTimeout(r.GetContext(), min(prefetchTimeout, fs.volume.Store.Timeout/4))
	defer cancel()
	if ctx.Err() != nil {
		return
	}
	call, _ := callers.Inspect(r)
	paths, _ := call.GetPaths()
	for _, path := range paths {
		names := findNames(path, name)
		key := directoryKey + strings.Join(names, "/")
		if len(names) < 2 || object.ValidateKey(key+"/") != nil {
			continue
		}
		lastKeys := []string{key + "/", key}
		if at := fs.nodes.FindLocation(parent, names); at.Parent != nil && fs.nodes.PredictFile(at.Parent, at.Name) {
			lastKeys = lastKeys[1:]
		}
		directoryKeys := listExpiringDirectories(fs.volume, directoryKey, names[:len(names)-1], object.DefaultValidity)
		_, _ = prefetchPath(ctx, fs.volume, directoryKeys, lastKeys, readsContent(&call))
		return
	}
}
