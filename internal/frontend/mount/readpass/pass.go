// Package readpass chooses the version of a file that serves each read of one descriptor.
//
// A pass is a run of contiguous reads. It follows in-place changes, and stays on its content
// when that is replaced, like the body of a streamed GET. Where no version is right for a read,
// the result is ESTALE. The package sends no request to the kernel or to the cluster.
package readpass

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// MaxIdleTime is the pause after which a read that continues replaced content gets ESTALE.
	MaxIdleTime = time.Second
	// unknownEnd makes a read at any offset but zero continue the pass.
	unknownEnd = -1
)

// Range is the bytes from Start up to, and excluding, End.
type Range struct{ Start, End int64 }

// GetLength returns the number of bytes.
func (r Range) GetLength() int64 { return r.End - r.Start }

// ContentID changes when a file is replaced, and not when it is written in place.
type ContentID struct {
	FileID     uint64
	Generation clientcore.Version
}

// GetContentID returns the identity of the content of info.
func GetContentID(info *clientcore.Info) ContentID { return ContentID{info.FileID, info.Generation} }

// IsReplacedBy reports whether current is another file, or has replaced the whole content of version.
func IsReplacedBy(version, current *clientcore.Object) bool {
	return GetContentID(&version.Info) != GetContentID(&current.Info)
}

// IsComplete reports whether version.Data is the whole file.
func IsComplete(version *clientcore.Object) bool { return int64(len(version.Data)) == version.Size }

// HasContent reports whether the bytes of version are readable without another lookup.
func HasContent(version *clientcore.Object) bool { return version.IsPinned() || IsComplete(version) }

// cursor is the position of one pass.
type cursor struct {
	// version served the latest read, or was current at the open before the first.
	version *clientcore.Object
	// firstOffset is that of the first read, and end the offset after the latest, or zero.
	firstOffset, end int64
	// lastStart is the offset of the latest read.
	lastStart  int64
	lastReadAt time.Duration
	// isActive is false once the pass has found the end of the file, or a lock call has ended it.
	isActive bool
	// isFromPages says that the latest read went to the page cache.
	isFromPages bool
	// isFromBuffer says that the latest read included uncommitted changes, which version lacks.
	isFromBuffer bool
	// kernelSize is that of the latest transferRead.
	kernelSize int64
	// callStart and displacement are those of the latest transferRead, or zero.
	callStart, displacement int64
	// outdatedSize is an offset at which no read of this pass may end, or zero.
	outdatedSize int64
}

func (c *cursor) isContinuedAt(offset int64) bool {
	return offset > 0 && (offset == c.end || c.end == unknownEnd)
}

// continuesReplaced reports whether a read at offset continues content that current has replaced.
func (c *cursor) continuesReplaced(current *clientcore.Object, offset int64) bool {
	return c.version != nil && c.isContinuedAt(offset) && IsReplacedBy(c.version, current)
}

// chooseVersion returns the version that serves a read, given the current one. The time
// since requestedAt is the mount's own wait, during which the caller is not idle.
func (c *cursor) chooseVersion(current *clientcore.Object, offset int64, requestedAt time.Duration) (*clientcore.Object, error) {
	if c.continuesReplaced(current, offset) {
		switch {
		case c.isActive && requestedAt-c.lastReadAt < MaxIdleTime && HasContent(c.version) && !c.isFromBuffer:
			current = c.version
		case c.isActive || offset < max(current.Size, c.version.Size):
			return nil, unix.ESTALE
		}
	}
	if !current.Exists() {
		return nil, unix.ESTALE
	}
	return current, nil
}

func (c *cursor) advance(version *clientcore.Object, offset, length int64) {
	c.version = version
	if !c.isContinuedAt(offset) {
		c.firstOffset = offset
	}
	c.end, c.isActive = offset+length, length > 0
	if c.isActive {
		c.lastStart, c.lastReadAt = offset, clock.Now()
	}
}

