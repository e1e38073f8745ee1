package readpass

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// A transfer can begin without the mount's knowledge, in two ways. Each leaves a cursor without a
// destination, which the transfer adopts at its next request. If that request may belong to
// either of two versions, it gets ESTALE.

// sharedPages describes the pages that a transfer has put into the cache of the descriptor's kernel
// inode. A call that began before the descriptor got O_DIRECT may have used them without a request.
type sharedPages struct {
	cursor
	// isAmbiguous says that the descriptor had access to the pages of several versions.
	isAmbiguous bool
}

// NoteSharedPages precedes the reply that caches version up to end. mayUsePages is false if no call
// on the descriptor can still reach the page cache, because it had O_DIRECT at an earlier NoteSharedPages.
func (p *Pass) NoteSharedPages(version *clientcore.Object, end int64, mayUsePages bool) {
	p.mutex.Lock()
	defer p.unlockAndRecord()
	switch shared := p.transfers.shared; {
	case shared == nil:
		p.transfers.shared = &sharedPages{cursor: cursor{version: version, end: end, lastReadAt: clock.Now(), isActive: true}}
	case shared.version.Version == version.Version:
		shared.end, shared.lastReadAt = max(shared.end, end), clock.Now()
	case mayUsePages:
		shared.end, shared.isAmbiguous = max(shared.end, end), true
	}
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
	case r.Start > 0 && shared.version != nil && (shared.isAmbiguous || shared.version.Version != current.Version):
		if isContinued, _ := r.continuesCall(); !isContinued {
			break
		} else if !shared.isAmbiguous && HasContent(shared.version) {
			return shared.version, nil
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.transfers.setCursor(read.Output, cursor{version: shared.version, end: read.Start})
		return nil, unix.ESTALE
	}
	return current, nil
}

// hiddenTransfers covers the transfers whose requests equal those of read: on a descriptor that was opened with
// O_DIRECT, and on a kernel whose splice honors direct I/O. Their callers are inspected only after a rewrite.
type hiddenTransfers struct {
	// maxEnd and passCount describe the ordinary reads of the content of Pass.version.
	maxEnd    int64
	passCount int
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
		h.passCount = min(h.passCount+1, 2)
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
	if hasEarlierContent {
		replaced.maxEnd = max(replaced.maxEnd, hidden.replaced.maxEnd)
	}
	hidden.replaced = replaced
	return true
}

// findUnattributedPosition returns the pass that the first known request for a destination resumes, if any.
// An inactive pass stands for several, and refuses the request.
func (r *Read) findUnattributedPosition(current *clientcore.Object) (_ cursor, isResumed bool) {
	t, read := &r.pass.transfers, r.transfer
	if !read.Output.IsSocket || read.Start == 0 {
		return cursor{}, false
	}
	if t.shared != nil && !t.hasCursors() && read.Start <= t.shared.end && IsReplacedBy(t.shared.version, current) {
		position := t.shared.cursor
		position.isActive = position.isActive && !t.shared.isAmbiguous
		return position, true
	}
	replaced := t.hidden.replaced
	if replaced == nil || r.IsPageRead || r.HasDirectFlag || read.Start > replaced.maxEnd {
		return cursor{}, false
	}
	position := replaced.cursor
	if replaced.hasSeveralPasses {
		position.isActive = false
		return position, true
	}
	// A step back has moved firstOffset.
	position.firstOffset = 0
	return position, position.isResumedBy(read)
}
