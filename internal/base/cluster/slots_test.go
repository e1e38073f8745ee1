package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
)

type sparseSet struct{ SlotSet }

func (s *sparseSet) Code(c *codec.Coder) { s.CodeSparse(c) }

func TestSparseEncodingIsBoundedAndDecodesReleasedLists(t *testing.T) {
	for shift := range MaxSlotGroupCount + 1 {
		expected, decoded := sparseSet{AllSlots << shift}, sparseSet{}
		encoded := codec.Append(nil, &expected)
		require.LessOrEqual(t, len(encoded), 9)
		require.NoError(t, codec.Decode(encoded, &decoded))
		require.Equal(t, expected, decoded)
	}
	var decoded sparseSet
	require.NoError(t, codec.Decode([]byte{10, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, &decoded))
	require.Equal(t, SlotSet(1<<10-1), decoded.SlotSet)
}
