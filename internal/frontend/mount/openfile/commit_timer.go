package openfile

import (
	"sync/atomic"
	"time"
)

const (
	// MinRemoteCommitTime is the shortest round trip between distant sites.
	MinRemoteCommitTime = 20 * time.Millisecond
	// minLocalCommitTime is the shortest commit of any cluster.
	minLocalCommitTime = time.Millisecond
	// MaxSchedulingDelay is how long a busy host may keep a writer between its last write and its close. If commits are
	// fast, such delays often contain whole commits of others, and refusing them all would fail ordinary concurrent writers.
	MaxSchedulingDelay = 250 * time.Millisecond
	// minSampleCount is the number of commits from which the shortest one shows that the sites are distant, and not just busy.
	minSampleCount = 16
)

// CommitTimer keeps the shortest duration of a mount's commits. It is safe for concurrent use.
type CommitTimer struct{ shortest, count atomic.Int64 }

// RecordCommit takes the duration of a successful commit.
func (t *CommitTimer) RecordCommit(duration time.Duration) {
	for shortest := t.shortest.Load(); shortest == 0 || int64(duration) < shortest; shortest = t.shortest.Load() {
		if t.shortest.CompareAndSwap(shortest, int64(duration)) {
			break
		}
	}
	t.count.Add(1)
}

// overlapLimits has the values of Ordering.age and Ordering.idleTime below which the commits of others are concurrent.
type overlapLimits struct{ age, idleTime time.Duration }

// getLimits errs toward refusing while it has few samples.
func (t *CommitTimer) getLimits() overlapLimits {
	switch count := t.count.Load(); {
	case count > 0 && time.Duration(t.shortest.Load()) < MinRemoteCommitTime:
		return overlapLimits{minLocalCommitTime, MaxSchedulingDelay}
	case count < minSampleCount:
		return overlapLimits{minLocalCommitTime, MinRemoteCommitTime}
	}
	return overlapLimits{MinRemoteCommitTime, MinRemoteCommitTime}
}
