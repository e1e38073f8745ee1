package readpass

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// A descriptor remembers the position of a transfer for at least cursorLifetime, or
// until maxCursorCount others have started.
const maxCursorCount, cursorLifetime = 4096, time.Minute

// Output identifies the destination of a transfer.
type Output struct {
	Inode    uint64
	IsSocket bool
}

// Transfer is a call of sendfile, splice or copy_file_range.
type Transfer struct {
	Output Output
	// GetDestination inspects the caller. It is nil unless the output is a regular file.
	GetDestination func() (Destination, error)
	// Length is the most that the call may transfer.
	Length int64
	// KernelSize, unless zero, is the cached size at which the kernel will end the call.
	KernelSize int64
	// IsLimitedBySize says that the call ends at KernelSize even with O_DIRECT.
	IsLimitedBySize bool
}

// transferRead is the part of a READ request that a transfer has asked for.
type transferRead struct {
	Range
	Transfer
	// call is the range of the whole system call.
	call Range
	// callStart is call.Start, but exact for a later request too.
	callStart int64
	// Destination is nil unless the output is a regular file.
	Destination                *Destination
	isPageRead, isAtFormerSize bool
}

type cursorMap map[Output]cursor

// transferState has a pass for each destination, because a server sends one descriptor
// to many sockets at a time.
type transferState struct {
	recent, older cursorMap
	// recentSize and olderSize are the memory of the versions, of which newestVersion is the last.
	recentSize, olderSize int64
	newestVersion         clientcore.Version
	rotatedAt             time.Duration
	// hasOutdatedSize says that a transfer has begun on a content that is longer than a shown size.
	hasOutdatedSize bool
	hidden          hiddenTransfers
	// shared is nil until the descriptor may have used pages without a request.
	shared *sharedPages
}

func (t *transferState) hasCursors() bool { return len(t.recent) > 0 || len(t.older) > 0 }

func (t *transferState) getCursor(output Output) cursor {
	found, isFound := t.recent[output]
	if !isFound {
		return t.older[output]
	}
	return found
}

func (t *transferState) setCursor(output Output, position cursor) {
	t.expireCursors()
	if t.recent == nil {
		t.recent, t.rotatedAt = make(cursorMap), clock.Now()
	}
	t.recent[output] = position
	if position.version.Version > t.newestVersion {
		t.newestVersion = position.version.Version
		t.recentSize += position.version.GetMemorySize()
	}
}

func (t *transferState) expireCursors() {
	if len(t.recent) >= maxCursorCount || clock.Now()-t.rotatedAt > cursorLifetime {
		t.recent, t.older, t.recentSize, t.olderSize = nil, t.recent, 0, t.recentSize
		t.newestVersion, t.rotatedAt = 0, clock.Now()
	}
	if replaced := t.hidden.replaced; replaced != nil && clock.Now()-replaced.lastReadAt > cursorLifetime {
		t.hidden.replaced = nil
	}
}

func (t *transferState) visitCursors(change func(*cursor)) {
	for _, cursors := range []cursorMap{t.recent, t.older} {
		for output, position := range cursors {
			change(&position)
			cursors[output] = position
		}
	}
	for _, position := range t.getUnattributedCursors() {
		change(position)
	}
}

// getUnattributedCursors returns the cursors whose destinations are unknown.
func (t *transferState) getUnattributedCursors() (cursors []*cursor) {
	if t.hidden.replaced != nil {
		cursors = append(cursors, &t.hidden.replaced.cursor)
	}
	if t.shared != nil {
		cursors = append(cursors, &t.shared.cursor)
	}
	return cursors
}

// detectTransfer takes a caller that may not be traced for an ordinary reader. It returns EBUSY if the inspection has timed out.
func (r *Read) detectTransfer() error {
	transfer, err := r.Caller.GetTransfer()
	if errors.Is(err, unix.EBUSY) {
		return err
	}
	if err == nil && transfer != nil {
		r.SetTransfer(transfer)
	}
	return nil
}

// SetTransfer records that the request belongs to transfer.
func (r *Read) SetTransfer(transfer *Transfer) {
	r.pass.mutex.Lock()
	needsCallOffset := r.IsPageRead || r.pass.transfers.hasOutdatedSize
	r.pass.mutex.Unlock()
	read := &transferRead{Transfer: *transfer, isPageRead: r.IsPageRead, isAtFormerSize: r.IsAtFormerSize}
	read.call.Start = r.Start
	if needsCallOffset {
		if offset, err := r.Caller.GetReadOffset(); err == nil && offset >= 0 && offset < r.End {
			read.call.Start = offset
		}
	}
	read.call.End = read.call.Start + int64(min(uint64(transfer.Length), clientcore.MaxObjectSize))
	read.callStart = read.call.Start
	read.Start, read.End = max(r.Start, read.call.Start), min(r.End, read.call.End)
	r.transfer = read
}

