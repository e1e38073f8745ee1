package openfile

import (
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// MinRemoteCommitTime is the shortest round trip between distant sites.
	MinRemoteCommitTime = 20 * time.Millisecond
	// minLocalCommitTime is the shortest commit of any cluster.
	minLocalCommitTime = time.Millisecond
	// maxSchedulingDelay is how long a busy host may keep a writer between its last write and its close. If commits are
	// fast, such delays often contain whole commits of others, and refusing them all would fail ordinary concurrent writers.
	maxSchedulingDelay = 250 * time.Millisecond
	// raceRetention is how long a file counts as one whose writers do not order their rewrites.
	raceRetention = 10 * time.Second
	// minSampleCount is the number of commits from which the shortest one shows that the sites are distant, and not just busy.
	minSampleCount = 16
)

// CommitHistory is what a mount has learned from its commits. It is safe for concurrent use.
type CommitHistory struct {
	mutex    sync.Mutex
	shortest time.Duration
	count    int64
	// files is indexed by the FileID. A collision only makes a refusal more likely.
	files [1021]fileHistory
}

type fileHistory struct {
	fileID uint64
	// version is that of the mount's latest rewrite, and changedAt the time of its last change.
	version   object.Timestamp
	changedAt time.Duration
	// raceExpiresAt follows a replacement by another writer during the commit of a rewrite.
	raceExpiresAt time.Duration
}

// RecordCommit takes the duration of a successful commit.
func (h *CommitHistory) RecordCommit(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.count++; h.count == 1 || duration < h.shortest {
		h.shortest = duration
	}
}

// getEntry requires h.mutex.
func (h *CommitHistory) getEntry(fileID uint64) *fileHistory {
	return &h.files[fileID%uint64(len(h.files))]
}

func (h *CommitHistory) updateFile(fileID uint64, update func(*fileHistory)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	f := h.getEntry(fileID)
	if f.fileID != fileID {
		*f = fileHistory{fileID: fileID}
	}
	update(f)
}

// isWrittenBefore reports whether version is a rewrite by this mount whose last change preceded changedAt.
func (h *CommitHistory) isWrittenBefore(fileID uint64, version object.Timestamp, changedAt time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	f := h.getEntry(fileID)
	return f.fileID == fileID && f.version == version && f.changedAt < changedAt
}

// overlapLimits has the values of Ordering.age and Ordering.idleTime below which the commits of others are concurrent.
type overlapLimits struct{ age, idleTime time.Duration }

// getLimits errs toward refusing while it has few samples.
func (h *CommitHistory) getLimits(now time.Duration, fileID uint64) overlapLimits {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	limits, isFast := overlapLimits{minLocalCommitTime, MinRemoteCommitTime}, h.count > 0 && h.shortest < MinRemoteCommitTime
	if !isFast && h.count >= minSampleCount {
		limits.age = MinRemoteCommitTime
	}
	if f := h.getEntry(fileID); f.fileID == fileID && now < f.raceExpiresAt {
		limits.idleTime = MaxOverlapTime
	} else if isFast {
		limits.idleTime = maxSchedulingDelay
	}
	return limits
}
