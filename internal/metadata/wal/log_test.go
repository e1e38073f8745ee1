package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
)

const testDirectory = "/log"

func newEntry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

// newEntryUpdate returns entry index of group zero as write number index.
func newEntryUpdate(index uint64, data []byte) *Update {
	entries := []*raftpb.Entry{newEntry(index, 1, data)}
	return &Update{Self: Disk{ID: 1, Sequence: index}, Groups: []GroupUpdate{{Entries: entries}}}
}

func writeEntry(t testing.TB, log *Log, index uint64, data []byte) {
	t.Helper()
	require.NoError(t, log.Write(newEntryUpdate(index, data)))
}

func openLog(t testing.TB, fs vfs.FS, segmentSize int) (*Log, *Update) {
	t.Helper()
	log, state, err := Open(fs, testDirectory, segmentSize)
	require.NoError(t, err)
	return log, state
}

func readSegment(t testing.TB, log *Log) []byte {
	file, err := log.fs.Open(log.getPath(&log.segments[0]))
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return data
}

// newSegment returns a segment with three entries, and the offset of its last frame.
func newSegment(t testing.TB, lastData []byte) (data []byte, lastOffset int) {
	log, _ := openLog(t, vfs.NewMem(), 1<<20)
	writeEntry(t, log, 1, []byte("first"))
	writeEntry(t, log, 2, []byte("second"))
	lastOffset = log.appender.size
	writeEntry(t, log, 3, lastData)
	return readSegment(t, log), lastOffset
}

// openSegment recovers a log whose only segment holds data.
func openSegment(t testing.TB, data []byte) (*Log, *Update, error) {
	empty, _ := openLog(t, vfs.NewMem(), 1<<20)
	writeEntry(t, empty, 1, nil)
	file, err := empty.fs.Create(empty.getPath(&empty.segments[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(data))
	require.NoError(t, errors.Join(err, file.Close()))
	return Open(empty.fs, testDirectory, 1<<20)
}

func TestTornTailIsDropped(t *testing.T) {
	// The last entry holds valid frames, as it does if a user stores a log file.
	embedded, _ := newSegment(t, nil)
	data, lastOffset := newSegment(t, append(embedded, "end"...))
	for length := lastOffset; length < len(data); length++ {
		zeroedHeader := slices.Clone(data)
		clear(zeroedHeader[lastOffset : length+1])
		for _, torn := range [][]byte{data[:length], slices.Concat(data[:length], make([]byte, len(data)-length)), zeroedHeader} {
			log, state, err := openSegment(t, torn)
			if err != nil || state.Self.Sequence != 2 {
				t.Fatalf("Open with a tear at offset %d = %+v, %v, expected write 2", length, state, err)
			}
			writeEntry(t, log, 3, nil)
			_, state = openLog(t, log.fs, 1)
			if len(state.GetGroup(0).Entries) != 3 {
				t.Fatalf("state after a tear at offset %d and a write = %+v, expected 3 entries", length, state)
			}
		}
	}
}

func TestDamageBeforeLastFrameIsCorruption(t *testing.T) {
	data, lastOffset := newSegment(t, nil)
	for offset := range lastOffset {
		for _, length := range []int{1, 40} {
			damaged := slices.Clone(data)
			for index := offset; index < min(offset+length, lastOffset); index++ {
				damaged[index] ^= 0x11
			}
			if _, _, err := openSegment(t, damaged); !errors.Is(err, object.ErrCorrupt) {
				t.Fatalf("Open with %d damaged bytes at offset %d = %v, expected ErrCorrupt", length, offset, err)
			}
		}
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	for number := range 2 {
		log, _ := openLog(t, vfs.NewMem(), 1)
		for index := range uint64(3) {
			writeEntry(t, log, index+1, nil)
		}
		require.NoError(t, log.fs.Remove(log.getPath(&log.segments[number])))
		if _, _, err := Open(log.fs, testDirectory, 1); !errors.Is(err, object.ErrCorrupt) {
			t.Fatalf("Open without segment %d = %v, expected ErrCorrupt", number+1, err)
		}
	}
}

func TestUnknownFormatIsRefusedAndIsNotCorruption(t *testing.T) {
	data, lastOffset := newSegment(t, nil)
	payloadOffset := lastOffset + frameHeaderSize
	data[payloadOffset] = formatVersion + 1
	log, _, _ := openSegment(t, data[:lastOffset])
	binary.LittleEndian.PutUint64(data[payloadOffset-8:], xxh3.HashSeed(data[payloadOffset:], log.segments[0].seed))
	if _, _, err := openSegment(t, data); err == nil || errors.Is(err, object.ErrCorrupt) || !strings.Contains(err.Error(), "format version") {
		t.Fatalf("Open = %v, expected a format version error", err)
	}
}

func TestReusedSegmentHidesItsOldFrames(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, fs, 400)
	reusedCount := 0
	// Frames of one size put an old frame exactly where the next one is expected.
	for index := uint64(200); index < 300; index++ {
		require.NoError(t, log.Write(&Update{Self: Disk{ID: 1, Sequence: index}, Groups: []GroupUpdate{{
			Commit: index - 1, Base: &Base{Position: Position{Index: index - 1}}, Entries: []*raftpb.Entry{newEntry(index, 1, []byte("data"))},
		}}}))
		if info, err := log.appender.file.Stat(); err == nil && info.Size() > int64(log.appender.size) {
			reusedCount++
		}
		if _, state := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), 400); state.Self.Sequence != index {
			t.Fatalf("Open after write %d recovered write %d", index, state.Self.Sequence)
		}
	}
	if reusedCount < 5 {
		t.Fatalf("%d writes left old frames behind them, expected at least 5", reusedCount)
	}
}

