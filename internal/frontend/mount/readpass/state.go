package readpass

import (
	"cmp"
	"maps"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
)

// Record is the part of a Pass that survives a crash of the worker. It has no pointers, so it can lie in shared memory.
type Record struct {
	content ContentID
	sizes   [maxOtherSizeCount + 1]struct {
		content ContentID
		size    int64
	}
	sizeCount    int
	outdatedSize int64
	// oldestCallVersion is the oldest version that a system call may still be reading, or zero.
	oldestCallVersion clientcore.Version
	calls             [maxRecordedCalls]recordedCall
	callCount         int
	// crashCount counts the crashes since the latest read.
	crashCount int
}

// SetRecord makes p keep record, which may be nil, current.
func (p *Pass) SetRecord(record *Record) {
	p.mutex.Lock()
	defer p.unlockAndRecord()
	p.record = record
	if record != nil {
		record.callCount, record.crashCount = 0, 0
	}
	for threadID, read := range p.threadReads {
		record.recordCall(threadID, Range{read.end, read.end}, &read)
	}
}

func (p *Pass) updateRecord() {
	record := p.record
	if record == nil {
		return
	}
	var content ContentID
	if p.version != nil {
		content = GetContentID(&p.version.Info)
	}
	count := 0
	for shown := range p.sizes.all {
		record.sizes[count].content, record.sizes[count].size = shown.content, shown.size
		count++
	}
	oldest := p.lostCallVersion
	addVersion := func(version *clientcore.Object) {
		if oldest == 0 || version.Version < oldest {
			oldest = version.Version
		}
	}
	for _, read := range p.threadReads {
		addVersion(read.Version)
	}
	if p.transfers.shared != nil && !p.transfers.hasCursors() {
		addVersion(p.transfers.shared.version)
	}
	record.content, record.sizeCount, record.outdatedSize, record.oldestCallVersion = content, count, p.outdatedSize, oldest
}

// Restore continues the record of a worker that has crashed, for the file at key. p must be new.
func (p *Pass) Restore(record *Record, key string) {
	p.record, p.hasStat, p.lostCallVersion = record, true, record.oldestCallVersion
	record.crashCount++
	p.restoreCalls(key)
	for _, shown := range record.sizes[:record.sizeCount] {
		p.sizes.add(shownSize{content: shown.content, size: shown.size})
	}
	if record.content != (ContentID{}) {
		// The size marks the version as one whose content is not in memory.
		info := clientcore.Info{FileID: record.content.FileID, Generation: record.content.Generation, Size: 1}
		p.cursor = cursor{version: &clientcore.Object{Info: info}, end: unknownEnd, isActive: true, outdatedSize: record.outdatedSize}
	}
}

// CodeVersion codes a reference to a version, which may be nil.
func CodeVersion(g *codec.Graph, pointer **clientcore.Object) {
	codec.Reference(g, pointer, func(version *clientcore.Object) { version.CodeState(g.Coder) })
}

