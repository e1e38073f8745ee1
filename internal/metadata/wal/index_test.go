package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/object"
)

const indexedSegmentSize = 16 << 10

func getIndexedData(position Position) []byte {
	return bytes.Repeat([]byte{byte(position.Index), byte(position.Term)}, 100)
}

// writeIndexedEntries writes the entries from index first through index last in term, each by itself.
func writeIndexedEntries(t *testing.T, log *Log, term, first, last uint64) {
	for index := first; index <= last; index++ {
		entry := &raftpb.Entry{Index: new(index), Term: new(term), Data: getIndexedData(Position{index, term})}
		require.NoError(t, log.Write(&Update{Groups: []GroupUpdate{{Group: 1, Term: term, Entries: []*raftpb.Entry{entry}}}}))
	}
}

func requireReadable(t *testing.T, log *Log, position Position) {
	t.Helper()
	updates, err := log.GetIndex().ReadEntries(1, position)
	require.NoError(t, err)
	require.Less(t, len(updates), 10, "updates in one extent")
	for _, update := range updates {
		if update.contains(position) {
			require.Equal(t, getIndexedData(position), update.Entries[0].GetData())
			return
		}
	}
	t.Fatalf("the extent lacks entry %v", position)
}

func TestIndexReadsEntriesUntilTheirSegmentIsReclaimed(t *testing.T) {
	fs := vfs.NewMem()
	log, _, err := Open(fs, testDirectory, indexedSegmentSize)
	require.NoError(t, err)
	writeIndexedEntries(t, log, 1, 1, 200)
	writeIndexedEntries(t, log, 2, 100, 250)
	for range 2 {
		for index := uint64(1); index <= 250; index++ {
			requireReadable(t, log, Position{index, 1 + min(index/100, 1)})
		}
		require.NoError(t, log.Close())
		log, _, err = Open(fs, testDirectory, indexedSegmentSize)
		require.NoError(t, err)
	}
	require.NoError(t, log.Write(&Update{Groups: []GroupUpdate{{Group: 1, Term: 2, Base: &Base{Position: Position{99, 1}}}}}))
	_, err = log.GetIndex().ReadEntries(1, Position{1, 1})
	require.ErrorIs(t, err, object.ErrNotFound)
	requireReadable(t, log, Position{100, 2})
}

func TestI9IndexReportsADamagedFrame(t *testing.T) {
	fs := vfs.NewMem()
	log, _, err := Open(fs, testDirectory, indexedSegmentSize)
	require.NoError(t, err)
	writeIndexedEntries(t, log, 1, 1, 1)
	file, err := fs.OpenReadWrite(log.getPath(&log.segments[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0xff}, int64(log.appender.size-50))
	require.NoError(t, err)
	_, err = log.GetIndex().ReadEntries(1, Position{1, 1})
	require.ErrorIs(t, err, object.ErrCorrupt)
}
