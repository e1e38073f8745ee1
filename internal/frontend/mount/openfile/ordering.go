package openfile

import (
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// Others may have changed a file between the truncation and the commit of a rewrite. The fields of
// the current record say what they did. As on a local disk, the content that was written last stays.
//
// Writers that share a monotonic clock know that order. Others can only prove, in log time, that the
// other write came first. If the order is unknown and a whole commit of the other writer may lie between
// the rewrite's last change and its close, the rewrite is refused.

// Action is the next step of the commit of a rewrite.
type Action uint8

// The values of an Action.
const (
	// Replace commits the rewrite's content over changes that precede it or are concurrent with it.
	Replace Action = iota
	// KeepAppends commits the rewrite's content, followed by the bytes that Rewrite.FindAppends has found.
	// It is valid only on the version that was examined.
	KeepAppends
	// KeepContent commits only attributes. The rewrite precedes the current content, which does not depend on it.
	KeepContent
	// AwaitBarrier commits a transaction without changes, calls Ordering.RecordBarrier, and reads the record again.
	AwaitBarrier
	// Refuse drops the rewrite, because it would erase changes that a local disk keeps.
	Refuse
)

// Ordering is the state of one commit of a rewrite, which may take several attempts.
type Ordering struct {
	rewrite *Rewrite
	commits *CommitHistory
	size    int64
	// clockID names the clock of all times, or is zero.
	clockID uint64
	// minCommitTime is a lower bound for the duration of another writer's commit.
	minCommitTime time.Duration
	// age and idleTime run from the truncation and from the latest change to the start of the commit.
	age, idleTime time.Duration
	// firstVersion is the record's version at the first attempt. Later ones are concurrent with the commit.
	firstVersion object.Timestamp
	// firstWriteVersion is getWriteVersion of that record.
	firstWriteVersion object.Timestamp
	// hasLaterChange says that firstVersion has a change in place that may follow the truncation.
	hasLaterChange bool
	// changeVersion is zero until RecordBarrier. A transaction that was acknowledged before the rewrite's
	// latest change is usually below it, and one that began afterwards is above it.
	changeVersion object.Timestamp
}

// StartCommit begins the commit of a content of size bytes. clockID names the clock of now, or is zero.
func (r *Rewrite) StartCommit(now time.Duration, clockID uint64, size int64, commits *CommitHistory) Ordering {
	return Ordering{
		rewrite: r, commits: commits, size: size, clockID: clockID, minCommitTime: commits.getMinCommitTime(),
		age: now - r.truncatedAt, idleTime: now - r.changedAt,
	}
}

// GetWriteTime describes the latest change for a commit that starts now.
func (r *Rewrite) GetWriteTime(now time.Duration, clockID uint64) object.WriteTime {
	if r.hasSeek || r.hasPaused || clockID == 0 {
		// No single time describes such a content, and an earlier writer's bytes would show in its holes.
		return object.WriteTime{Age: now - r.changedAt}
	}
	return object.WriteTime{Age: now - r.changedAt, ClockID: clockID, ClockTime: r.changedAt}
}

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
	o.changeVersion = version.Add(o.rewrite.changedAt - now + o.minCommitTime/2)
}

