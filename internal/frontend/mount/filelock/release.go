package filelock

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
)

// maxConcurrentCommits bounds the commits of one release or recovery.
const maxConcurrentCommits = 64

// contextWaiter lets several goroutines share the context of a request.
type contextWaiter struct{ ctx context.Context }

func (w contextWaiter) GetContext() context.Context { return w.ctx }

// runConcurrently calls task for each item, and returns the first error.
func runConcurrently[T any](w waiter, items []T, task func(waiter, T) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentCommits)
	for _, item := range items {
		shared := contextWaiter{w.GetContext()}
		tasks.Go(func() error { return task(shared, item) })
	}
	return tasks.Wait()
}

// getRelation returns how close the processes that have changed the buffer of f under holder's lock are to holder.
// releaser frees the lock, and is nil if it is unknown. hasEarlierChanges says that a HolderWriter has changed it before the lock.
func (f *Fence) getRelation(holder *lockHolder, releaser *process) (relation Relation, hasEarlierChanges bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, made := range f.changes {
		p := made.process
		isHolder := p.descendsFrom(&holder.Locker) || p.mayHaveInherited(holder, releaser)
		switch {
		case made.madeAt < holder.heldSince:
			hasEarlierChanges = hasEarlierChanges || isHolder
		case isHolder:
			return HolderWriter, false
		case p.groupID == holder.GroupID:
			relation = GroupWriter
		}
	}
	return relation, hasEarlierChanges
}

// updateAwaited sets f.isAwaited if isProtected, and returns it.
func (f *Fence) updateAwaited(isProtected bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isAwaited = f.isAwaited || isProtected
	return f.isAwaited
}

// mayHaveInherited reports whether p may have got the descriptor of holder, although it does not descend from its opener.
func (p *process) mayHaveInherited(holder *lockHolder, releaser *process) bool {
	switch {
	case holder.OpenerProcessID == 0 && p.groupID == holder.GroupID:
		return true
	case releaser != nil:
		return slices.Contains(p.lineage, releaser.id) || p.groupID == releaser.groupID && p.groupID != holder.GroupID
	}
	// The kernel does not say who has closed a read-only descriptor.
	return holder.isClosed && p.detachedAt > holder.heldSince && p.getCgroupHash() == holder.CgroupHash
}

// commitHolderWrites commits what may have been written by the holders of those of f.locks that remaining lacks.
// A lock may protect other files than its own. The other writes of the mount wait for commitOtherWrites.
func (m *Manager) commitHolderWrites(w waiter, f *lockedFile, remaining []lockRange) error {
	isRemaining := make(map[lockRange]bool, len(remaining))
	for _, held := range remaining {
		held.isClosing = false
		isRemaining[held] = true
	}
	release := Release{FileID: f.id, StartedAt: clock.Now()}
	for _, held := range f.locks {
		held.isClosing = false
		if isRemaining[held] {
			continue
		}
		release.ProcessID, release.IsExclusive, release.Relation = held.holder.ProcessID, held.isExclusive, HolderWriter
		release.OnDrop = func() { m.addDrop(f, droppedWrite{[]lockRange{held}, func() bool { return false }}) }
		if err := held.holder.descriptor.CommitWrites(w, release); err != nil {
			return err
		}
		for _, fence := range m.listFences() {
			relation, hasEarlierChanges := fence.getRelation(held.holder, held.holder.releaser.Load())
			if hasEarlierChanges && fence.writer.IsCreating() {
				// The next holder would not find the file, even on this mount.
				relation = HolderWriter
			}
			if release.Relation = relation; relation != OtherWriter {
				if err := fence.writer.CommitWrites(w, release); err != nil {
					return err
				}
			} else if fence.updateAwaited(hasEarlierChanges) {
				m.addUnpublishedRelease(f, held.holder)
			}
		}
	}
	return nil
}

// addUnpublishedRelease follows the release of holder's lock while buffered changes may have been made under it.
func (m *Manager) addUnpublishedRelease(f *lockedFile, holder *lockHolder) {
	locker := holder.Locker
	if holder.isClosed && holder.releaser.Load() == nil {
		// Any process may have had the descriptor, and no longer shows it.
		locker.CgroupHash = 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !f.hasUnpublishedRelease.Swap(true) {
		f.releasedLockers = make(map[Locker]bool)
	}
	if f.releasedLockers != nil {
		f.releasedLockers[locker] = true
	}
}

// listReleasedLockers requires Manager.mutex and f.hasUnpublishedRelease.
func (f *lockedFile) listReleasedLockers() []Locker {
	if f.releasedLockers == nil {
		return []Locker{{FileID: f.id}}
	}
	return slices.Collect(maps.Keys(f.releasedLockers))
}

// commitOtherWrites must precede a change of the tables that lets another mount take a lock that has been freed.
// Until then the next holder can only be on this mount, where it sees buffered in-place writes.
func (m *Manager) commitOtherWrites(w waiter, f *lockedFile) error {
	if !f.hasUnpublishedRelease.Load() {
		return nil
	}
	awaited := slices.DeleteFunc(m.listFences(), func(fence *Fence) bool { return !fence.updateAwaited(false) })
	return runConcurrently(w, awaited, func(w waiter, fence *Fence) error {
		return fence.writer.CommitWrites(w, Release{FileID: f.id, Relation: OtherWriter})
	})
}
