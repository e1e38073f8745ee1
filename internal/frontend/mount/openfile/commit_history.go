package openfile

import (
	"sync"
	"time"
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
	// races is indexed by the FileID. A collision only makes a refusal more likely.
	races [1021]race
}

// race says that another writer replaced a file during the commit of a rewrite.
type race struct {
	fileID    uint64
	expiresAt time.Duration
}

// RecordCommit takes the duration of a successful commit.
func (h *CommitHistory) RecordCommit(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.count++; h.count == 1 || duration < h.shortest {
		h.shortest = duration
	}
}

func (h *CommitHistory) recordRace(now time.Duration, fileID uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.races[fileID%uint64(len(h.races))] = race{fileID, now + raceRetention}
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
	if latest := h.races[fileID%uint64(len(h.races))]; latest.fileID == fileID && now < latest.expiresAt {
		limits.idleTime = MaxOverlapTime
	} else if isFast {
		limits.idleTime = maxSchedulingDelay
	}
	return limits
}