// Pass is what one descriptor has seen of its file. It is safe for concurrent use.
type Pass struct {
	mutex sync.Mutex
	cursor
	// replacement takes the place of cursor while the pass is on uncommitted content.
	replacement replacementCursor
	sizes       shownSizes
	transfers   transferState
	// threadReads is indexed by thread ID.
	threadReads map[uint32]threadRead
	// lostCallVersion is Record.oldestCallVersion of a worker that has crashed, or zero. It never changes.
	lostCallVersion clientcore.Version
	// seenVersion is the oldest version that has all changes which a stat has shown.
	seenVersion clientcore.Version
	// openedAt is zero once a read has found the end.
	openedAt time.Duration
	// confirmedContent was still current after the clock time confirmedAt.
	confirmedContent ContentID
	confirmedAt      time.Duration
	// lastThreadID made the latest read.
	lastThreadID uint32
	// hasRead counts from the latest stat.
	hasRead, hasStat, hasWritten bool
	// hasFoundEnd says that the caller has learned that cursor.end is the end of the file, while cursor.version was current.
	hasFoundEnd bool
	// record is nil if the descriptor cannot outlive a crash.
	record *Record
	buffers
}

// Start precedes the first read. version was current at openedAt, and a stat would have shown visibleSize.
func (p *Pass) Start(version *clientcore.Object, visibleSize int64, openedAt time.Duration) {
	p.version, p.openedAt = version, openedAt
	p.sizes.add(shownSize{content: GetContentID(&version.Info), size: visibleSize})
}

// unlockAndRecord follows each change that must survive a crash.
func (p *Pass) unlockAndRecord() {
	p.updateRecord()
	p.mutex.Unlock()
}

// End follows a change through the descriptor. The next read sees the current version at any offset.
func (p *Pass) End() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.end, p.isActive, p.hasFoundEnd = 0, false, false
	p.hasRead, p.hasWritten, p.transfers, p.replacement = true, true, transferState{}, replacementCursor{}
	p.sizes.clear()
}

// Interrupt follows a lock call on the descriptor. A read that continues replaced content then gets ESTALE.
func (p *Pass) Interrupt() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isActive = false
	p.transfers.visitCursors(func(position *cursor) { position.isActive = false })
}

// Expire makes the passes of the descriptor count as idle.
func (p *Pass) Expire() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastReadAt = 0
	p.transfers.visitCursors(func(position *cursor) { position.lastReadAt = 0 })
}

// IsLoading reports whether the descriptor has just been opened, and is being read from its start.
func (p *Pass) IsLoading() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := clock.Now()
	return p.isActive && p.firstOffset == 0 && now-p.openedAt < MaxIdleTime && now-p.lastReadAt < MaxIdleTime/2
}

// ConfirmContent takes the state of the file after the clock time since. If the pass is on that content,
// it returns true, and no earlier grant ends the pass.
func (p *Pass) ConfirmContent(current *clientcore.Info, since time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isCurrent := p.version != nil && GetContentID(&p.version.Info) == GetContentID(current)
	if isCurrent && since > p.confirmedAt {
		p.confirmedContent, p.confirmedAt = GetContentID(current), since
	}
	return isCurrent
}

// IsContinuedAt reports whether a read at offset would continue an active pass.
func (p *Pass) IsContinuedAt(offset int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isActive && p.isContinuedAt(offset)
}

// State is a copy of the fields of a Pass.
type State struct {
	// Version served the latest read, or else the latest fstat or the open. It may be nil.
	Version *clientcore.Object
	// SeenVersion is the oldest version that has all changes which a stat has shown.
	SeenVersion clientcore.Version
	// OpenedAt is a clock time, or zero once a read has found the end.
	OpenedAt                      time.Duration
	IsActive, HasStat, HasWritten bool
	// IsRestored says that the descriptor has not read since a crash of the worker.
	IsRestored bool
}

// GetState returns the state at one instant.
func (p *Pass) GetState() State {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return State{p.version, p.seenVersion, p.openedAt, p.isActive, p.hasStat, p.hasWritten, p.end == unknownEnd}
}