// GetTransfer returns nil unless the request is known to belong to a transfer.
func (r *Read) GetTransfer() *Transfer {
	if r.transfer == nil {
		return nil
	}
	return &r.transfer.Transfer
}

// findPosition returns the pass that the request continues, or else that of the descriptor's latest read.
func (r *Read) findPosition(current *clientcore.Object) cursor {
	p, read := r.pass, r.transfer
	position := p.transfers.getCursor(read.Output)
	relation := position.getResumption(read)
	if position.version == nil {
		position, relation = r.findUnattributedPosition(current)
	}
	if relation == notResumed {
		return p.cursor
	}
	position.end, position.isActive = read.Start, position.isActive && relation == resumed
	return position
}

// locateCall sets r.transfer.callStart and r.transfer.Destination. Either inspection fails only if another thread has closed a descriptor.
func (r *Read) locateCall() {
	read := r.transfer
	if !r.IsPageRead && r.Start > 0 {
		if offset, err := r.Caller.GetReadOffset(); err == nil {
			read.callStart = min(read.callStart, offset)
		}
	}
	if read.GetDestination != nil {
		if destination, err := read.GetDestination(); err == nil {
			read.Destination = &destination
		}
	}
}

// chooseForTransfer also advances the pass, because a request for pages has no later step.
func (r *Read) chooseForTransfer(current *clientcore.Object) (*clientcore.Object, error) {
	p, read := r.pass, r.transfer
	current, err := r.chooseForPages(current)
	if err != nil {
		return nil, err
	}
	r.locateCall()
	p.mutex.Lock()
	position := r.findPosition(current)
	p.mutex.Unlock()
	isLaterRequest := r.IsPageRead && read.call.Start < read.Start
	if !isLaterRequest && r.followsGrant(&position, current, read.Start) {
		position.isActive = false
	}
	p.mutex.Lock()
	defer p.unlockAndRecord()
	version, err := position.chooseVersion(current, read.Start, r.requestedAt)
	if err != nil {
		if position.version != nil {
			// A repetition gets the same answer.
			p.transfers.setCursor(read.Output, position)
		}
		return nil, err
	}
	if !position.isContinuedAt(read.Start) {
		version, position.outdatedSize = r.startTransfer(current), 0
	}
	isFromStart := read.Start == 0 || position.isContinuedAt(read.Start) && position.firstOffset == 0
	if read.call.End == position.outdatedSize || isFromStart && !p.hasWritten && p.sizes.isOutdatedEnd(version, read.call.End) {
		return nil, unix.ESTALE
	}
	p.transfers.hasOutdatedSize = p.transfers.hasOutdatedSize || p.sizes.hasOtherContent(&version.Info, 1)
	// A transfer reads the end of the file before its caller does, so that ends no pass.
	// The call may have got its earlier bytes from pages, without a request.
	start := min(read.Start, version.Size)
	if length := min(read.End, version.Size) - start; length > 0 || read.callStart < start {
		position.advance(version, start, length)
		position.firstOffset, position.isActive, position.lastReadAt = min(position.firstOffset, read.callStart), true, clock.Now()
		position.isFromPages, position.kernelSize, position.callStart = read.isPageRead, read.KernelSize, read.callStart
		if read.Destination != nil {
			position.displacement = read.getDisplacement()
		}
		p.transfers.setCursor(read.Output, position)
		p.cursor, p.hasRead, p.hasFoundEnd = position, true, false
	}
	return version, nil
}

// startTransfer returns the version of a new pass. A caller that has just opened the file, and
// sends exactly the size that it has seen, gets the version of that size.
func (r *Read) startTransfer(current *clientcore.Object) *clientcore.Object {
	p, read := r.pass, r.transfer
	isJustOpened := !p.hasRead && p.openedAt != 0 && r.requestedAt-p.openedAt < MaxIdleTime
	if isJustOpened && read.Start == 0 && read.call.End == p.version.Size && current.Size != p.version.Size &&
		IsReplacedBy(p.version, current) && HasContent(p.version) && p.version.Version >= p.seenVersion {
		return p.version
	}
	return current
}

// finishTransfer moves the cursor of the destination to the end of the length bytes that read has got.
func (p *Pass) finishTransfer(read *transferRead, source Source, length int64) {
	if length == 0 {
		return
	}
	position := p.transfers.getCursor(read.Output)
	if position.version != nil && position.firstOffset < read.Start {
		position.end = read.Start
	}
	position.advance(source.Version, read.Start, length)
	position.isFromPages, position.isFromBuffer, position.kernelSize = false, source.Buffer != nil, read.KernelSize
	p.transfers.setCursor(read.Output, position)
	p.cursor = position
}
