package filelock

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
	"weak"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// The encodings of this file are part of the mount's handover format. The successor continues
// the session, so other mounts notice nothing.

// IsIdle reports whether Code may run. Requests and Volume.RunInBackground must be suspended.
func (m *Manager) IsIdle() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s := m.session.Load(); s != nil && s.end.Load() == nil && (s.isLost.Load() || s.hasUndecidedCommits()) {
		return false
	}
	for _, f := range m.files {
		f.closes.mutex.Lock()
		eventCount := len(f.closes.events)
		f.closes.mutex.Unlock()
		if eventCount > 0 || f.isInTable && len(f.formerDirectories) > 0 {
			return false
		}
	}
	return true
}

// PreparePreviousFormat precedes the pause for CheckPreviousFormat. A worker that has only continued locks does not know the cluster's version.
func (m *Manager) PreparePreviousFormat() error {
	_, err := m.tables.checkFileTables(contextWaiter{m.volume.Context})
	return err
}

// CheckPreviousFormat returns an error if the previous release cannot continue the locks. It does not know the
// file tables, which would keep naming its session after an unlock. It has the requirements of IsIdle.
func (m *Manager) CheckPreviousFormat() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, f := range m.files {
		if f.isInTable && m.tables.hasFileTables.Load() {
			return fmt.Errorf("inode %d is locked, and after a finalized upgrade the previous release can take over only a mount without locks: %w",
				f.id, unix.EBUSY)
		}
	}
	return nil
}

func codeSession(g *codec.Graph, pointer **session) {
	codec.Reference(g, pointer, func(s *session) {
		codec.Fixed64(g.Coder, &s.id)
		codec.String(g.Coder, &s.key)
		codec.Atomic(g.Coder, codec.Int[int64], &s.validUntil)
		codec.Atomic(g.Coder, codec.Bool, &s.isLost)
		if g.IsDecoding() && s.isLost.Load() {
			// The format does not say whether writes under the session have been dropped.
			s.end.Store(new(sessionEnd))
		}
	})
}

// encodedGroup stands for the locks that one process group has in one session, or for the session of a Fence.
type encodedGroup struct {
	session *session
	// isBroken says that the session was lost while lockCount was positive.
	isBroken  bool
	grantedAt time.Duration
	lockCount int
}

func codeGroup(g *codec.Graph, pointer **encodedGroup) {
	codec.Reference(g, pointer, func(group *encodedGroup) {
		codeSession(g, &group.session)
		codec.Bool(g.Coder, &group.isBroken)
		codec.Int(g.Coder, &group.grantedAt)
		codec.Int(g.Coder, &group.lockCount)
	})
}

// listHolders omits those of AddLostLock.
func (h *holderSet) listHolders() []*lockHolder {
	holders := slices.AppendSeq(slices.Collect(maps.Keys(h.lost)), maps.Keys(h.live))
	return slices.DeleteFunc(holders, func(holder *lockHolder) bool { return holder.descriptor == nil })
}

// groupHolders prepares the encoding into g, once.
func (h *holderSet) groupHolders(g *codec.Graph) {
	if g.IsDecoding() || h.encodedGraph.Value() == g {
		return
	}
	h.encodedGraph = weak.Make(g)
	type groupKey struct {
		groupID int
		session *session
	}
	groups := make(map[groupKey]*encodedGroup)
	for _, holder := range h.listHolders() {
		key := groupKey{holder.GroupID, holder.session}
		if groups[key] == nil {
			groups[key] = &encodedGroup{session: holder.session}
		}
		group := groups[key]
		group.grantedAt, group.lockCount = max(group.grantedAt, holder.grantedAt), group.lockCount+holder.rangeCount
		holder.encodedGroup = group
	}
}

// CodeFence codes the fence of buffered changes. A decoded one needs Fence.SetWriter.
func (m *Manager) CodeFence(g *codec.Graph, pointer **Fence) {
	var condition *encodedGroup
	var holderGroups []*encodedGroup
	if f := *pointer; f != nil {
		condition, holderGroups = f.encode(g)
	}
	codeGroup(g, &condition)
	codec.Slice(g.Coder, &holderGroups, func(_ *codec.Coder, group **encodedGroup) { codeGroup(g, group) })
	if !g.IsDecoding() || condition == nil || condition.session == nil {
		return
	}
	*pointer = &Fence{
		manager: m, session: condition.session, encodedGroups: holderGroups, isAwaited: true,
		isLost: condition.session.isLost.Load() && (condition.lockCount > 0 || condition.isBroken),
		// The process without an ID may be anyone.
		changes: map[uint32]change{0: {process: new(process)}},
	}
}

// encode returns the session of f, and the groups whose release must commit its changes.
func (f *Fence) encode(g *codec.Graph) (condition *encodedGroup, holderGroups []*encodedGroup) {
	s, isLost := f.followSession()
	if isLost {
		s = newEndedSession()
	} else if s == nil {
		return nil, nil
	}
	m := f.manager
	m.mutex.Lock()
	m.holders.groupHolders(g)
	holders := m.holders.listHolders()
	m.mutex.Unlock()
	for _, holder := range holders {
		if relation, _ := f.getRelation(holder, nil); relation == HolderWriter && !slices.Contains(holderGroups, holder.encodedGroup) {
			holderGroups = append(holderGroups, holder.encodedGroup)
		}
	}
	return &encodedGroup{session: s, lockCount: 1}, holderGroups
}

