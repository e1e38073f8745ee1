package executor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

func newInlineRecord(data string) *object.Record {
	record := &object.Record{Info: object.Info{Version: 1 << 40, Generation: 1 << 40, FileID: 7}, Revision: 1 << 40}
	record.SetContent(object.NewInlineValue([]byte(data)))
	return record
}

func TestEveryFlippedBitOfStoredRecordIsDetected(t *testing.T) {
	stored := encodeStoredValue(nil, newInlineRecord("price=100"), true)
	for bit := range 8 * len(stored) {
		damaged := slices.Clone(stored)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, _, err := decodeRecord(damaged)
		require.ErrorIs(t, err, object.ErrCorrupt, "bit %d", bit)
	}
}

func TestRecordOfFormat2IsReadWithoutHeader(t *testing.T) {
	expected := newInlineRecord("price=100")
	actual, isHashed, err := decodeRecord(codec.Append(nil, expected))
	require.NoError(t, err)
	require.False(t, isHashed)
	require.Equal(t, expected, actual)
}

func TestHashCoversValuesOnlyOfCurrentRules(t *testing.T) {
	for _, isHashed := range []bool{false, true} {
		var summaries [2]summary
		for index, data := range []string{"price=100", "price=900"} {
			record := newInlineRecord(data)
			summaries[index].addRecord(1, revision{record: record, seal: seal{record.ComputeChecksum(), isHashed}}, 1)
		}
		require.Equal(t, isHashed, summaries[0].Hash != summaries[1].Hash)
	}
}

func TestDamagedPageInMemoryIsNeitherReadNorStored(t *testing.T) {
	data, record := make([]byte, 1000), new(object.Record)
	var value object.Value
	for part := range slices.Chunk(data, 10) {
		value = append(value, object.NewInlineValue(part)...)
	}
	record.SetContent(value)
	data[555] ^= 1
	var reader object.TreeReader
	reader.GetValue(record)
	require.ErrorIs(t, reader.Err, object.ErrMemoryDamaged)
	writer := object.TreeWriter{Store: new(pageBatch)}
	_, err := writer.ReplaceTree(nil, record.Tree.PinPages())
	require.ErrorIs(t, err, object.ErrMemoryDamaged)
}

// DamageKey flips a bit in the last byte of the entry's copy of key, which must fit keyData.
func (e *Executor) DamageKey(key string) { e.table.entries[key].keyData[len(key)-1] ^= 1 }
