package readpass

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// The kernel splits one system call into several READ requests, and returns the count so far if a
// later one fails. So the later ones use the version of the first, with no lookup and no time limit.

// MaxRequestSize is the length of the largest READ request.
const MaxRequestSize = 1 << 20

var (
	pageSize = int64(os.Getpagesize())
	// minSplitLength is the smallest request that the kernel splits off: a vector of single bytes.
	minSplitLength = MaxRequestSize / pageSize
)

func isFullSize(length int64) bool { return length > MaxRequestSize-pageSize }

// threadRead is a thread's latest request on a descriptor, whose system call may send another.
type threadRead struct {
	Source
	end       int64
	repliedAt time.Duration
	// isFullSize says that the request had the largest size that the kernel sends.
	isTransfer, isFullSize bool
	// isFromPages says that the request has filled the page cache.
	isFromPages bool
	// isRestored says that a crashed worker has begun the call. It may not have sent its reply to the request at restoredStart.
	isRestored    bool
	restoredStart int64
}

// canContinue reports whether t.Version alone can serve the rest of the call.
func (t *threadRead) canContinue() bool {
	return t.Version != nil && (HasContent(t.Version) || t.isRestored) && t.Buffer == nil
}

// getPreviousRead returns the zero value unless a request at offset may belong to the same call.
func (p *Pass) getPreviousRead(threadID uint32, offset int64) threadRead {
	previous := p.threadReads[threadID]
	// A transfer may use only a part of the pages that it has read.
	if offset > 0 && (offset == previous.end || previous.isTransfer && offset < previous.end || previous.isRestored && offset == previous.restoredStart) {
		return previous
	}
	return threadRead{}
}

func (p *Pass) recordThreadRead(r *Read, source Source, length int64) {
	threadID, isTransfer := r.Caller.GetThreadID(), r.transfer != nil
	mayContinue := isTransfer && length > 0 || length == r.GetLength() && length >= minSplitLength
	read := threadRead{
		Source: source, end: r.Start + length, isTransfer: isTransfer, isFullSize: isFullSize(length),
		isFromPages: r.IsPageRead, isRestored: r.isFromRestoredCall(source),
	}
	// The last request of a call is repeated too, if the worker crashes before its reply.
	if mayContinue || r.previous.Version != nil {
		read.repliedAt = clock.Now()
		p.record.recordCall(threadID, Range{r.Start, read.end}, &read)
	}
	if source.Version == nil || !mayContinue {
		delete(p.threadReads, threadID)
		return
	}
	if p.threadReads == nil {
		p.threadReads = make(map[uint32]threadRead)
	}
	p.threadReads[threadID] = read
}

// continuesCall reports whether the system call has started before the request.
func (r *Read) continuesCall() (bool, error) {
	callOffset, err := r.Caller.GetReadOffset()
	return err == nil && callOffset < r.Start, err
}

// MayBeSplit reports whether the system call may send another request.
func (r *Read) MayBeSplit() bool {
	if length := r.GetLength(); length < minSplitLength || isFullSize(length) {
		return isFullSize(length)
	}
	callLength, err := r.Caller.GetReadLength()
	return err == nil && callLength > r.GetLength()
}

// GetLikelyCallVersion is GetCallVersion after a request that a further one usually follows.
// After any other, the caller is inspected only if the file has changed.
func (r *Read) GetLikelyCallVersion() *clientcore.Object {
	if r.previous.isTransfer || r.previous.isFullSize {
		return r.GetCallVersion()
	}
	return nil
}

// GetCallVersion returns the version that has served the earlier requests of the system call, or nil.
func (r *Read) GetCallVersion() *clientcore.Object {
	if r.previous.canContinue() {
		if isContinued, _ := r.continuesCall(); isContinued {
			return r.previous.Version
		}
	}
	return nil
}

// GetBufferBase returns the version to which the request applies the uncommitted changes in buffer.
func (r *Read) GetBufferBase(buffer any, current *clientcore.Object) *clientcore.Object {
	if earlier := r.previous.Version; r.previous.Buffer == buffer && earlier.Version != current.Version && HasContent(earlier) {
		if isContinued, _ := r.continuesCall(); isContinued {
			return earlier
		}
	}
	return current
}

// chooseInCall returns nil unless the request continues a system call that has begun on another version.
func (r *Read) chooseInCall(current *clientcore.Object) (*clientcore.Object, error) {
	previous := r.previous
	if previous.Version == nil {
		if lost := r.pass.lostCallVersion; lost != 0 && lost != current.Version && r.Start > 0 && !r.IsPageRead {
			if isContinued, _ := r.continuesCall(); isContinued {
				return nil, unix.ESTALE
			}
		}
		return nil, nil
	}
	if current.Version == previous.Version.Version {
		return nil, nil
	}
	isContinued, err := r.continuesCall()
	switch {
	case isContinued && previous.canContinue():
		return previous.Version, nil
	case isContinued, err != nil && previous.isFullSize && r.Start == previous.end && !IsReplacedBy(previous.Version, current):
		// Either version may be wrong: the former for a new call, and the current one for the same call.
		return nil, unix.ESTALE
	}
	return nil, nil
}
