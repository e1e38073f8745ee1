package kernelcache

import (
	"errors"
	"maps"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// redirection is a call that has got ESTALE, and that the kernel is repeating.
type redirection struct {
	// flags are those of an open.
	flags  uint32
	isStat bool
	// isCovered says that the lookup has kept its node because of a mount.
	isCovered bool
	// found is the result of the repeated lookup of a stat, or nil.
	found *fstree.Entry
}

// redirectionTable is indexed by thread ID. Table.mutex guards it.
type redirectionTable struct {
	byThread map[uint32]*redirection
	// pruneCount is the length at which the entries of exited threads are deleted.
	pruneCount int
}

func (d *redirectionTable) add(threadID uint32, added *redirection) {
	const minPruneCount = 1024
	if d.byThread == nil {
		d.byThread = make(map[uint32]*redirection)
	} else if len(d.byThread) >= max(d.pruneCount, minPruneCount) {
		maps.DeleteFunc(d.byThread, func(threadID uint32, _ *redirection) bool { return !callers.IsThreadRunning(threadID) })
		d.pruneCount = 2 * len(d.byThread)
	}
	d.byThread[threadID] = added
}

func (d *redirectionTable) remove(threadID uint32) { delete(d.byThread, threadID) }

// findOpen returns nil unless the thread is repeating an open.
func (d *redirectionTable) findOpen(threadID uint32) *redirection {
	if repeated := d.byThread[threadID]; repeated != nil && !repeated.isStat {
		return repeated
	}
	return nil
}

func (d *redirectionTable) code(c *codec.Coder) {
	codec.Map(c, &d.byThread, func(threadID *uint32, repeated **redirection) {
		if c.IsDecoding() {
			*repeated = new(redirection)
		}
		codec.Uint(c, threadID)
		codec.Uint(c, &(*repeated).flags)
		codec.Each(c, codec.Bool, &(*repeated).isStat, &(*repeated).isCovered)
	})
}

// EndRedirection follows a lookup that has ended the thread's call.
func (s *Selector) EndRedirection(threadID uint32) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.redirections.remove(threadID)
}

// redirectOpen reports whether the thread's open of n may get ESTALE, which a repeated one must not. It requires s.table.mutex.
func (s *Selector) redirectOpen(n *Node, threadID, flags uint32) bool {
	if s.redirections.findOpen(threadID) != nil {
		s.redirections.remove(threadID)
		return false
	}
	s.redirections.add(threadID, &redirection{flags: flags})
	n.contendedAt = clock.Now()
	return true
}

// FailOpen returns err. After ESTALE for any reason, the next open is the kernel's last attempt.
func (s *Selector) FailOpen(n *Node, threadID, flags uint32, err error) error {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if errors.Is(err, unix.ESTALE) {
		s.redirectOpen(n, threadID, flags)
	} else {
		s.redirections.remove(threadID)
	}
	return err
}

// StatContext is what has preceded a request for attributes on its thread.
type StatContext struct {
	// MayFollowLookup is false if the call has not looked the name up.
	MayFollowLookup bool
	// HasLeftName says that the file has been renamed or removed since the thread's lookup.
	HasLeftName bool
	// IsRepeated says that the call follows RedirectStat. FoundAtLookup is then nil for a path without a lookup, such as /proc/self/fd/3.
	IsRepeated    bool
	FoundAtLookup *fstree.Entry
}

// TakeStatContext takes a stat of n that shows found. It ends the redirection of a stat.
func (s *Selector) TakeStatContext(threadID uint32, n *Node, found *fstree.Entry) (result StatContext) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if repeated := s.redirections.byThread[threadID]; repeated != nil && repeated.isStat {
		s.redirections.remove(threadID)
		result.IsRepeated, result.FoundAtLookup = true, repeated.found
	}
	latest := &s.table.latestLookups[threadID%latestLookupCount]
	isAfterLookup := latest.threadID == threadID && latest.node == n && latest.isPending
	result.MayFollowLookup = isAfterLookup || latest.threadID != threadID
	result.HasLeftName = isAfterLookup && n.isInVolume && (latest.key != found.Key || found.IsUnlinked)
	return result
}

// RedirectStat precedes an ESTALE that makes the kernel repeat the thread's stat.
func (s *Selector) RedirectStat(threadID uint32) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.redirections.add(threadID, &redirection{isStat: true})
}
