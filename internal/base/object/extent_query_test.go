package object_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

// relayoutMetadata answers its first query from current, and the later ones from next.
type relayoutMetadata struct {
	object.Metadata
	current, next *object.Record
}

func (m *relayoutMetadata) QueryExtents(_ context.Context, query object.ExtentQuery) (object.ExtentPage, error) {
	record := m.current
	m.current = m.next
	return new(object.TreeReader).QueryExtents(record, &query)
}

func TestReadExtentsKeepsOffsetsAcrossARelayoutBetweenPages(t *testing.T) {
	inline := &object.Record{Info: object.Info{Version: 1}, Revision: 1}
	inline.SetContent(slices.Repeat(object.NewInlineValue(make([]byte, object.MaxInlineSize)), 32))
	destaged := &object.Record{Info: inline.Info, Revision: 2}
	destaged.SetContent(object.Value{{Length: inline.Size, Block: object.BlockID{Deadline: 1}}})

	metadata := &relayoutMetadata{current: inline, next: destaged}
	value, err := object.ReadExtents(t.Context(), metadata, "log", inline, 0, inline.Size)
	require.NoError(t, err)
	require.Equal(t, inline.Size, value.GetSize())
	last := value[len(value)-1]
	require.True(t, last.IsStored(), "the second page has the new layout")
	require.Equal(t, value.GetInlineSize(), last.Offset, "offset in the block")
}
