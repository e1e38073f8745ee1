// Package wal is a process's write-ahead log, shared by all its Raft groups.
//
// A segment file is a sequence of frames, one per sync: a 4-byte length, the
// frame's 4-byte file offset, an 8-byte XXH3 checksum, a format version byte and
// an Update. The first frame of a segment repeats all state except entries, so
// older segments can be dropped. Their files are reused, so the checksum has a
// seed from the file's name, which no frame of an earlier use satisfies.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// Version 1 differs only in that its names have no seed, which makes it zero.
	// Version 2 lacks the fields that follow Update.Groups, and its release discards a log that it cannot decode.
	formatVersion, oldestFormatVersion = 3, 1
	frameHeaderSize                    = 16
	segmentSuffix                      = ".log"
	spareSuffix                        = ".spare"
	temporarySuffix                    = ".tmp"
)

type segment struct {
	// name is the number and the seed in hexadecimal digits, with a hyphen between.
	name         string
	number, seed uint64
	// fileIdentity is that of the file at recovery.
	fileIdentity uint64
	// hasRestoredTimes is the result of that function at recovery.
	hasRestoredTimes bool
	// lastIndexes holds, by group, the highest entry index in the segment.
	lastIndexes map[int]uint64
	// changesEntries says that an update in the segment adds or discards entries.
	changesEntries bool
	// firstDisk is the Self of the first frame, which equals the last one of the previous segment.
	firstDisk Disk
}

// parseSegment returns the empty segment that name stands for.
func parseSegment(name string) (parsed segment, err error) {
	parsed = segment{name: name, lastIndexes: make(map[int]uint64)}
	number, seed, hasSeed := strings.Cut(name, "-")
	parsed.number, err = strconv.ParseUint(number, 16, 64)
	if err == nil && hasSeed {
		parsed.seed, err = strconv.ParseUint(seed, 16, 64)
	}
	return parsed, err
}

func (s *segment) recordEntries(update *Update) {
	for _, group := range update.Groups {
		s.changesEntries = s.changesEntries || group.DiscardsLog || len(group.Entries) > 0
		if count := len(group.Entries); count > 0 {
			s.lastIndexes[group.Group] = max(s.lastIndexes[group.Group], group.Entries[count-1].GetIndex())
		}
	}
}

// Log is an open write-ahead log. It is not safe for concurrent use.
type Log struct {
	fs          vfs.FS
	directory   string
	segmentSize int
	segments    []segment
	index       *Index
	// spares holds the paths of dropped segments. Overwriting such a file changes
	// no file system metadata, which halves the time of a sync.
	spares []string
	// appender has the last segment, once it is open.
	appender appender
	// summary is the durable state without entries.
	summary Update
	marks   sequenceMarks
}

// Open recovers the log in directory, which it creates if necessary, and
// returns its state. The error matches object.ErrCorrupt if synced data is
// damaged or unreadable. A damaged last frame is taken for an interrupted write.
func Open(fs vfs.FS, directory string, segmentSize int) (*Log, *Update, error) {
	return OpenReducing(fs, directory, segmentSize, func(*Update) {})
}

// OpenReducing is Open, and passes the state to reduce after each segment. The data of entries is
// part of their segment's, and reduce may replace it to free that memory.
func OpenReducing(fs vfs.FS, directory string, segmentSize int, reduce func(state *Update)) (*Log, *Update, error) {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, nil, fmt.Errorf("create log directory: %w", err)
	}
	if err := diskio.SyncDirectory(fs, fs.PathDir(directory)); err != nil {
		return nil, nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, nil, fmt.Errorf("list log segments: %w", translateReadError(err))
	}
	slices.Sort(names)
	log := &Log{fs: fs, directory: directory, segmentSize: segmentSize}
	log.index = &Index{fs: fs, extentSize: segmentSize / extentsPerSegment}
	state := new(Update)
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			log.spares = append(log.spares, fs.PathJoin(directory, name))
		}
		if strings.HasSuffix(name, temporarySuffix) {
			_ = fs.Remove(fs.PathJoin(directory, name)) // Recovery does not read it.
		}
		stem, isSegment := strings.CutSuffix(name, segmentSuffix)
		current, err := parseSegment(stem)
		if !isSegment || err != nil {
			continue
		}
		if err := log.replaySegment(current, state); err != nil {
			return nil, nil, fmt.Errorf("replay log segment %s: %w", log.getPath(&current), err)
		}
		reduce(state)
	}
	for index := range state.Groups {
		if err := state.Groups[index].trim(); err != nil {
			return nil, nil, fmt.Errorf("recover log %s: %w", directory, err)
		}
	}
	if err := log.marks.open(fs, directory); err != nil {
		return nil, nil, err
	}
	state.IsCopied = state.IsCopied || log.isOverwritten(state.Self)
	if slices.Contains(names, CurrentMarkerName) {
		state.IsCopied = false
		if err := fs.Remove(fs.PathJoin(directory, CurrentMarkerName)); err != nil {
			return nil, nil, errors.Join(err, log.Close())
		}
	}
	log.summary.merge(state, false)
	return log, state, nil
}

