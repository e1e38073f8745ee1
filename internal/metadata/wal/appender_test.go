package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/diskio"
)

// The frames end anywhere in a block, outgrow the buffer, and continue in reused files.
func TestDirectWritesAreReadAndRecovered(t *testing.T) {
	const segmentSize, entryCount, keptCount = 256 << 10, 60, 15
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	log, _, err := Open(vfs.Default, directory, segmentSize)
	require.NoError(t, err)
	expected := make(map[uint64][]byte)
	for index := uint64(1); index <= entryCount; index++ {
		sizes := []int{1, 100, diskio.Alignment, growthStep, 3 * growthStep}
		expected[index] = bytes.Repeat([]byte{byte(index)}, 1+random.IntN(sizes[random.IntN(len(sizes))]))
		update := newEntryUpdate(index, expected[index])
		if index > keptCount {
			update.Groups[0].Base = &Base{Position: Position{index - keptCount, 1}}
		}
		require.NoError(t, log.Write(update))
		updates, err := log.GetIndex().ReadEntries(0, Position{index, 1})
		require.NoError(t, err)
		require.Equal(t, expected[index], updates[len(updates)-1].Entries[0].GetData(), "entry %d", index)
	}
	require.NoError(t, log.Close())
	log, state, err := Open(vfs.Default, directory, segmentSize)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.Len(t, state.GetGroup(0).Entries, keptCount)
	for _, entry := range state.GetGroup(0).Entries {
		require.Equal(t, expected[entry.GetIndex()], entry.GetData(), "entry %d", entry.GetIndex())
	}
}
