package filelock

import (
	"maps"
	"slices"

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
	if s := m.session.Load(); s != nil && !s.isLost.Load() && s.hasUndecidedCommits() {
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

func codeSession(g *codec.Graph, pointer **session) {
	codec.Reference(g, pointer, func(s *session) {
		codec.Fixed64(g.Coder, &s.id)
		codec.String(g.Coder, &s.key)
		codec.Atomic(g.Coder, codec.Int[int64], &s.validUntil)
		codec.Atomic(g.Coder, codec.Bool, &s.isLost)
	})
}

// CodeFence omits the writers, which must call AddWriter again.
func CodeFence(g *codec.Graph, pointer **Fence) {
	codec.Reference(g, pointer, func(f *Fence) {
		codeSession(g, &f.session)
		codec.Atomic(g.Coder, codec.Bool, &f.isBroken)
		codec.Atomic(g.Coder, codec.Int[int64], &f.grantedAt)
		lockCount := int(f.lockCount.Load())
		codec.Int(g.Coder, &lockCount)
		f.lockCount.Store(int32(lockCount))
	})
}

func (l *lockRange) codeWithOwner(c *codec.Coder) {
	l.Code(c)
	codec.Fixed64(c, &l.owner)
}

// Code decodes into a new manager, and returns the function that starts its background work.
// It omits the fences of AddLostFence.
func (m *Manager) Code(g *codec.Graph, codeDescriptor func(*Descriptor)) (start func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	c := g.Coder
	codec.Atomic(c, func(_ *codec.Coder, s **session) { codeSession(g, s) }, &m.session)
	codec.Atomic(c, codec.Int[int64], &m.lastUsedAt)
	codec.Map(c, &m.fences, func(groupID *int, fences *[]*Fence) {
		codec.Int(c, groupID)
		kept := slices.DeleteFunc(slices.Clone(*fences), func(f *Fence) bool { return f.session.id == 0 })
		codec.Slice(c, &kept, func(_ *codec.Coder, f **Fence) { CodeFence(g, f) })
		*fences = slices.Concat(m.fences[*groupID], kept)
	})
	codec.Map(c, &m.files, func(id *uint64, f **lockedFile) {
		codec.Fixed64(c, id)
		if c.IsDecoding() {
			*f = m.newLockedFile(*id)
			m.fileCount.Add(1)
		}
		(*f).code(g, codeDescriptor)
	})
	calls := m.codeInterruptedCalls(c)
	return func() {
		for identity, call := range calls {
			m.endCall(identity, call, true)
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
			codec.Uint(c, &holder.processID)
			codec.Int(c, &holder.groupID)
			codec.Bool(c, &holder.isInheritable)
			CodeFence(g, &holder.fence)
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
func (m *Manager) codeInterruptedCalls(c *codec.Coder) map[lockCallIdentity]*queuedCall {
	calls := make(map[lockCallIdentity]*queuedCall)
	for identity, call := range m.interruptedCalls.Range {
		calls[identity.(lockCallIdentity)] = call.(*queuedCall)
	}
	codec.Map(c, &calls, func(identity *lockCallIdentity, call **queuedCall) {
		codec.Fixed64(c, &identity.fileID)
		codec.Uint(c, &identity.threadID)
		identity.requested.codeWithOwner(c)
		if c.IsDecoding() {
			*call = newQueuedCall(m.volume)
		}
		codec.Each(c, codec.String, &(*call).key, &(*call).directory)
		codec.Fixed64(c, &(*call).ticket)
		codec.Bool(c, &(*call).isEnqueued)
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
	if s == nil {
		return
	}
	go v.RunInBackground("renew lock session", func(w waiter) error { return s.renew(w, v, clientcore.IfExists(s.key)) })
	go m.maintainSession(s)
	go m.answerInquiries(s)
}