func (l *Log) getPath(s *segment) string { return l.fs.PathJoin(l.directory, s.name+segmentSuffix) }

// readFrame returns the payload of the frame at offset, or nil unless it is intact.
func readFrame(data []byte, offset int, seed uint64) []byte {
	return parseFrame(data[offset:], offset, seed)
}

// parseFrame is readFrame for data that starts at offset of its segment.
func parseFrame(data []byte, offset int, seed uint64) []byte {
	if len(data) <= frameHeaderSize || binary.LittleEndian.Uint32(data[4:]) != uint32(offset) {
		return nil
	}
	length := int(binary.LittleEndian.Uint32(data))
	if length == 0 || length > len(data)-frameHeaderSize {
		return nil
	}
	payload := data[frameHeaderSize : frameHeaderSize+length]
	if xxh3.HashSeed(payload, seed) != binary.LittleEndian.Uint64(data[8:]) {
		return nil
	}
	return payload
}

// hasFrameAfter reports whether an intact frame starts after offset. It tries
// every offset, because the length of a damaged frame is unreliable. A frame
// that is embedded in an entry's data records another offset and is ignored.
func hasFrameAfter(data []byte, offset int, seed uint64) bool {
	for offset++; offset < len(data); offset++ {
		if readFrame(data, offset, seed) != nil {
			return true
		}
	}
	return false
}

// translateReadError makes an error that reports lost bytes match object.ErrCorrupt.
func translateReadError(err error) error {
	if diskio.IsDamage(err) {
		return fmt.Errorf("%w: %w", err, object.ErrCorrupt)
	}
	return err
}

// readDurable returns the bytes of a segment that survive a power loss. A killed process
// may have left frames that were never synced, so it syncs first. After a failed sync
// Linux keeps the frame in the page cache and never writes it, so it reads the device.
func (l *Log) readDurable(s *segment) ([]byte, error) {
	file, err := l.fs.Open(l.getPath(s))
	if err != nil {
		return nil, translateReadError(err)
	}
	defer file.Close()
	// Restored times must stay until a later segment records them.
	if s.hasRestoredTimes = hasRestoredTimes(file); !s.hasRestoredTimes {
		updateModifyTime(file)
	}
	err = file.Sync()
	if err == nil {
		s.fileIdentity, err = l.getFileIdentity(file)
	}
	if err != nil {
		return nil, err
	}
	data, err := diskio.ReadFromDevice(file)
	return data, translateReadError(err)
}

func (l *Log) replaySegment(current segment, state *Update) error {
	data, err := l.readDurable(&current)
	if err != nil {
		return err
	}
	// Each start on a full disk leaves an empty segment.
	if len(data) == 0 {
		return l.fs.Remove(l.getPath(&current))
	}
	current.firstDisk = state.Self
	isCopied := false
	for offset := 0; offset < len(data); {
		payload := readFrame(data, offset, current.seed)
		if payload == nil {
			if hasFrameAfter(data, offset, current.seed) {
				return fmt.Errorf("frame at offset %d is damaged and is not the last: %w", offset, object.ErrCorrupt)
			}
			break
		}
		if payload[0] < oldestFormatVersion || payload[0] > formatVersion {
			return fmt.Errorf("log has format version %d, and this release reads versions %d to %d", payload[0], oldestFormatVersion, formatVersion)
		}
		var update Update
		if err := codec.Decode(payload[1:], &update); err != nil {
			return errors.Join(err, object.ErrCorrupt)
		}
		if offset == 0 && state.Self.ID != 0 && update.Self != state.Self {
			return fmt.Errorf("segment continues write %d, but the one before ends at write %d: %w",
				update.Self.Sequence, state.Self.Sequence, object.ErrCorrupt)
		}
		current.recordEntries(&update)
		l.index.addFrame(l.getPath(&current), current.seed, offset, offset+frameHeaderSize+len(payload), &update)
		state.merge(&update, true)
		// The owner of a copy continues in a new segment, whose frames say when it has caught up.
		isCopied = isCopied || update.fileIdentity != 0 && update.fileIdentity != current.fileIdentity
		state.IsCopied = state.IsCopied || isCopied
		offset += frameHeaderSize + len(payload)
	}
	l.segments = append(l.segments, current)
	return nil
}

func (l *Log) writeFrame(update *Update) error {
	return l.appender.appendFrame(func(buffer []byte) []byte {
		header, start := [frameHeaderSize + 1]byte{frameHeaderSize: formatVersion}, len(buffer)
		buffer = codec.Append(append(buffer, header[:]...), update)
		frame := buffer[start:]
		binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
		binary.LittleEndian.PutUint32(frame[4:], uint32(l.appender.size))
		binary.LittleEndian.PutUint64(frame[8:], xxh3.HashSeed(frame[frameHeaderSize:], l.segments[len(l.segments)-1].seed))
		return buffer
	})
}

