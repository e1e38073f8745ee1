// Package openfile has the rules for a file that is open on a mount: its states, its buffered
// changes, and how a rewrite is ordered among the commits of other writers. It performs no I/O,
// and takes every time as an argument, from one monotonic clock.
package openfile

import (
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// MaxOverlapTime is the longest time for which a rewrite counts as concurrent with other writers.
const MaxOverlapTime = time.Second

// Rewrite describes a truncation to zero that commits together with the writes that follow it.
type Rewrite struct {
	// Base is the version that was truncated. It is zero if no commit had created the file.
	Base object.Info
	// IsOrderedFirst says that a lock has ordered the changes of others after those of the rewrite.
	IsOrderedFirst bool

	// truncatedAt <= changedAt, which is the end of the latest change of the content.
	truncatedAt, changedAt time.Duration
	// hasPaused says that a change began over MaxOverlapTime after an earlier one had left content.
	hasPaused bool
	// hasSeek says that the content was not written sequentially, so it may have unwritten ranges.
	hasSeek bool
	window  publicationWindow
}

// NewRewrite returns the state after a truncation of base.
func NewRewrite(now time.Duration, base object.Info) Rewrite {
	return Rewrite{Base: base, truncatedAt: now, changedAt: now}
}

// GetTruncationTime returns the time that was passed to NewRewrite.
func (r *Rewrite) GetTruncationTime() time.Duration { return r.truncatedAt }

// BeginChange precedes a write of length bytes at offset to a content of size bytes. A change
// of the size is a write without bytes at the new end.
func (r *Rewrite) BeginChange(now time.Duration, size, offset, length int64) {
	r.hasPaused = r.hasPaused || size > 0 && now-r.changedAt > MaxOverlapTime
	r.hasSeek = r.hasSeek || offset != size
	r.window.writeCount++
	r.window.writtenSize += length
}

// EndChange follows a change, which may have waited for an upload.
func (r *Rewrite) EndChange(now time.Duration) { r.changedAt = now }

// FindAppends returns the offset from which current consists of bytes that others have appended since
// the truncation. It returns false unless it knows that they have changed the content in no other way.
func (r *Rewrite) FindAppends(current *object.Info) (offset int64, isFound bool) {
	history, _ := current.GetContentHistory()
	switch {
	case r.Base.Version == 0:
		// Another writer has created the file empty, or emptied it.
		return 0, history.SizeBeforeAppends == 0 && current.Size > 0
	case r.isReplacedBy(current):
		return 0, false
	case history.OverwriteVersion <= r.Base.Version:
		return r.Base.Size, true
	case r.Base.IsProvisional() && r.Base.Size == current.Size && r.Base.ModifyTime == current.ModifyTime:
		// The commit of the base has raised its versions.
		return r.Base.Size, true
	case r.Base.Size == 0 && history.SizeBeforeAppends == 0:
		// The move of an empty file keeps no history.
		return 0, true
	}
	// Without a history, a move or a change of attributes is known by the two values that it keeps.
	return r.Base.Size, history.UnknownThrough == history.OverwriteVersion &&
		history.SizeBeforeAppends == r.Base.Size && current.ModifyTime == r.Base.ModifyTime
}

// IsBaseCurrent reports whether current has the content that was truncated.
func (r *Rewrite) IsBaseCurrent(current *object.Info) bool {
	offset, isFound := r.FindAppends(current)
	return isFound && offset == current.Size
}

// FindLaterExpiry returns the TTL of current if that was set after the truncation, which therefore does not clear it.
func (r *Rewrite) FindLaterExpiry(current *object.Info) (_ object.Expiry, isFound bool) {
	expiry, hasTTL := current.GetExpiry()
	// A TTL in the queue of write-behind has no Start until its commit.
	if truncated, hadTTL := r.Base.GetExpiry(); hadTTL && truncated.Start == 0 && truncated.TTL == expiry.TTL {
		return object.Expiry{}, false
	}
	return expiry, hasTTL && (expiry.Start == 0 || expiry.Start > r.Base.Version)
}

func (r *Rewrite) isReplacedBy(current *object.Info) bool {
	return r.Base.FileID != current.FileID || r.Base.Generation != current.Generation
}
