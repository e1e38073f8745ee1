package mount

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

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

// sizeWatch schedules the polls for a descriptor. Only watchSizes uses it.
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
func (s *pollState) cancelPoll(w waiter) (err error) {
	s.phase.CompareAndSwap(pollReading, pollIdle)
	for err == nil && s.phase.Load() == pollApplying {
		err = clock.Sleep(w.GetContext(), minPageLifetime)
	}
	return err
}

func (fs *fileSystem) watchSizes() {
	var due []*openFile
	for clock.Sleep(fs.volume.store.Context, minPollInterval) == nil {
		fs.volume.store.BackgroundMutex.RLock()
		if len(due) == 0 {
			due = fs.findDuePolls()
		}
		count := min(len(due), maxPollCount)
		if count > 0 {
			fs.pollSizes(due[:count])
			due = slices.Delete(due, 0, count)
		}
		fs.replayCloses()
		fs.volume.store.BackgroundMutex.RUnlock()
	}
}

// findDuePolls returns one descriptor for each node.
func (fs *fileSystem) findDuePolls() (due []*openFile) {
	now := clock.Now()
	for _, open := range fs.nodes.getOpenFiles() {
		_, isHandle := open.Descriptor.(*handle)
		watch := &open.sizeWatch
		if !isHandle || !fstree.CanTransfer(open.flags) || now < watch.dueAt {
			continue
		}
		pages := open.node.pages.Load()
		if watch.changedAt != 0 && (pages.isEmpty() || pages.hasMappers()) {
			due = append(due, open)
		}
		watch.changedAt = cmp.Or(watch.changedAt, now)
		watch.dueAt = now + min((now-watch.changedAt)/pollBackoffDivisor, maxPollInterval)
	}
	slices.SortFunc(due, func(a, b *openFile) int { return cmp.Compare(a.node.id, b.node.id) })
	return slices.CompactFunc(due, func(a, b *openFile) bool { return a.node == b.node })
}

// pollSizes ignores errors, since the next round repeats it.
func (fs *fileSystem) pollSizes(due []*openFile) {
	v := fs.volume
	files, reads := make([]*file, len(due)), make([]clientcore.ReadRequest, len(due))
	for index, open := range due {
		open.node.poll.beginRead()
		files[index] = open.Descriptor.(*handle).file.Load()
		reads[index].Key, _ = files[index].getLocation()
	}
	results, _ := v.store.Client.ReadMany(v.store.Context, reads...)
	for index, result := range results {
		f, n := files[index], due[index].node
		if _, fileID := f.getLocation(); result.FileID != fileID && !f.isDirty.Load() {
			// The next poll uses the new key of a file that has moved.
			_, _ = f.resolve(fstree.BackgroundTask{Ctx: v.store.Context}, v.store.Fetch)
			continue
		}
		fs.checkMappings(n, &result.Info)
		if !f.isDirty.Load() && result.Size > fs.nodes.getSize(n) {
			n.poll.applyResult(func() { fs.syncSize(fstree.BackgroundTask{Ctx: v.store.Context}, n, f, &result.Info) })
			due[index].sizeWatch = sizeWatch{changedAt: clock.Now()}
		}
	}
}

// checkMappings takes the polled state of the file of n. Neither mmap nor F_SETFL sends a request, so
// only this bounds how long their order relative to a change stays unknown.
func (fs *fileSystem) checkMappings(n *node, current *clientcore.Info) {
	mapped, pages := n.getMappedVersion(), n.pages.Load()
	hasOutdatedPages := mapped != nil && mapped.Version < current.Version &&
		pages.bypassedVersion.Swap(uint64(current.Version)) != uint64(current.Version)
	for _, h := range fs.nodes.getReaders(n, nil) {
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

// bypassPageCacheAfterOpen is for an empty file, whose transfers would send no request.
// The descriptor appears only after the reply to its open.
func (fs *fileSystem) bypassPageCacheAfterOpen(h *handle, handleID, fileID uint64) {
	task := fstree.BackgroundTask{Ctx: fs.volume.store.Context}
	for delay := time.Millisecond / 2; delay < maxPollInterval; delay *= 4 {
		time.Sleep(delay)
		_, err := fs.nodes.getFile(handleID)
		if err != nil || h.bypassPageCache(task, h.openerThreadID, fileID, false) {
			return
		}
	}
}