// drawUpdate applies a random append, overwrite, truncation or snapshot to group and returns it.
func drawUpdate(random *rand.Rand, group *GroupUpdate) (update GroupUpdate) {
	group.Term++
	update = GroupUpdate{Group: group.Group, Term: group.Term}
	keptCount := random.IntN(len(group.Entries) + 1)
	switch choice := random.IntN(10); {
	case choice < 7:
		if choice < 6 {
			keptCount = len(group.Entries)
		}
		for offset := range 1 + random.IntN(3) {
			update.Entries = append(update.Entries, newEntry(group.Commit+uint64(keptCount+offset+1), group.Term, []byte("data")))
		}
		group.Entries = slices.Concat(group.Entries[:keptCount], update.Entries)
	case choice < 9:
		group.Commit, group.Entries = group.Commit+uint64(keptCount), group.Entries[keptCount:]
		update.Base = &Base{Position: Position{Index: group.Commit}}
	default:
		group.Commit, group.Entries = group.Commit+1+random.Uint64N(8), nil
		update.Base, update.DiscardsLog = &Base{Position: Position{Index: group.Commit}}, true
	}
	update.Commit = group.Commit
	if update.Base != nil {
		group.Base = update.Base
	}
	return update
}

func TestPowerLossKeepsWritesAndSegmentsAreRemoved(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	log, _ := openLog(t, fs, 256)
	var expected Update
	for sequence := range uint64(1000) {
		update := Update{Self: Disk{ID: 1, Sequence: sequence}, Groups: []GroupUpdate{drawUpdate(random, expected.GetGroup(random.IntN(2)))}}
		expected.Self = update.Self
		if sequence%100 == 0 {
			update.Peers = []Disk{{ID: 2, Sequence: sequence}}
			expected.Peers = update.Peers
		}
		require.NoError(t, log.Write(&update))
		if random.IntN(5) == 0 {
			var actual *Update
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			log, actual = openLog(t, fs, 256)
			if !bytes.Equal(codec.Append(nil, actual), codec.Append(nil, &expected)) {
				t.Fatalf("state after write %d = %+v, expected %+v", sequence, actual, expected)
			}
		}
	}
	if names, err := fs.List(testDirectory); err != nil || len(names) > 40 {
		t.Fatalf("List = %d segments, %v, expected at most 40", len(names), err)
	}
}

func FuzzUpdate(f *testing.F) {
	codectest.FuzzMessage(f, Update{Peers: []Disk{{ID: 1}}, Groups: []GroupUpdate{{Base: &Base{Voters: []uint64{1}}, Entries: []*raftpb.Entry{newEntry(1, 1, []byte{1})}}}})
}

func FuzzOpen(f *testing.F) {
	data, _ := newSegment(f, nil)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) { _, _, _ = openSegment(t, data) })
}

func TestRecoveredPeersDoNotAliasTheLog(t *testing.T) {
	fs, expected := vfs.NewMem(), []Disk{{ID: 2, Sequence: 5}}
	log, _ := openLog(t, fs, 1<<20)
	require.NoError(t, errors.Join(log.Write(&Update{Peers: expected}), log.Close()))
	log, recovered := openLog(t, fs, 1<<20)
	recovered.Peers[0].Sequence++
	require.NoError(t, errors.Join(log.Write(new(Update)), log.Close()))
	_, recovered = openLog(t, fs, 1<<20)
	require.Equal(t, expected, recovered.Peers)
}

func TestWriteReclaimsOneFile(t *testing.T) {
	const segmentCount, segmentSize = 20, 64 << 10
	log, _ := openLog(t, vfs.NewMem(), segmentSize)
	for index := range uint64(segmentCount) {
		writeEntry(t, log, index+1, make([]byte, segmentSize))
	}
	listFiles := func() []string {
		names, err := log.fs.List(testDirectory)
		require.NoError(t, err)
		return names
	}
	for index := uint64(segmentCount + 1); index <= 3*segmentCount; index++ {
		before, update := listFiles(), newEntryUpdate(index, nil)
		update.Groups[0].Base = &Base{Position: Position{Index: segmentCount, Term: 1}}
		require.NoError(t, log.Write(update))
		after := listFiles()
		reclaimed := slices.DeleteFunc(before, func(name string) bool { return slices.Contains(after, name) })
		require.LessOrEqual(t, len(reclaimed), 1, "files renamed by write %d", index)
	}
	require.Len(t, listFiles(), segmentCount+1, "a write deletes no file")
	for _, path := range log.TakeSurplus() {
		require.NoError(t, log.fs.Remove(path))
	}
	require.Empty(t, log.TakeSurplus())
	require.Len(t, listFiles(), 3, "one segment and its spares")
}
