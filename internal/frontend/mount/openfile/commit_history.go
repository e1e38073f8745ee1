package openfile

import (
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// MinRemoteCommitTime is the shortest round trip between distant sites.
	MinRemoteCommitTime = 20 * time.Millisecond
	// maxLocalBound limits getMinCommitTime in a cluster that is not known to be distant.
	maxLocalBound = time.Millisecond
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

// getMinCommitTime returns a lower bound for the duration of another writer's commit. A shorter
// interval cannot contain one, so that commit overlaps the call at its start or at its end.
func (h *CommitHistory) getMinCommitTime() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.count == 0:
		return 0
	case h.count >= minSampleCount && h.shortest >= MinRemoteCommitTime:
		return MinRemoteCommitTime
	}
	return min(maxLocalBound, h.shortest/2)
}
