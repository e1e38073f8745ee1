package openfile

import "time"

// A log that was opened with O_TRUNC sends the same requests as a slow export, and a local disk shows both as
// they grow. So a sequential rewrite that stays open is committed, unless it is a bulk copy.

const (
	// WriteBackInterval is how long in-place writes and appends stay uncommitted without an fsync or close.
	WriteBackInterval = 500 * time.Millisecond
	// PublicationDelay is the same for a sequential rewrite, from its first write.
	PublicationDelay = 10 * time.Second
	// A bulk copy writes minBulkSize in every PublicationDelay, in writes above maxRecordSize on average.
	minBulkSize, maxRecordSize = 10 << 20, 2 << 10
)

// publicationWindow counts events for PublicationDelay. Counting intervals excludes a pause of the mount.
type publicationWindow struct {
	intervalCount, writeCount, writtenSize int64
}

// CountInterval follows each WriteBackInterval of a content of size bytes. It reports whether the rewrite must commit now.
func (r *Rewrite) CountInterval(size int64) (isDue bool) {
	if size == 0 || r.hasSeek {
		return false
	}
	r.window.intervalCount++
	if r.window.intervalCount < int64(PublicationDelay/WriteBackInterval) {
		return false
	} else if r.window.writtenSize < max(minBulkSize, r.window.writeCount*maxRecordSize+1) {
		return true
	}
	r.window = publicationWindow{}
	return false
}
