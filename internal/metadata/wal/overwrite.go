package wal

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// An old copy that is written over the segments keeps their identities. It is found in two ways: a tool that restores
// a file's times cannot restore its change time, and one that does not mirror extended attributes leaves the newest mark.

// markPrefix, followed by the Disk.Sequence of the last write, names an empty extended attribute of the log's
// directory. The number is in the name because cp -a replaces the values of attributes, but deletes none.
const markPrefix = "user.tierstore.write."

// sequenceMarks are the marks of one directory. They are not synced, and a file system may lack them, so
// their errors are ignored. A mark follows the sync of its write, and therefore never exceeds an intact log.
type sequenceMarks struct {
	// directory is nil if the file system has no descriptors.
	directory vfs.File
	sequences []uint64
}

// readMarks returns the sequences of the marks on directory.
func readMarks(directory vfs.File) (sequences []uint64) {
	const maxListSize = 64 << 10
	list := make([]byte, maxListSize)
	size, _ := unix.Flistxattr(int(directory.Fd()), list)
	for name := range strings.SplitSeq(string(list[:max(size, 0)]), "\x00") {
		number, isMark := strings.CutPrefix(name, markPrefix)
		if sequence, err := strconv.ParseUint(number, 10, 64); isMark && err == nil {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

func (m *sequenceMarks) open(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	if directory.Fd() == vfs.InvalidFd {
		return directory.Close()
	}
	m.directory, m.sequences = directory, readMarks(directory)
	return nil
}

func (m *sequenceMarks) close() {
	if m.directory != nil {
		_ = m.directory.Close() // It was never written through.
		m.directory = nil
	}
}

// replace makes sequence the only mark.
func (m *sequenceMarks) replace(sequence uint64) {
	if m.directory == nil || len(m.sequences) == 1 && m.sequences[0] == sequence {
		return
	}
	descriptor := int(m.directory.Fd())
	_ = unix.Fsetxattr(descriptor, markPrefix+strconv.FormatUint(sequence, 10), nil, 0)
	for _, previous := range m.sequences {
		if previous != sequence {
			_ = unix.Fremovexattr(descriptor, markPrefix+strconv.FormatUint(previous, 10))
		}
	}
	m.sequences = append(m.sequences[:0], sequence)
}

// hasRestoredTimes reports whether the inode of file has changed since its last write, which sets both of its times.
func hasRestoredTimes(file vfs.File) bool {
	const maxClockTick = 10 * time.Millisecond
	var status unix.Stat_t
	return file.Fd() != vfs.InvalidFd && unix.Fstat(int(file.Fd()), &status) == nil && time.Duration(status.Ctim.Nano()-status.Mtim.Nano()) > maxClockTick
}

// isOverwritten reports whether an old copy may have been written over the segments, which end at the write of recovered.
func (l *Log) isOverwritten(recovered Disk) bool {
	return len(l.segments) > 0 && (l.segments[len(l.segments)-1].hasRestoredTimes ||
		slices.ContainsFunc(l.marks.sequences, func(sequence uint64) bool { return sequence > recovered.Sequence }))
}