// Code codes p for a handover.
func (p *Pass) Code(g *codec.Graph, format handoverformat.Version) {
	c, t := g.Coder, &p.transfers
	if format == handoverformat.V1 && !c.IsDecoding() {
		p.setOutdatedSize(&p.cursor)
		t.visitCursors(p.setOutdatedSize)
	}
	p.codeCursor(g, format)
	// The write buffer of a read may have been discarded.
	maps.DeleteFunc(p.threadReads, func(_ uint32, read threadRead) bool { return read.Buffer != nil })
	codec.Map(c, &p.threadReads, func(threadID *uint32, read *threadRead) {
		codec.Uint(c, threadID)
		CodeVersion(g, &read.Version)
		requireVersion(c, read.Version)
		codec.Int(c, &read.end)
		codec.Int(c, &read.repliedAt)
		codec.Each(c, codec.Bool, &read.isTransfer, &read.isFullSize)
	})
	for _, cursors := range []*cursorMap{&t.recent, &t.older} {
		codec.Map(c, cursors, func(output *Output, position *cursor) {
			codec.Uint(c, &output.Inode)
			codec.Bool(c, &output.IsSocket)
			position.codeCursor(g, format)
		})
	}
	latest := &p.sizes.latest
	codec.Each(c, codec.Int, &t.recentSize, &t.olderSize, &latest.size)
	codec.Each(c, codec.Int, &t.rotatedAt, &p.openedAt)
	codec.Each(c, codec.Uint, &t.newestVersion, &p.seenVersion, &latest.content.Generation, &p.lostCallVersion)
	codec.Fixed64(c, &latest.content.FileID)
	if c.IsDecoding() {
		p.sizes.latestSize = latest.size
	}
	codec.Slice(c, &p.sizes.others, func(_ *codec.Coder, shown *shownSize) {
		codec.Fixed64(c, &shown.content.FileID)
		codec.Uint(c, &shown.content.Generation)
		codec.Int(c, &shown.size)
	})
	if len(p.sizes.others) > maxOtherSizeCount {
		c.Fail("a descriptor has too many shown sizes")
	}
	codec.Each(c, codec.Bool, &p.hasRead, &p.hasStat, &p.hasWritten, &t.hasOutdatedSize)
	if format >= handoverformat.V2 {
		p.codeExtension(g, format)
	}
}

// setOutdatedSize is for format 1, whose release finds that size only at the start of a pass.
func (p *Pass) setOutdatedSize(position *cursor) {
	for shown := range p.sizes.all {
		if position.end > 0 && position.firstOffset == 0 && shown.size > position.end && shown.isOutdatedBy(position.version) {
			position.outdatedSize = cmp.Or(position.outdatedSize, shown.size)
		}
	}
}

func (p *Pass) codeExtension(g *codec.Graph, format handoverformat.Version) {
	c, hidden := g.Coder, &p.transfers.hidden
	codec.Uint(c, &p.lastThreadID)
	codec.Bool(c, &p.hasFoundEnd)
	if format >= handoverformat.V3 {
		codec.Int(c, &hidden.firstOffset)
	}
	codec.Int(c, &hidden.maxEnd)
	codec.Int(c, &hidden.passCount)
	codec.Reference(g, &hidden.replaced, func(replaced *replacedReads) {
		replaced.codeCursor(g, format)
		requireVersion(c, replaced.version)
		codec.Int(c, &replaced.maxEnd)
		codec.Bool(c, &replaced.hasSeveralPasses)
	})
	codec.Reference(g, &p.transfers.shared, func(shared *sharedPages) {
		shared.codeCursor(g, format)
		requireVersion(c, shared.version)
		switch {
		case format >= handoverformat.V3:
			codec.Each(c, codec.Bool, &shared.isAmbiguous, &shared.isUnused)
		case c.IsDecoding():
			codec.Bool(c, &shared.isAmbiguous)
		default:
			// The release of format 2 would let a new transfer resume the version of unused pages.
			codec.Bool(c, new(shared.isAmbiguous || shared.isUnused))
		}
	})
}

func (c *cursor) codeCursor(g *codec.Graph, format handoverformat.Version) {
	CodeVersion(g, &c.version)
	codec.Each(g.Coder, codec.Int, &c.firstOffset, &c.end, &c.kernelSize, &c.outdatedSize)
	codec.Int(g.Coder, &c.lastReadAt)
	codec.Each(g.Coder, codec.Bool, &c.isActive, &c.isFromPages, &c.isFromBuffer)
	if format >= handoverformat.V3 {
		codec.Each(g.Coder, codec.Int, &c.lastStart, &c.callStart, &c.displacement)
	}
}

func requireVersion(c *codec.Coder, version *clientcore.Object) {
	if version == nil {
		c.Fail("a read of a descriptor has no version")
	}
}
