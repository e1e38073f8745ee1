package readpass

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// A descriptor reads ahead by at most the unused memory over readAheadDivisor, so
// any number of streams converge on equal shares below the limit.
const readAheadDivisor = 4

// Memory accounts for the versions and buffers of a mount's passes. It counts a version that several share once for each.
type Memory struct {
	// Limit is in bytes.
	Limit int64
	size  atomic.Int64
	// reclaimMutex makes readers wait for the reclaiming.
	reclaimMutex sync.Mutex
}

// GetSize returns the bytes in use.
func (m *Memory) GetSize() int64 { return m.size.Load() }

// GetReadAheadLimit returns the bytes that one descriptor may read ahead.
func (m *Memory) GetReadAheadLimit() int64 {
	return max(0, m.Limit*3/4-m.size.Load()) / readAheadDivisor
}

// buffers is the memory of a Pass.
type buffers struct {
	// reader serves a large readerVersion.
	reader        *clientcore.Reader
	readerVersion clientcore.Version
	// memorySize is the descriptor's part of Memory.size.
	memorySize int64
}

// GetReader returns the descriptor's reader of version, which newReader makes if there is none.
func (p *Pass) GetReader(version *clientcore.Object, newReader func() *clientcore.Reader) *clientcore.Reader {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reader == nil || p.readerVersion != version.Version {
		// Concurrent reads may still use the previous reader, whose read-ahead is bounded.
		p.reader, p.readerVersion = newReader(), version.Version
	}
	return p.reader
}

// Charge follows an open or a read of p. It reports whether the memory exceeds the limit.
func (m *Memory) Charge(p *Pass) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size := p.transfers.recentSize + p.transfers.olderSize
	addVersion := func(version *clientcore.Object) {
		if version != p.version {
			size += version.GetMemorySize()
		}
	}
	if p.version != nil {
		size += p.version.GetMemorySize()
	}
	for _, read := range p.threadReads {
		addVersion(read.Version)
	}
	for _, position := range p.transfers.getUnattributedCursors() {
		addVersion(position.version)
	}
	if p.reader != nil {
		size += p.reader.GetBufferedSize()
	}
	m.setSize(p, size)
	return m.size.Load() > m.Limit
}

// setSize requires p.mutex.
func (m *Memory) setSize(p *Pass, size int64) {
	if size != p.memorySize {
		m.size.Add(size - p.memorySize)
		p.memorySize = size
	}
}

// Release follows the last close of the descriptor of p.
func (m *Memory) Release(p *Pass) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reader != nil {
		_ = p.reader.Close() // Close always returns nil.
	}
	p.record = nil
	m.setSize(p, 0)
}

// dropContent keeps only the identity of the versions of p. A pass then fails with ESTALE if its
// file is rewritten before its next read.
func (m *Memory) dropContent(p *Pass) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reader != nil && p.reader.GetBufferedSize() > 0 {
		// The buffers go first, since that changes no result.
		m.setSize(p, max(0, p.memorySize-p.reader.GetBufferedSize()))
		p.reader.DropBuffers()
		return
	}
	p.reader, p.version = nil, stripContent(p.version)
	for threadID, read := range p.threadReads {
		read.Version = stripContent(read.Version)
		p.threadReads[threadID] = read
	}
	p.transfers.visitCursors(func(position *cursor) { position.version = stripContent(position.version) })
	p.transfers.recentSize, p.transfers.olderSize = 0, 0
	m.setSize(p, 0)
}

// stripContent returns the identity of version, which may be nil.
func stripContent(version *clientcore.Object) *clientcore.Object {
	if version == nil || version.GetMemorySize() == 0 {
		return version
	}
	return &clientcore.Object{Key: version.Key, Info: version.Info}
}

// Threads tells whether a thread exists.
type Threads func(threadID uint32) (isRunning bool)

// EnforceLimit halves the memory if it exceeds the limit.
func (m *Memory) EnforceLimit(passes iter.Seq[*Pass], isRunning Threads) {
	m.reclaimMutex.Lock()
	defer m.reclaimMutex.Unlock()
	if m.size.Load() > m.Limit {
		m.Reclaim(passes, isRunning, m.Limit/2, 0)
	}
}

// Reclaim frees the memory of the passes that have been idle for minIdleTime, the least recently
// used first, until targetSize remains.
func (m *Memory) Reclaim(passes iter.Seq[*Pass], isRunning Threads, targetSize int64, minIdleTime time.Duration) {
	type candidate struct {
		pass   *Pass
		usedAt time.Duration
	}
	var candidates []candidate
	for p := range passes {
		p.mutex.Lock()
		usedAt := max(p.lastReadAt, p.openedAt)
		if p.memorySize > 0 && clock.Now()-usedAt >= minIdleTime {
			candidates = append(candidates, candidate{p, usedAt})
		}
		p.transfers.expireCursors()
		maps.DeleteFunc(p.threadReads, func(threadID uint32, read threadRead) bool {
			return clock.Now()-read.repliedAt > MaxIdleTime && !isRunning(threadID)
		})
		p.mutex.Unlock()
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.usedAt, b.usedAt) })
	for _, oldest := range candidates {
		if m.size.Load() <= targetSize {
			return
		}
		m.dropContent(oldest.pass)
	}
}
