package mount

import (
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// The kernel splits one system call into several READ requests, and returns the count so far if a
// later one fails. So the later ones use the version of the first, with no lookup and no time limit.

// maxRequestPageCount is also the smallest request that the kernel splits off: a vector of single bytes.
var maxRequestPageCount = fusedevice.MaxTransferSize / pageSize

func isFullSizeRequest(length int64) bool { return length > fusedevice.MaxTransferSize-pageSize }

// readSource is the content that has served a request.
type readSource struct {
	// version is nil for an uncommitted replacement.
	version *cachedRecord
	// writeBuffer, unless nil, was applied on top of version. It is only compared.
	writeBuffer *writeBuffer
}

// canContinue reports whether s.version alone can serve the rest of the call.
func (s readSource) canContinue() bool { return s.version.hasContent() && s.writeBuffer == nil }

// threadRead is a thread's latest request on a descriptor, whose system call may send another.
type threadRead struct {
	readSource
	end       int64
	repliedAt time.Duration
	// isFullSize says that the request had the largest size that the kernel sends.
	isTransfer, isFullSize bool
}

// getPreviousRead returns the zero value unless a request at offset may belong to the same call.
func (h *handle) getPreviousRead(threadID uint32, offset int64) threadRead {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	previous := h.pass.threadReads[threadID]
	// A transfer may use only a part of the pages that it has read.
	if offset > 0 && (offset == previous.end || previous.isTransfer && offset < previous.end) {
		return previous
	}
	return threadRead{}
}

// recordThreadRead follows a request for requested that has set r.Data.
func (p *readPass) recordThreadRead(r *request, requested byteRange, source readSource, isTransfer bool) {
	length := int64(len(r.Data))
	end := requested.start + length
	mayContinue := isTransfer && length > 0 || end == requested.end && length >= maxRequestPageCount
	if source.version == nil || !mayContinue {
		delete(p.threadReads, r.Pid)
		return
	}
	if p.threadReads == nil {
		p.threadReads = make(map[uint32]threadRead)
	}
	p.threadReads[r.Pid] = threadRead{source, end, clock.Now(), isTransfer, isFullSizeRequest(length)}
}

// getOldestCallVersion returns the oldest version that a system call may still be reading, or zero.
func (p *readPass) getOldestCallVersion() clientcore.Version {
	oldest := p.lostCallVersion
	for _, read := range p.threadReads {
		if oldest == 0 || read.version.Version < oldest {
			oldest = read.version.Version
		}
	}
	return oldest
}

func (p *readPass) deleteExitedThreads() {
	maps.DeleteFunc(p.threadReads, func(threadID uint32, read threadRead) bool {
		return clock.Now()-read.repliedAt > maxPassIdleTime && !isThreadRunning(threadID)
	})
}

// maySplitCall reports whether the system call of r, a request for length bytes, may send another.
func maySplitCall(r *request, length int64) bool {
	if length < maxRequestPageCount || isFullSizeRequest(length) {
		return isFullSizeRequest(length)
	}
	call, err := getCall(r)
	return err == nil && call.MayReadBeyond(length)
}

// continuesCall reports whether the system call of r has started before offset.
func continuesCall(r *request, offset int64) (bool, error) {
	call, err := getCall(r)
	if err != nil {
		return false, err
	}
	callOffset, err := call.GetReadOffset()
	return err == nil && callOffset < offset, err
}

// readInCall is readChosen, except that it does not call choose for a request that continues a system call.
func (h *handle) readInCall(r *request, offset, length int64, choose versionChooser) (_ readSource, err error) {
	previous := h.getPreviousRead(r.Pid, offset)
	if previous.version == nil {
		return h.readChosen(r, offset, length, func(current *cachedRecord) (*cachedRecord, error) {
			if lost := h.pass.lostCallVersion; lost != 0 && lost != current.Version && offset > 0 {
				if isContinued, _ := continuesCall(r, offset); isContinued {
					return nil, unix.ESTALE
				}
			}
			return choose(current)
		})
	}
	canContinue := previous.canContinue()
	// After a smaller request the caller is inspected only if the file has changed.
	if (previous.isTransfer || previous.isFullSize) && canContinue {
		if isContinued, _ := continuesCall(r, offset); isContinued {
			r.Data, err = h.readVersion(r, previous.version, offset, length)
			return previous.readSource, err
		}
	}
	return h.readChosen(r, offset, length, func(current *cachedRecord) (*cachedRecord, error) {
		if current.Version == previous.version.Version {
			return choose(current)
		}
		isContinued, inspectionErr := continuesCall(r, offset)
		switch {
		case isContinued && canContinue:
			return previous.version, nil
		case isContinued, inspectionErr != nil && previous.isFullSize && !previous.version.isReplacedBy(current):
			// Either version may be wrong: the former for a new call, and the current one for the same call.
			return nil, unix.ESTALE
		}
		return choose(current)
	})
}

// getCallBase returns the version under buffer for a request at offset.
func (h *handle) getCallBase(r *request, buffer *writeBuffer, current *cachedRecord, offset int64) *cachedRecord {
	previous := h.getPreviousRead(r.Pid, offset)
	if previous.writeBuffer == buffer && previous.version.Version != current.Version && previous.version.hasContent() {
		if isContinued, _ := continuesCall(r, offset); isContinued {
			return previous.version
		}
	}
	return current
}

// codeThreadReads omits the reads through a write buffer, which may have been discarded.
func (s *stateCoder) codeThreadReads(c *codec.Coder, reads *map[uint32]threadRead) {
	maps.DeleteFunc(*reads, func(_ uint32, read threadRead) bool { return read.writeBuffer != nil })
	codec.Map(c, reads, func(threadID *uint32, read *threadRead) {
		codec.Uint(c, threadID)
		s.codeSnapshot(c, &read.version)
		codec.Int(c, &read.end)
		codec.Int(c, &read.repliedAt)
		codec.Each(c, codec.Bool, &read.isTransfer, &read.isFullSize)
	})
}