// Decide returns the step for current, which is the latest version of the file.
func (o *Ordering) Decide(current *object.Info) Action {
	r := o.rewrite
	isFirst := o.firstVersion == 0
	if isFirst {
		o.firstVersion, o.firstWriteVersion = current.Version, getWriteVersion(current)
	}
	_, hasOnlyAppends := r.FindAppends(current)
	history, _ := current.GetContentHistory()
	if hasOnlyAppends {
		return KeepAppends
	} else if action, isDecided := o.orderTruncation(current); isDecided {
		return action
	}
	version, order := o.compareWrites(current)
	isWrittenFirst := order == otherFirst && version == history.ChangeVersion
	switch {
	case r.IsOrderedFirst || r.hasPaused:
		return Refuse
	case order == otherLast && current.IsPutVersion(version):
		return KeepContent
	case o.idleTime > MaxOverlapTime && !isWrittenFirst, r.isReplacedBy(current) && mayHaveKeptAppends(current, &history):
		return Refuse
	}
	if o.erasesRangeOf(current, &history) {
		if o.age > MaxOverlapTime {
			return Refuse
		}
		mayHaveAppends := !r.isReplacedBy(current) && history.UnknownThrough > r.Base.Version && current.Size > r.Base.Size
		o.hasLaterChange = o.hasLaterChange || mayHaveAppends || isFirst && o.age >= o.minCommitTime
	}
	switch {
	case o.hasLaterChange:
		return Refuse
	case o.changeVersion == 0 && (isWrittenFirst || o.idleTime < o.minCommitTime):
		return Replace
	case o.changeVersion == 0:
		return AwaitBarrier
	case o.firstWriteVersion > o.changeVersion:
		return Refuse
	case current.Generation <= o.firstVersion && getWriteVersion(current) > o.changeVersion:
		// Only a replacement that is concurrent with this commit may be erased.
		return Refuse
	}
	return Replace
}

// mayHaveKeptAppends reports whether current may end in appends that a commit with KeepAppends has carried over. The record
// does not say which of them follow another rewrite's truncation, so that rewrite can neither keep nor erase them.
func mayHaveKeptAppends(current *object.Info, history *object.ContentHistory) bool {
	version, _ := current.GetIndependentWrite()
	return current.IsPutVersion(history.OverwriteVersion) && !current.IsPutVersion(version) && history.SizeBeforeAppends < current.Size
}

// writeOrder relates the last write of another writer to the rewrite's latest change.
type writeOrder uint8

const (
	unknownOrder writeOrder = iota
	otherFirst
	otherLast
)

// compareWrites returns the version of another writer that set every byte without reading any, and the
// order of its last write as far as a shared clock or the mount's own history tells it.
func (o *Ordering) compareWrites(current *object.Info) (object.Timestamp, writeOrder) {
	r := o.rewrite
	version, written := current.GetIndependentWrite()
	if version > r.Base.Version && o.clockID != 0 && written.ClockID == o.clockID {
		if written.ClockTime > r.changedAt {
			return version, otherLast
		}
		return version, otherFirst
	}
	// Until an upgrade is finalized, no record has a WriteTime.
	if history, _ := current.GetContentHistory(); o.commits.isWrittenBefore(current.FileID, history.ChangeVersion, r.changedAt) {
		return history.ChangeVersion, otherFirst
	}
	return version, unknownOrder
}

// orderTruncation is Decide for a rewrite without content that meets an empty file or an independent write.
func (o *Ordering) orderTruncation(current *object.Info) (_ Action, isDecided bool) {
	r := o.rewrite
	history, _ := current.GetContentHistory()
	version, written := current.GetIndependentWrite()
	if o.size > 0 {
		return 0, false
	} else if current.Size == 0 || version <= r.Base.Version {
		return KeepContent, current.Size == 0 || r.Base.Size == 0
	}
	_, order := o.compareWrites(current)
	if order == otherLast || order == unknownOrder && version > o.firstVersion {
		// That version is the same if the truncation came just before it.
		return KeepContent, true
	}
	// A version that the first attempt has seen was sent before the commit started.
	isWrittenFirst := order == otherFirst || written.Age > o.age || version.Add(-written.Age) <= o.changeVersion
	switch {
	case isWrittenFirst || o.age < o.minCommitTime && !r.IsOrderedFirst:
		return Replace, version == history.ChangeVersion
	case o.changeVersion == 0:
		return AwaitBarrier, true
	}
	return Refuse, true
}

// getWriteVersion returns an upper bound for the log time at which the last byte of current was written.
func getWriteVersion(current *object.Info) object.Timestamp {
	history, _ := current.GetContentHistory()
	if version, written := current.GetIndependentWrite(); version == history.ChangeVersion {
		return version.Add(-written.Age)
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
