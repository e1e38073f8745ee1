package kernelcache

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// The kernel answers a page fault, an asynchronous read, a copy_file_range or a descriptor's first
// transfer by itself if it starts at or after the cached size. The mount therefore polls
// the sizes of files that stay open. The polls take no lease, so they delay no commit.
const (
	// A file is polled after the time that it has been open and unchanged, over
	// pollBackoffDivisor, within these bounds.
	minPollInterval, maxPollInterval = 50 * time.Millisecond, 2 * time.Second
	pollBackoffDivisor               = 4
	// maxPollCount bounds the files of one round.
	maxPollCount = 16
)

// sizeWatch schedules the polls for a descriptor. Only RunPolls uses it.
type sizeWatch struct{ changedAt, dueAt time.Duration }

// pollState keeps a size that was read before a seek from reaching the kernel during it.
type pollState struct{ phase atomic.Int32 }

const pollIdle, pollReading, pollApplying = 0, 1, 2

func (s *pollState) beginRead() { s.phase.Store(pollReading) }

// applyResult calls apply unless cancelPoll has been called since beginRead.
func (s *pollState) applyResult(apply func()) {
	if s.phase.CompareAndSwap(pollReading, pollApplying) {
		apply()
		s.phase.Store(pollIdle)
	}
}

// cancelPoll returns once no earlier read can change the cached size.
func (s *pollState) cancelPoll(w fstree.Waiter) (err error) {
	s.phase.CompareAndSwap(pollReading, pollIdle)
	for err == nil && s.phase.Load() == pollApplying {
		err = clock.Sleep(w.GetContext(), minPageLifetime)
	}
	return err
}

// RunPolls polls the open files and replays closes until the mount ends.
func (c *Cache) RunPolls() {
	var due []*OpenFile
	for clock.Sleep(c.config.Context, minPollInterval) == nil {
		c.config.BackgroundMutex.RLock()
		if len(due) == 0 {
			due = c.findDuePolls()
		}
		count := min(len(due), maxPollCount)
		if count > 0 {
			c.pollSizes(due[:count])
			due = slices.Delete(due, 0, count)
		}
		c.replayCloses()
		c.config.BackgroundMutex.RUnlock()
	}
}

// findDuePolls returns one descriptor for each node.
func (c *Cache) findDuePolls() (due []*OpenFile) {
	now := clock.Now()
	for _, open := range c.nodes.GetOpenFiles() {
		watch := &open.sizeWatch
		if open.handle == nil || !fstree.CanTransfer(open.Flags) || now < watch.dueAt {
			continue
		}
		pages := open.Node.pages.Load()
		if watch.changedAt != 0 && (pages.isEmpty() || pages.hasMappers()) {
			due = append(due, open)
		}
		watch.changedAt = cmp.Or(watch.changedAt, now)
		watch.dueAt = now + min((now-watch.changedAt)/pollBackoffDivisor, maxPollInterval)
	}
	slices.SortFunc(due, func(a, b *OpenFile) int { return cmp.Compare(a.Node.ID, b.Node.ID) })
	return slices.CompactFunc(due, func(a, b *OpenFile) bool { return a.Node == b.Node })
}

// pollSizes ignores errors, since the next round repeats it.
func (c *Cache) pollSizes(due []*OpenFile) {
	files, reads := make([]Content, len(due)), make([]clientcore.ReadRequest, len(due))
	for index, open := range due {
		open.Node.poll.beginRead()
		files[index] = open.getContent()
		reads[index].Key, _ = files[index].GetLocation()
	}
	results, _ := c.config.Client.ReadMany(c.config.Context, reads...)
	for index, result := range results {
		f, n := files[index], due[index].Node
		if _, fileID := f.GetLocation(); result.FileID != fileID && !f.IsDirty() {
			// The next poll uses the new key of a file that has moved.
			f.FollowRename(fstree.BackgroundTask{Ctx: c.config.Context})
			continue
		}
		c.checkMappings(n, &result.Info)
		if c.applyPolledSize(n, f, &result.Info) {
			due[index].sizeWatch = sizeWatch{changedAt: clock.Now()}
		}
	}
}

// applyPolledSize reports whether committed is longer than the cached size of n, and still a part of f.
func (c *Cache) applyPolledSize(n *Node, f Content, committed *clientcore.Info) (hasGrown bool) {
	if f.IsDirty() {
		// The size omits the buffered appends, because a commit in flight may have added them to committed.
		_, fileID := f.GetLocation()
		if visible := f.ApplyChanges(*committed); committed.FileID != fileID || visible.Generation == 0 || visible.Size < committed.Size {
			return false
		}
		// Steady writes would make the kernel ignore every lookup through their descriptor.
		f = nil
	}
	if committed.Size <= c.nodes.GetSize(n) {
		return false
	}
	n.poll.applyResult(func() { c.SyncSize(fstree.BackgroundTask{Ctx: c.config.Context}, n, f, committed) })
	return true
}

// checkMappings takes the polled state of the file of n. Neither mmap nor F_SETFL sends a request, so
// only this bounds how long their order relative to a change stays unknown.
func (c *Cache) checkMappings(n *Node, current *clientcore.Info) {
	mapped, pages := n.GetMappedVersion(), n.pages.Load()
	hasOutdatedPages := mapped != nil && mapped.Version < current.Version &&
		pages.bypassedVersion.Swap(uint64(current.Version)) != uint64(current.Version)
	if mapped != nil && mapped.Generation < current.Generation {
		c.noteOutdatedMappings(n, mapped)
	}
	for _, h := range c.nodes.getReaders(n, nil) {
		if hasOutdatedPages {
			_, _ = callers.BypassPageCache(h.openerThreadID, current.FileID)
		}
		pass := h.pass.GetState()
		if opened := pass.Version; mapped == nil && opened != nil && pass.HasStat && opened.Version >= pass.SeenVersion &&
			opened.Generation < current.Generation && clock.Now()-pass.OpenedAt >= readpass.MaxIdleTime {
			if _, isMapped := callers.GetMappedEnd(h.openerThreadID, current.FileID); !isMapped {
				h.pass.DropUnmappedVersion(opened)
			}
		}
	}
}

// bypassPageCacheAfterOpen is for a cached size that may be zero, at which a transfer sends no request.
// The descriptor appears only after the reply to its open.
func (c *Cache) bypassPageCacheAfterOpen(h *OpenFile, fileID uint64) {
	task := fstree.BackgroundTask{Ctx: c.config.Context}
	for delay := time.Millisecond / 2; delay < maxPollInterval; delay *= 4 {
		time.Sleep(delay)
		_, err := c.nodes.GetFile(h.ID)
		if err != nil || h.bypassPageCache(task, h.openerThreadID, fileID, false) {
			return
		}
	}
}

// FinishOpen precedes the reply to the open of h, a descriptor of the volume whose file was found.
func (c *Cache) FinishOpen(w fstree.Waiter, h *OpenFile, found *fstree.Entry) {
	content := h.getContent()
	if h.Flags&unix.O_TRUNC == 0 {
		c.SyncSize(w, h.Node, content, new(content.ApplyChanges(content.GetPublishedInfo())))
	}
	if h.Flags&fstree.OpenForExecution != 0 {
		c.waitForReplay(w, found.FileID)
	}
	isEmpty := found.Size == 0 && h.Flags&unix.O_ACCMODE == unix.O_RDONLY
	if isEmpty || fstree.CanTransfer(h.Flags) && !content.IsDirty() && c.nodes.hasRewrite(h.Node) {
		go c.bypassPageCacheAfterOpen(h, found.FileID)
	}
}
