package wal

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// closeMarkerName is a file that Close creates. It names its own inode and the log's last frame. Every release removes a file with this suffix
// before its first write, and no tool can recreate a birth time. So a marker that matches proves that the log has lost no write, whatever its times are.
const closeMarkerName = "closed" + temporarySuffix

// frameEnd is the end of a frame in the segment with seed.
type frameEnd struct {
	seed   uint64
	offset int
}

// describeInode returns the number and the birth time of the inode of file, or "" if it has no birth time.
func describeInode(file vfs.File) string {
	var status unix.Statx_t
	if file.Fd() == vfs.InvalidFd || unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("inode %d of %d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}

func (l *Log) formatCloseMarker(inode string) string {
	return fmt.Sprintf("%s follows offset %d of segment %016x\n", inode, l.end.offset, l.end.seed)
}

// writeCloseMarker ignores errors and does not sync, because a log without a marker only has to pass the other checks.
func (l *Log) writeCloseMarker() {
	file, err := l.fs.Create(l.fs.PathJoin(l.directory, closeMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	if inode := describeInode(file); inode != "" {
		_, _ = io.WriteString(file, l.formatCloseMarker(inode))
	}
	_ = file.Close()
}

// closeMarker is the content and the inode of the file closeMarkerName.
type closeMarker struct{ content, inode string }

// readCloseMarker returns the zero value if the file is missing or unreadable.
func (l *Log) readCloseMarker() closeMarker {
	const maxSize = 256
	file, err := l.fs.Open(l.fs.PathJoin(l.directory, closeMarkerName))
	if err != nil {
		return closeMarker{}
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxSize))
	return closeMarker{string(content), describeInode(file)}
}

// applyCloseMarker resets the times of the last segment if marker matches the recovered log.
func (l *Log) applyCloseMarker(marker closeMarker) {
	if len(l.segments) == 0 || marker.inode == "" || marker.content != l.formatCloseMarker(marker.inode) {
		return
	}
	last := &l.segments[len(l.segments)-1]
	last.hasRestoredTimes = false
	// The marker is gone, and the process may end before it starts another segment.
	if file, err := l.fs.Open(l.getPath(last)); err == nil {
		updateModifyTime(file)
		_ = file.Close()
	}
}
