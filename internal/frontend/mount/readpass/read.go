package readpass

import (
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// Caller is the thread that waits for a request. All methods but GetThreadID inspect it, so a
// read of an unchanged file that fits one request calls none of them.
type Caller interface {
	GetThreadID() uint32
	// GetReadOffset returns the file offset at which the system call has started.
	GetReadOffset() (int64, error)
	// GetReadLength returns the number of bytes that the system call asks for.
	GetReadLength() (int64, error)
	// GetTransfer returns nil unless the system call is a sendfile, splice or copy_file_range.
	GetTransfer() (*Transfer, error)
}

// Locks knows the file locks of the mount's callers.
type Locks interface {
	// HasGrantAfter reports whether the caller's process group has been granted a lock after the clock time since.
	HasGrantAfter(caller Caller, since time.Duration) bool
}

// Source is the content that has served a request.
type Source struct {
	// Version is nil for an uncommitted replacement.
	Version *clientcore.Object
	// Buffer, unless nil, identifies the uncommitted changes that were applied to Version. It is only compared.
	Buffer any
}

// Read is one READ request. Choose precedes the reading of a committed version, and Finish or Fail follows it.
type Read struct {
	Range
	Caller Caller
	Locks  Locks
	// IsPageRead says that the request fills the page cache.
	IsPageRead bool
	// HasDirectFlag says that the descriptor has an O_DIRECT that its open lacked.
	HasDirectFlag bool
	// IsAtFormerSize says that the kernel's cached size has grown from Start.
	IsAtFormerSize bool

	pass        *Pass
	requestedAt time.Duration
	// previous is zero unless it may belong to the same system call.
	previous threadRead
	// transfer is nil unless the request is known to belong to a transfer.
	transfer *transferRead
	// isCurrent says that Choose has returned the current version.
	isCurrent bool
	// isFromReplacement says that the request may be served from Pass.replacement.
	isFromReplacement bool
}

// Begin follows the arrival of the request. It returns ESTALE if the pass has been refused at r.End.
func (r *Read) Begin(p *Pass) error {
	r.pass, r.requestedAt = p, clock.Now()
	if r.IsPageRead {
		return nil
	}
	p.mutex.Lock()
	r.previous = p.getPreviousRead(r.Caller.GetThreadID(), r.Start)
	isRefused := p.isContinuedAt(r.Start) && r.End == p.outdatedSize
	mayTransfer := r.HasDirectFlag || p.transfers.hasCursors()
	p.mutex.Unlock()
	if mayTransfer {
		// The kernel would turn the error of a later request of a read into a short count.
		if err := r.detectTransfer(); err != nil && (r.previous.Version == nil || r.previous.isTransfer) {
			return err
		}
	}
	if isRefused && r.transfer == nil {
		return unix.ESTALE
	}
	return nil
}

// Choose returns the version that serves the request, given the current one.
func (r *Read) Choose(current *clientcore.Object) (*clientcore.Object, error) {
	version, err := r.chooseInCall(current)
	if version != nil || err != nil {
		return version, err
	}
	if r.transfer == nil && r.mayBeHiddenTransfer(current) {
		if err := r.detectTransfer(); err != nil {
			return nil, err
		}
	}
	if r.transfer != nil {
		return r.chooseForTransfer(current)
	}
	p := r.pass
	p.mutex.Lock()
	position, replacement := p.cursor, p.replacement
	p.mutex.Unlock()
	if !r.IsPageRead && replacement.isContinuedAt(r.Start) && replacement.content != GetContentID(&current.Info) {
		return nil, unix.ESTALE
	}
	hasGrant := r.followsGrant(&position, current, r.Start)
	callEnd := r.findCallEnd(current)
	p.mutex.Lock()
	defer p.unlockAndRecord()
	p.isActive = p.isActive && !hasGrant
	version = current
	if !p.followsLog(current, r.Start) {
		version, err = p.chooseVersion(current, r.Start, r.requestedAt)
	}
	if err == nil {
		err = p.checkEnd(version, r.Start, r.End, callEnd)
	}
	r.isCurrent = version == current
	return version, err
}

// followsGrant reports whether the request continues replaced content under a lock that is newer than the
// previous read. That lock may guard this file, whichever file it is on.
func (r *Read) followsGrant(position *cursor, current *clientcore.Object, start int64) bool {
	if !position.isActive || !position.continuesReplaced(current, start) {
		return false
	}
	p, since := r.pass, position.lastReadAt
	p.mutex.Lock()
	if p.confirmedContent == GetContentID(&position.version.Info) {
		since = max(since, p.confirmedAt)
	}
	p.mutex.Unlock()
	return r.Locks.HasGrantAfter(r.Caller, since)
}

// followsLog reports whether a read at offset polls the end of a file that has been emptied and then appended to.
func (p *Pass) followsLog(current *clientcore.Object, offset int64) bool {
	if !p.hasFoundEnd || p.isActive || !p.continuesReplaced(current, offset) || !current.Exists() {
		return false
	}
	history, _ := current.GetContentHistory()
	return !current.IsPutVersion(history.ChangeVersion)
}

// findCallEnd returns the end of the system call if a later request of it may be refused, and otherwise r.End.
// The kernel would turn that refusal into a short count.
func (r *Read) findCallEnd(current *clientcore.Object) int64 {
	if r.GetLength() < minSplitLength || r.End >= current.Size {
		return r.End
	}
	p := r.pass
	p.mutex.Lock()
	mayBeRefused := (r.Start == 0 || p.firstOffset == 0 && p.isContinuedAt(r.Start)) && p.sizes.hasOtherContent(&current.Info, r.End+1)
	p.mutex.Unlock()
	if mayBeRefused && (r.Start == 0 || isFullSize(r.GetLength())) {
		offset, offsetErr := r.Caller.GetReadOffset()
		if length, err := r.Caller.GetReadLength(); err == nil && offsetErr == nil {
			return offset + length
		}
	}
	return r.End
}

// checkEnd refuses a read from start if the request or its system call ends at an outdated size.
func (p *Pass) checkEnd(version *clientcore.Object, start int64, ends ...int64) error {
	isContinued := p.isContinuedAt(start)
	if !isContinued {
		p.outdatedSize = 0
		if p.hasRead && !p.hasStat {
			// The size at the open stands for a stat before it, and only for the first pass.
			p.sizes.clear()
		}
	}
	if start > 0 && (!isContinued || p.firstOffset > 0) {
		return nil
	}
	// The caller does not stop at this size.
	p.sizes.remove(start)
	for _, end := range ends {
		if p.sizes.isOutdatedEnd(version, end) || isContinued && end == p.outdatedSize {
			p.sizes.remove(end)
			p.outdatedSize, p.hasRead = end, true
			return unix.ESTALE
		}
	}
	return nil
}

// ChooseBesideReplacement precedes a read that may see an uncommitted replacement of base. It returns
// true if the read continues a pass, and so needs committed content.
func (r *Read) ChooseBesideReplacement(base *clientcore.Object, replacement Replacement) (isContinued bool, _ error) {
	p, isReplacement := r.pass, replacement.Buffer != nil
	p.mutex.Lock()
	if isReplacement && !r.IsPageRead && r.transfer == nil {
		if p.replacement.isContinuedAt(r.Start) && p.replacement.source != replacement {
			p.mutex.Unlock()
			return false, unix.ESTALE
		}
		p.replacement.source, p.replacement.content, r.isFromReplacement = replacement, ContentID{}, true
	}
	lastReadAt := p.lastReadAt
	isContinued = isReplacement && p.isActive && r.Start == p.end
	if !isContinued {
		p.version, p.end, p.isActive, p.hasFoundEnd = base, 0, false, false
	}
	p.unlockAndRecord()
	if isContinued && !r.IsPageRead && (r.requestedAt-lastReadAt >= MaxIdleTime || r.Locks.HasGrantAfter(r.Caller, lastReadAt)) {
		return false, unix.ESTALE
	}
	return isContinued, nil
}

// Fail follows an error. The caller may repeat the read, and has not been idle.
func (r *Read) Fail() {
	p := r.pass
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastReadAt < r.requestedAt {
		p.lastReadAt += clock.Now() - r.requestedAt
	}
}

// Finish follows the reading of length bytes from source.
func (r *Read) Finish(source Source, length int64) {
	p := r.pass
	p.mutex.Lock()
	defer p.unlockAndRecord()
	p.recordThreadRead(r, source, length)
	if p.record != nil {
		p.record.crashCount = 0
	}
	switch {
	case source.Version == nil && r.isFromReplacement && length > 0:
		p.replacement.end = r.Start + length
	case source.Version == nil && r.isFromReplacement:
		p.replacement.end = 0
	case source.Version == nil || r.IsPageRead || r.isFromRestoredCall(source):
	case r.transfer != nil:
		p.finishTransfer(r.transfer, source, length)
	default:
		if length == 0 && IsComplete(source.Version) {
			p.openedAt = 0
		}
		p.transfers.hidden.noteRead(&p.cursor, source.Version, r.Start, length)
		p.advance(source.Version, r.Start, length)
		p.replacement = replacementCursor{}
		p.hasRead, p.isFromBuffer, p.lastThreadID = true, source.Buffer != nil, r.Caller.GetThreadID()
		p.hasFoundEnd = length == 0 && r.isCurrent
	}
}
