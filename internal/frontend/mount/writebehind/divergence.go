package writebehind

import (
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// divergenceTable remembers the files whose provisional states lack a change by another writer. It is indexed by a hash of the FileID.
type divergenceTable [1021]divergence

type divergence struct {
	fileID uint64
	// version bounds the file's diverged provisional versions.
	version clientcore.Version
	// displacedAt is the clock time at which this entry last replaced that of another file.
	displacedAt time.Duration
}

func (t *divergenceTable) getEntry(fileID uint64) *divergence { return &t[fileID%uint64(len(t))] }

func (t *divergenceTable) recordFile(now time.Duration, fileID uint64, version clientcore.Version) {
	entry := t.getEntry(fileID)
	if entry.fileID != 0 && entry.fileID != fileID {
		entry.displacedAt = now
	}
	entry.fileID, entry.version = fileID, version
}

// mayContain takes a state that its caller got at the clock time knownAt.
func (t *divergenceTable) mayContain(known *clientcore.Info, knownAt time.Duration) bool {
	entry := t.getEntry(known.FileID)
	return known.Version != 0 && known.Version <= entry.version && (entry.fileID == known.FileID || knownAt <= entry.displacedAt)
}
