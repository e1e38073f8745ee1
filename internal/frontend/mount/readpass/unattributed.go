package readpass

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// A transfer can begin without the mount's knowledge, in two ways. Each leaves a cursor without a
// destination, which the transfer adopts at its next request. If that request may belong to
// either of two versions, it gets ESTALE.

// unknownVersion stands for pages that may have had either of two contents. Every version has replaced it, and it has no content.
var unknownVersion = &clientcore.Object{Info: clientcore.Info{Version: 1, Size: 1}}

// sharedPages describes the pages that a transfer or a page fault has put into the cache of the descriptor's kernel
// inode. A call that began before the descriptor got O_DIRECT may have used them without a request.
type sharedPages struct {
	cursor
	// isAmbiguous says that the descriptor had access to the pages of several versions.
	isAmbiguous bool
	// isUnused says that only mappings have got pages, while no transfer on the descriptor was seen. Only
	// a later request of a system call whose first one is missing then shows that it has used them.
	isUnused bool
}

// NoteSharedPages precedes the reply that caches version up to end. mayUsePages is false if no call
// on the descriptor can still reach the page cache, because it had O_DIRECT at an earlier NoteSharedPages.
func (p *Pass) NoteSharedPages(version *clientcore.Object, end int64, mayUsePages bool) {
	p.mutex.Lock()
	defer p.unlockAndRecord()
	p.addSharedPages(version, end, mayUsePages)
	p.transfers.shared.isUnused = false
}

// NoteMappedPages is NoteSharedPages for a page fault. version is nil for uncommitted content. mayBeTransferring
// is false if no transfer on the descriptor was running once it had O_DIRECT.
func (p *Pass) NoteMappedPages(version *clientcore.Object, end int64, mayBeTransferring bool) {
	p.mutex.Lock()
	defer p.unlockAndRecord()
	t := &p.transfers
	if version != nil {
		// The pages of a mapping stay, so a call may find them at any time after F_SETFL.
		p.addSharedPages(version, end, true)
		t.shared.isUnused = t.shared.isUnused && !mayBeTransferring
	} else if t.shared != nil {
		p.addSharedPages(unknownVersion, end, true)
	}
}

func (p *Pass) addSharedPages(version *clientcore.Object, end int64, mayUsePages bool) {
	t := &p.transfers
	if mayUsePages {
		p.forgetVersionsOfPages(version)
	}
	switch shared := t.shared; {
	case shared == nil:
		t.shared = &sharedPages{cursor: cursor{version: version, end: end, lastReadAt: clock.Now(), isActive: true}, isUnused: true}
	case shared.version.Version == version.Version:
		shared.end, shared.lastReadAt = max(shared.end, end), clock.Now()
	case mayUsePages:
		shared.end, shared.isAmbiguous = max(shared.end, end), true
		if IsReplacedBy(shared.version, version) {
			shared.version = unknownVersion
		}
	}
}

// forgetVersionsOfPages follows the caching of version. A call uses its pages only after the reply to its request
// for them, and by then the kernel may have replaced them. So the version of that reply proves nothing any more.
func (p *Pass) forgetVersionsOfPages(version *clientcore.Object) {
	for threadID, read := range p.threadReads {
		if read.isFromPages && read.Version.Version != version.Version {
			read.Version = unknownVersion
			p.threadReads[threadID] = read
		}
	}
	forget := func(position *cursor) {
		if position.isFromPages && IsReplacedBy(position.version, version) {
			position.version = unknownVersion
		}
	}
	p.transfers.visitCursors(forget)
}