// startSegment starts the segment whose first update is by the process incarnation.
func (l *Log) startSegment(incarnation uint64) (err error) {
	if err := l.appender.close(); err != nil {
		return err
	}
	if l.shouldRewriteLastSegment() {
		return l.rewriteLastSegment()
	}
	next := segment{number: 1, lastIndexes: make(map[int]uint64), firstDisk: l.summary.Self}
	if len(l.segments) > 0 {
		next.number = l.segments[len(l.segments)-1].number + 1
	}
	// The incarnation is random, so a stored value cannot imitate a frame.
	next.seed = xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, next.number), incarnation)
	next.name = fmt.Sprintf("%016x-%016x", next.number, next.seed)
	var file vfs.File
	if last := len(l.spares) - 1; last >= 0 {
		file, err = l.fs.ReuseForWrite(l.spares[last], l.getPath(&next), vfs.WriteCategoryUnspecified)
		l.spares = l.spares[:last]
	} else {
		file, err = l.fs.Create(l.getPath(&next), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	l.appender.open(file)
	l.segments = append(l.segments, next)
	// The rename has set only the change time, and a power loss may drop the times of later writes.
	updateModifyTime(file)
	// Under its old name a reused file would be taken for a spare.
	if err := diskio.SyncDirectory(l.fs, l.directory); err != nil {
		return err
	}
	first := l.summary
	first.fileIdentity, err = l.getFileIdentity(file)
	if err != nil {
		return err
	}
	return l.writeFrame(&first)
}

func (l *Log) shouldRewriteLastSegment() bool {
	if len(l.segments) <= 1 || l.isTruncated(&l.segments[0]) {
		return false
	}
	last := &l.segments[len(l.segments)-1]
	return !last.changesEntries && last.seed != 0
}

// rewriteLastSegment atomically replaces a segment without entries by the summary, and leaves
// it open. A replaced voter has entries that never commit, and segments are dropped only
// in order, so every later segment would stay.
func (l *Log) rewriteLastSegment() error {
	last := &l.segments[len(l.segments)-1]
	path := l.getPath(last)
	file, err := l.fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.appender.open(file)
	first := l.summary
	first.Self = last.firstDisk
	first.fileIdentity, err = l.getFileIdentity(file)
	if err != nil {
		return err
	}
	for _, update := range []*Update{&first, {Self: l.summary.Self, IsCopied: l.summary.IsCopied}} {
		if err := l.writeFrame(update); err != nil {
			return err
		}
	}
	if err := l.fs.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	updateModifyTime(file)
	return diskio.SyncDirectory(l.fs, l.directory)
}

func (l *Log) isTruncated(s *segment) bool {
	for group, lastIndex := range s.lastIndexes {
		if base := l.summary.GetGroup(group).Base; base == nil || base.Index < lastIndex {
			return false
		}
	}
	return true
}

// TakeSurplus gives up the spares beyond twice the number of segments, and returns their paths. The caller
// deletes them without delaying a Write: a file system that discards freed blocks can take 100 ms for one.
func (l *Log) TakeSurplus() (paths []string) {
	count := max(0, len(l.spares)-2*len(l.segments))
	paths, l.spares = slices.Clip(l.spares[:count]), l.spares[count:]
	return paths
}

// reclaimSegment turns the oldest segment into a spare if its entries are all truncated. A truncation can cover dozens
// of segments on every voter at once, and commits wait for this, so it handles one file. See journal/failover.md.
func (l *Log) reclaimSegment() error {
	if len(l.segments) <= 1 || !l.isTruncated(&l.segments[0]) {
		return nil
	}
	l.index.dropSegment(l.getPath(&l.segments[0]))
	spare := l.fs.PathJoin(l.directory, l.segments[0].name+spareSuffix)
	err := l.fs.Rename(l.getPath(&l.segments[0]), spare)
	if err != nil {
		return err
	}
	l.segments, l.spares = l.segments[1:], append(l.spares, spare)
	// Recovery requires that the remaining segments have no gap.
	return diskio.SyncDirectory(l.fs, l.directory)
}

// Write makes update durable. After an error the log must be reopened.
func (l *Log) Write(update *Update) (err error) {
	if l.appender.file == nil || l.appender.size >= l.segmentSize {
		err = l.startSegment(update.Self.Incarnation)
	}
	start := l.appender.size
	if err == nil {
		err = l.writeFrame(update)
	}
	if err == nil {
		last := &l.segments[len(l.segments)-1]
		last.recordEntries(update)
		l.index.addFrame(l.getPath(last), last.seed, start, l.appender.size, update)
		l.summary.merge(update, false)
		l.marks.replace(update.Self.Sequence)
		l.marks.replaceFileSequence(l.fs, l.directory, update.Self.Sequence)
		err = l.reclaimSegment()
	}
	if err != nil {
		return fmt.Errorf("write log %s: %w", l.directory, err)
	}
	return nil
}

// CheckLinked returns an error if the open segment has been deleted, as Write does.
func (l *Log) CheckLinked() error {
	if err := l.appender.checkLinked(); err != nil {
		return fmt.Errorf("log %s: %w", l.directory, err)
	}
	return nil
}

// Close releases the open files.
func (l *Log) Close() error {
	l.marks.close()
	return l.appender.close()
}
