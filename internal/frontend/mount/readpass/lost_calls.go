package readpass

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// A read that spans a crash of the worker can get no error, only a short count. So the record names the version
// of each thread's latest call, and the next worker fetches the rest of that version.

const (
	// maxRecordedCalls bounds the threads of one descriptor. The calls of further ones continue only on an unchanged file.
	maxRecordedCalls = 16
	// maxRepeatCount bounds the workers that one request can crash.
	maxRepeatCount = 2
)

// recordedCall is a thread's latest request that another of its system call may follow.
type recordedCall struct {
	// threadID is zero while the other fields are not valid.
	threadID atomic.Uint32
	Range
	content    ContentID
	version    clientcore.Version
	size       int64
	recordedAt time.Duration
}

// recordCall precedes the reply to a request for served. r may be nil.
func (r *Record) recordCall(threadID uint32, served Range, read *threadRead) {
	if r == nil {
		return
	}
	calls := r.calls[:r.callCount]
	index, oldestIndex := len(calls), 0
	for candidate := range calls {
		if calls[candidate].threadID.Load() == threadID {
			index = candidate
		} else if calls[candidate].recordedAt < calls[oldestIndex].recordedAt {
			oldestIndex = candidate
		}
	}
	if index == maxRecordedCalls {
		index = oldestIndex
	}
	call := &r.calls[index]
	call.threadID.Store(0)
	if read.Version != nil && read.Buffer == nil && !read.isTransfer {
		info := &read.Version.Info
		call.Range, call.content, call.version, call.size, call.recordedAt = served, GetContentID(info), info.Version, info.Size, read.repliedAt
		call.threadID.Store(threadID)
		r.callCount = max(r.callCount, index+1)
	}
}

// restoreCalls takes the key of the descriptor's file.
func (p *Pass) restoreCalls(key string) {
	p.threadReads = make(map[uint32]threadRead)
	for index := range p.record.callCount {
		call := &p.record.calls[index]
		if threadID := call.threadID.Load(); threadID != 0 {
			info := clientcore.Info{FileID: call.content.FileID, Generation: call.content.Generation, Version: call.version, Size: call.size}
			p.threadReads[threadID] = threadRead{
				Source: Source{Version: &clientcore.Object{Key: key, Info: info}}, end: call.End, repliedAt: call.recordedAt,
				isFullSize: isFullSize(call.GetLength()), isRestored: true, restoredStart: call.Start,
			}
		}
	}
}

// isFromRestoredCall reports whether source is only the description of a version, which must not become that of a pass.
func (r *Read) isFromRestoredCall(source Source) bool {
	return r.previous.isRestored && source.Version == r.previous.Version
}

// CanRepeatRead reports whether to serve a request at offset that a crashed worker had received. That needs the
// version of its call, or lostCallVersion to refuse a changed file.
func (p *Pass) CanRepeatRead(threadID uint32, offset int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isKnown := p.getPreviousRead(threadID, offset).isRestored || offset > 0 && p.lostCallVersion != 0
	return isKnown && p.record != nil && p.record.crashCount <= maxRepeatCount
}