// chooseForPages returns the version of the pages on which the system call has begun, or else current.
func (r *Read) chooseForPages(current *clientcore.Object) (*clientcore.Object, error) {
	p, read := r.pass, r.transfer
	p.mutex.Lock()
	earlier, position := p.threadReads[r.Caller.GetThreadID()], p.transfers.getCursor(read.Output)
	var shared sharedPages
	if p.transfers.shared != nil {
		shared = *p.transfers.shared
	}
	p.mutex.Unlock()
	// A request for pages that has O_DIRECT belongs to a call that began before the flag was set.
	isRepeated := r.IsPageRead && r.HasDirectFlag
	hasEarlierRequest := r.previous.Version != nil || isRepeated && earlier.isTransfer && read.Start <= earlier.end
	// The kernel pads a short reply with zeros, and sends them if its cached size is larger.
	isPadded := shared.version != nil && !r.IsPageRead && r.Start > shared.version.Size
	switch {
	case isRepeated && position.isFromPages && HasContent(position.version) && IsReplacedBy(position.version, current):
		// The pages were dropped before the call used them.
		return position.version, nil
	case hasEarlierRequest:
		if isRepeated && read.call.Start < read.Start && earlier.canContinue() {
			return earlier.Version, nil
		}
	case isRepeated && read.call.Start < read.Start && p.lostCallVersion != 0 && p.lostCallVersion != current.Version:
		return nil, unix.ESTALE
	case r.Start > 0 && shared.version != nil && (shared.isAmbiguous || isPadded || shared.version.Version != current.Version):
		if isContinued, _ := r.continuesCall(); !isContinued {
			break
		} else if !shared.isAmbiguous && HasContent(shared.version) && !isPadded {
			return shared.version, nil
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		// An idle pass refuses the next call too, even beyond the end of both contents.
		p.transfers.setCursor(read.Output, cursor{version: unknownVersion, end: read.Start, isActive: true})
		return nil, unix.ESTALE
	}
	return current, nil
}

// hiddenTransfers covers the transfers whose requests equal those of read: on a descriptor that was opened with
// O_DIRECT, and on a kernel whose splice honors direct I/O. Their callers are inspected only after a rewrite.
type hiddenTransfers struct {
	// These three describe the ordinary reads of the content of Pass.version. firstOffset is that of the
	// latest pass, and unlike cursor.firstOffset it stays after a step back.
	firstOffset, maxEnd int64
	passCount           int
	// replaced describes those of the previous content, or is nil.
	replaced *replacedReads
}

type replacedReads struct {
	// cursor is that of the latest.
	cursor
	maxEnd           int64
	hasSeveralPasses bool
}

// noteRead precedes the advance of position by an ordinary read.
func (h *hiddenTransfers) noteRead(position *cursor, version *clientcore.Object, offset, length int64) {
	if position.version == nil || IsReplacedBy(position.version, version) {
		h.maxEnd, h.passCount = 0, 0
	}
	if length == 0 {
		return
	}
	isStepBack := max(position.firstOffset, 1) <= offset && offset <= position.end && position.end-offset <= maxUnsentLength
	if h.passCount == 0 || !isStepBack {
		h.firstOffset, h.passCount = offset, min(h.passCount+1, 2)
	}
	h.maxEnd = max(h.maxEnd, offset+length)
}

// mayBeHiddenTransfer reports whether the version depends on whether the request belongs to a transfer.
func (r *Read) mayBeHiddenTransfer(current *clientcore.Object) bool {
	p := r.pass
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hidden := &p.transfers.hidden
	if p.version == nil || !IsReplacedBy(p.version, current) {
		return hidden.replaced != nil && r.Start > 0 && r.Start <= hidden.replaced.maxEnd && r.Start < hidden.replaced.version.Size
	}
	if hidden.passCount == 0 {
		return r.Start == 0 && p.sizes.hasOtherContent(&current.Info, r.GetLength())
	}
	if p.isContinuedAt(r.Start) && (hidden.passCount == 1 || r.Start >= p.version.Size) {
		return false
	}
	hasEarlierContent := hidden.replaced != nil && IsReplacedBy(hidden.replaced.version, p.version)
	replaced := &replacedReads{p.cursor, hidden.maxEnd, hidden.passCount > 1 || hasEarlierContent}
	replaced.firstOffset = hidden.firstOffset
	if hasEarlierContent {
		replaced.maxEnd = max(replaced.maxEnd, hidden.replaced.maxEnd)
	}
	hidden.replaced = replaced
	return true
}

// findUnattributedPosition returns the pass that the first known request for an output may resume.
func (r *Read) findUnattributedPosition(current *clientcore.Object) (cursor, resumption) {
	t, read := &r.pass.transfers, r.transfer
	if read.Start == 0 || read.Destination != nil && read.Destination.Offset == 0 {
		return cursor{}, notResumed
	}
	// The displacement of an unseen call is unknown. That of a copy of the whole file is zero.
	mayResume := read.Output.IsSocket || read.continuesCopy(0)
	if shared := t.shared; shared != nil && !shared.isUnused && !t.hasCursors() && read.Start <= shared.end && IsReplacedBy(shared.version, current) {
		if mayResume || read.Start%pageSize == 0 {
			isOverwrite := read.Destination != nil && read.Destination.IsOverwrite
			return shared.cursor, getResumptionByCertainty(mayResume && !isOverwrite && !shared.isAmbiguous)
		}
	}
	replaced := t.hidden.replaced
	switch {
	case replaced == nil || r.IsPageRead || r.HasDirectFlag || read.Start > replaced.maxEnd:
		return cursor{}, notResumed
	case replaced.hasSeveralPasses && mayResume:
		return replaced.cursor, possiblyResumed
	case read.Output.IsSocket || read.Destination != nil:
		return replaced.cursor, replaced.getResumption(read)
	}
	// Without the page cache the kernel reads no more than a pipe takes.
	return cursor{}, notResumed
}
