package mount

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// A descriptor reads ahead by at most the unused memory over readAheadDivisor, so
// any number of streams converge on equal shares below the bound.
const readAheadDivisor = 4

// readMemory counts a version that several descriptors share once for each.
type readMemory struct {
	size atomic.Int64
	// reclaimMutex makes readers wait for the reclaiming.
	reclaimMutex sync.Mutex
}

func (v *volume) getReadAheadLimit() int64 {
	return max(0, v.limits.read*3/4-v.readMemory.size.Load()) / readAheadDivisor
}

// chargeMemory follows an open or a read.
func (h *handle) chargeMemory() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	p := &h.pass
	size := p.transfers.recentSize + p.transfers.olderSize
	if p.version != nil {
		size += p.version.getMemorySize()
	}
	for _, read := range p.threadReads {
		if read.version != p.version {
			size += read.version.getMemorySize()
		}
	}
	if p.reader != nil {
		size += p.reader.GetBufferedSize()
	}
	h.setMemorySize(size)
}

// setMemorySize requires h.passMutex.
func (h *handle) setMemorySize(size int64) {
	if size != h.pass.memorySize {
		h.file.Load().volume.readMemory.size.Add(size - h.pass.memorySize)
		h.pass.memorySize = size
	}
}

// releaseMemory keeps only the identity of the descriptor's versions. A pass then fails
// with ESTALE if its file is rewritten before its next read.
func (h *handle) releaseMemory() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	p := &h.pass
	if p.reader != nil && p.reader.GetBufferedSize() > 0 {
		// The buffers go first, since that changes no result.
		h.setMemorySize(max(0, p.memorySize-p.reader.GetBufferedSize()))
		p.reader.DropBuffers()
		return
	}
	p.reader, p.readerVersion = nil, nil
	p.dropContent()
	for threadID, read := range p.threadReads {
		read.version = stripContent(read.version)
		p.threadReads[threadID] = read
	}
	for _, cursors := range []cursorMap{p.transfers.recent, p.transfers.older} {
		for output, position := range cursors {
			position.dropContent()
			cursors[output] = position
		}
	}
	p.transfers.recentSize, p.transfers.olderSize = 0, 0
	h.setMemorySize(0)
}

func (c *cursor) dropContent() { c.version = stripContent(c.version) }

// stripContent returns the identity of version, which may be nil.
func stripContent(version *cachedRecord) *cachedRecord {
	if version == nil || version.getMemorySize() == 0 {
		return version
	}
	return &cachedRecord{Key: version.Key, Info: version.Info}
}

// limitReadMemory follows an open or a read of h.
func (fs *fileSystem) limitReadMemory(h *handle) {
	h.chargeMemory()
	memory, limit := &fs.volume.readMemory, fs.volume.limits.read
	if memory.size.Load() <= limit {
		return
	}
	memory.reclaimMutex.Lock()
	defer memory.reclaimMutex.Unlock()
	if memory.size.Load() > limit {
		fs.reclaimReadMemory(limit/2, 0)
	}
}

// reclaimReadMemory releases the memory of descriptors that have been idle for
// minIdleTime, the least recently used first, until targetSize remains.
func (fs *fileSystem) reclaimReadMemory(targetSize int64, minIdleTime time.Duration) {
	type candidate struct {
		handle *handle
		usedAt time.Duration
	}
	var candidates []candidate
	for _, open := range fs.nodes.getOpenFiles() {
		if h, isHandle := open.descriptor.(*handle); isHandle {
			h.passMutex.Lock()
			usedAt := max(h.pass.lastReadAt, h.pass.openedAt)
			if h.pass.memorySize > 0 && clock.Now()-usedAt >= minIdleTime {
				candidates = append(candidates, candidate{h, usedAt})
			}
			h.pass.transfers.expireCursors()
			h.pass.deleteExitedThreads()
			h.passMutex.Unlock()
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.usedAt, b.usedAt) })
	for _, oldest := range candidates {
		if fs.volume.readMemory.size.Load() <= targetSize {
			return
		}
		oldest.handle.releaseMemory()
	}
}

func (t *nodeTable) getOpenFiles() []*openFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.files))
}
