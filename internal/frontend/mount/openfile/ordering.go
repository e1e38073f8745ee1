package openfile

import (
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// Others may have changed a file between the truncation and the commit of a rewrite. The fields of
// the current record say what they did, and decide the content. Times only decide whether a
// commit that would erase their changes is refused.
//
// Content that was written is never acknowledged without being applied. Two sites cannot tell which of
// two writes came last, so the content that was dropped might be the later one.

// Action is the next step of the commit of a rewrite.
type Action uint8

// The values of an Action.
const (
	// Replace commits the rewrite's content over changes that precede it or are concurrent with it.
	Replace Action = iota
	// KeepAppends commits the rewrite's content, followed by the bytes that Rewrite.FindAppends has found.
	// It is valid only on the version that was examined.
	KeepAppends
	// KeepContent commits only attributes. The rewrite is a mere truncation, and precedes the current content.
	KeepContent
	// AwaitBarrier commits a transaction without changes, calls Ordering.RecordBarrier, and reads the record again.
	AwaitBarrier
	// Refuse drops the rewrite, because it would erase changes that a local disk keeps.
	Refuse
)

// Ordering is the state of one commit of a rewrite, which may take several attempts.
type Ordering struct {
	rewrite   *Rewrite
	commits   *CommitHistory
	size      int64
	startedAt time.Duration
	// age and idleTime run from the truncation and from the latest change to the start of the commit.
	age, idleTime time.Duration
	// firstVersion is the record's version at the first attempt. Later ones are concurrent with the commit.
	firstVersion object.Timestamp
	// hasLaterChange says that firstVersion has a change in place that may follow the truncation.
	hasLaterChange bool
	// changeVersion is zero until RecordBarrier. A transaction that was acknowledged before the rewrite's
	// latest change is usually below it, and one that began afterwards is above it.
	changeVersion object.Timestamp
}

// StartCommit begins the commit of a content of size bytes.
func (r *Rewrite) StartCommit(now time.Duration, size int64, commits *CommitHistory) Ordering {
	return Ordering{rewrite: r, commits: commits, size: size, startedAt: now, age: now - r.truncatedAt, idleTime: now - r.changedAt}
}

// GetIdleTime returns the time from the rewrite's latest change to the start of its commit.
func (o *Ordering) GetIdleTime() time.Duration { return o.idleTime }

// FinishCommit follows a commit that has given the file the rewrite's content, and no other bytes, at version.
func (r *Rewrite) FinishCommit(commits *CommitHistory, fileID uint64, version object.Timestamp) {
	commits.updateFile(fileID, func(f *fileHistory) {
		if version > f.version {
			f.version, f.changedAt = version, r.changedAt
		}
	})
}

// RecordBarrier takes the version of a transaction that has just been acknowledged. The log time of every
// site had passed that version at least half a round trip ago.
func (o *Ordering) RecordBarrier(now time.Duration, version object.Timestamp) {
	o.changeVersion = version.Add(o.rewrite.changedAt - now + MinRemoteCommitTime/2)
}

// Decide returns the step for current, which is the latest version of the file.
func (o *Ordering) Decide(current *object.Info) Action {
	r := o.rewrite
	isFirst := o.firstVersion == 0
	if isFirst {
		o.firstVersion = current.Version
	} else if current.Generation > o.firstVersion {
		o.commits.updateFile(current.FileID, func(f *fileHistory) { f.raceExpiresAt = o.startedAt + raceRetention })
	}
	_, hasOnlyAppends := r.FindAppends(current)
	history, _ := current.GetContentHistory()
	if hasOnlyAppends {
		return KeepAppends
	} else if action, isDecided := o.orderTruncation(current); isDecided {
		return action
	}
	if r.IsOrderedFirst || r.hasPaused || o.idleTime > MaxOverlapTime {
		return Refuse
	}
	limits := o.commits.getLimits(o.startedAt, current.FileID)
	if o.erasesRangeOf(current, &history) {
		if o.age > MaxOverlapTime {
			return Refuse
		}
		mayHaveAppends := !r.isReplacedBy(current) && history.UnknownThrough > r.Base.Version && current.Size > r.Base.Size
		o.hasLaterChange = o.hasLaterChange || mayHaveAppends || isFirst && o.age >= limits.age
	}
	switch {
	case !o.hasLaterChange && o.idleTime < limits.idleTime:
		return Replace
	case current.Generation > o.firstVersion:
		// A replacement that is concurrent with this commit has already erased the earlier changes.
		return Replace
	case !o.hasLaterChange && o.commits.isWrittenBefore(current.FileID, history.ChangeVersion, r.changedAt):
		return Replace
	case o.changeVersion == 0:
		return AwaitBarrier
	case o.hasLaterChange || getWriteVersion(current) > o.changeVersion:
		return Refuse
	}
	return Replace
}

// orderTruncation is Decide for a rewrite without content, if that is known to follow current or can precede it.
func (o *Ordering) orderTruncation(current *object.Info) (_ Action, isDecided bool) {
	r := o.rewrite
	history, _ := current.GetContentHistory()
	version, writeAge := current.GetIndependentWrite()
	if o.size > 0 {
		return 0, false
	} else if current.Size == 0 || version <= r.Base.Version {
		return KeepContent, current.Size == 0 || r.Base.Size == 0
	}
	// A version that the first attempt has seen was sent before the commit started.
	isWrittenFirst := version <= o.firstVersion && writeAge > o.age || version.Add(-writeAge) <= o.changeVersion ||
		o.commits.isWrittenBefore(current.FileID, version, r.truncatedAt)
	switch {
	case isWrittenFirst && !r.IsOrderedFirst:
		return Replace, version == history.ChangeVersion
	case writeAge > MinRemoteCommitTime && o.changeVersion == 0 && !r.IsOrderedFirst:
		return AwaitBarrier, true
	}
	// That version is the same if the truncation came just before it.
	return KeepContent, true
}

// getWriteVersion returns an upper bound for the log time at which the last byte of current was written.
func getWriteVersion(current *object.Info) object.Timestamp {
	history, _ := current.GetContentHistory()
	if version, writeAge := current.GetIndependentWrite(); version == history.ChangeVersion {
		return version.Add(-writeAge)
	}
	return history.ChangeVersion
}

// erasesRangeOf reports whether a local disk would keep bytes of current even if the rewrite had written last.
func (o *Ordering) erasesRangeOf(current *object.Info, history *object.ContentHistory) bool {
	r := o.rewrite
	if !r.isReplacedBy(current) || o.size == 0 {
		return true
	}
	// The first commit of a file that is written in place is a put too.
	mayBeInPlace := history.ChangeVersion != current.Generation || r.Base.Version == 0 && o.age > MaxOverlapTime
	return mayBeInPlace && (current.Size > o.size || r.hasSeek)
}