// finishDecoding derives what the format lacks.
func (m *Manager) finishDecoding() {
	for _, f := range m.files {
		f.hasUnpublishedRelease.Store(f.isInTable && !f.isPublished && len(m.fences) > 0)
		for _, held := range f.locks {
			holder := held.holder
			found := m.NewLocker(f.id, holder.ProcessID, holder.descriptor.GetOpenerThreadID())
			holder.FileID, holder.OpenedInode, holder.OpenerProcessID = f.id, holder.descriptor.GetOpenedInode(), found.OpenerProcessID
			// A shell's lock is taken by a command that has exited.
			holder.CgroupHash = cmp.Or(found.CgroupHash, callers.ReadCgroupHash(found.OpenerProcessID))
			holder.session, holder.grantedAt = holder.encodedGroup.session, holder.encodedGroup.grantedAt
		}
		m.holders.addHolders(f.locks, nil)
		recordLocks(nil, f.locks)
	}
	for fence := range m.fences {
		for _, holder := range m.holders.listHolders() {
			if slices.Contains(fence.encodedGroups, holder.encodedGroup) {
				locker := &process{lineage: []uint32{holder.ProcessID}}
				fence.changes[holder.ProcessID] = change{locker, clock.Now()}
			}
		}
	}
}

func (l *lockRange) codeWithOwner(c *codec.Coder) {
	l.Code(c)
	codec.Fixed64(c, &l.owner)
}

// Code decodes into a new manager, and returns the function that starts its background work.
// It omits the locks of AddLostLock.
func (m *Manager) Code(g *codec.Graph, codeDescriptor func(*Descriptor)) (start func()) {
	for _, f := range m.files {
		m.followSession(f)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	c := g.Coder
	codec.Atomic(c, func(_ *codec.Coder, s **session) { codeSession(g, s) }, &m.session)
	codec.Atomic(c, codec.Int[int64], &m.lastUsedAt)
	m.holders.groupHolders(g)
	// The lost locks of a group come first.
	groups := make(map[int][]*encodedGroup)
	for _, holder := range m.holders.listHolders() {
		if !slices.Contains(groups[holder.GroupID], holder.encodedGroup) {
			groups[holder.GroupID] = append(groups[holder.GroupID], holder.encodedGroup)
		}
	}
	codec.Map(c, &groups, func(groupID *int, encoded *[]*encodedGroup) {
		codec.Int(c, groupID)
		codec.Slice(c, encoded, func(_ *codec.Coder, group **encodedGroup) { codeGroup(g, group) })
	})
	codec.Map(c, &m.files, func(id *uint64, f **lockedFile) {
		codec.Fixed64(c, id)
		if c.IsDecoding() {
			*f = m.volume.newLockedFile(*id)
			m.fileCount.Add(1)
		}
		(*f).code(g, codeDescriptor)
	})
	calls := m.calls.codeInterruptedCalls(c)
	return func() {
		m.mutex.Lock()
		m.finishDecoding()
		m.mutex.Unlock()
		for identity, call := range calls {
			m.calls.endCall(identity, call, true)
		}
		m.startMaintenance()
	}
}

func (f *lockedFile) code(g *codec.Graph, codeDescriptor func(*Descriptor)) {
	c := g.Coder
	codeSession(g, &f.session)
	codec.String(c, &f.directory)
	codec.Slice(c, &f.locks, func(_ *codec.Coder, held *lockRange) {
		held.codeWithOwner(c)
		codec.Reference(g, &held.holder, func(holder *lockHolder) {
			codeDescriptor(&holder.descriptor)
			codec.Uint(c, &holder.ProcessID)
			codec.Int(c, &holder.GroupID)
			// The lock may belong to its open file description.
			codec.Bool(c, new(true))
			codeGroup(g, &holder.encodedGroup)
		})
	})
	codec.Atomic(c, codec.Bool, &f.hasFailedPublication)
	codec.Each(c, codec.Bool, &f.isInTable, &f.isPublished, &f.isDelegated)
	codec.Each(c, codec.Int, &f.delegatedAt, &f.changedAt, &f.contendedAt)
	codec.Map(c, &f.closes.watched, func(descriptor *callers.Descriptor, owner *uint64) {
		descriptor.Code(c)
		codec.Fixed64(c, owner)
	})
}

// codeInterruptedCalls keeps the queue positions of the calls that the pause has deferred.
func (t *callTable) codeInterruptedCalls(c *codec.Coder) map[lockCallIdentity]*queuedCall {
	calls := make(map[lockCallIdentity]*queuedCall)
	for identity, call := range t.interruptedCalls.Range {
		calls[identity.(lockCallIdentity)] = call.(*queuedCall)
	}
	codec.Map(c, &calls, func(identity *lockCallIdentity, call **queuedCall) {
		codec.Fixed64(c, &identity.fileID)
		codec.Uint(c, &identity.threadID)
		identity.requested.codeWithOwner(c)
		if c.IsDecoding() {
			*call = newQueuedCall(t.volume)
		}
		codec.Each(c, codec.String, &(*call).key, &(*call).directory)
		codec.Fixed64(c, &(*call).ticket)
		codec.Bool(c, &(*call).isEnqueued)
		if c.IsDecoding() {
			// Only a wait is interrupted or deferred.
			(*call).hasWaited = true
		}
	})
	return calls
}

func (m *Manager) startMaintenance() {
	v, s := m.volume, m.session.Load()
	for _, f := range slices.Collect(maps.Values(m.files)) {
		f.userCount++
		f.mutex.TryAcquire(1)
		m.releaseFile(f)
		go m.watchCloses(f)
	}
	if s == nil || s.isLost.Load() {
		return
	}
	go v.RunInBackground("renew lock session", func(w waiter) error { return s.renew(w, v, clientcore.IfExists(s.key)) })
	go m.maintainSession(s)
	go m.answerInquiries(s)
	go m.maintainFileTables(s)
}
