package wal

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// An old copy that is written over the segments keeps their identities. It is found in three ways: a tool that restores a file's times
// cannot restore its change time, one that does not leaves the sequence file too new, and most leave the newest extended attribute.

// sequenceFileName is an empty file whose modification time, in nanoseconds, is the Disk.Sequence of the last
// write. A tool that overwrites it sets the current time, and one that skips it leaves a sequence beyond the copy.
const sequenceFileName = "sequence"

// markPrefix, followed by the Disk.Sequence of the last write, names an empty extended attribute of the log's
// directory. The number is in the name because cp -a replaces the values of attributes, but deletes none.
const markPrefix = "user.tierstore.write."

// sequenceMarks are the marks of one directory. They are not synced, and a file system may lack them, so
// their errors are ignored. A mark follows the sync of its write, and therefore never exceeds an intact log.
type sequenceMarks struct {
	// directory is nil if the file system has no descriptors.
	directory vfs.File
	sequences []uint64
	// file is the sequence file, or nil, and fileSequence its modification time.
	file         vfs.File
	fileSequence uint64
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
	m.openSequenceFile(fs, fs.PathJoin(path, sequenceFileName))
	return nil
}

// openSequenceFile creates the file if necessary. A full disk may refuse that, and must not prevent the start.
func (m *sequenceMarks) openSequenceFile(fs vfs.FS, path string) {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		// After a crash the file must not have the time of its creation.
		file, err = fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
		if err == nil && (setModifyTime(file, 0) != nil || file.Sync() != nil || fs.Rename(path+temporarySuffix, path) != nil) {
			_ = file.Close()
			return
		}
	}
	if err != nil {
		return
	}
	m.file = file
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) == nil {
		m.fileSequence = uint64(status.Mtim.Nano())
	}
}

// setModifyTime rounds down where the file system is less precise.
func setModifyTime(file vfs.File, nanoseconds uint64) error {
	value := unix.NsecToTimespec(int64(nanoseconds))
	times := [2]unix.Timespec{value, value}
	// The wrappers of utimensat cannot pass the null path that selects the descriptor.
	if _, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, file.Fd(), 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// replaceFileSequence gives the sequence file the time sequence.
func (m *sequenceMarks) replaceFileSequence(fs vfs.FS, directory string, sequence uint64) {
	if m.file == nil || m.fileSequence == sequence {
		return
	}
	if setModifyTime(m.file, sequence) != nil {
		// Only its owner may set a file's times. The next start creates another.
		_ = fs.Remove(fs.PathJoin(directory, sequenceFileName))
	} else if sequence < m.fileSequence {
		// A power loss must not bring back a time that exceeds the log.
		_ = m.file.Sync()
	}
	m.fileSequence = sequence
}

func (m *sequenceMarks) close() {
	if m.directory != nil {
		_ = m.directory.Close() // It was never written through.
		m.directory = nil
	}
	if m.file != nil {
		_ = m.file.Close()
		m.file = nil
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
	return len(l.segments) > 0 && (l.segments[len(l.segments)-1].hasRestoredTimes || l.marks.fileSequence > recovered.Sequence ||
		slices.ContainsFunc(l.marks.sequences, func(sequence uint64) bool { return sequence > recovered.Sequence }))
}
