package cache

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

func TestPartlyStoredSpanIsReadWholeOnlyWhileItIsInFlight(t *testing.T) {
	c := &Cache{memory: newMemoryCache(64 << 20), disk: openTestDisk(t, vfs.NewMem(), 1<<20)}
	span := segmentKey{Range: blockstore.Range{Length: spanSize}, isBulk: true}
	listPieces := func() (pieces []piece) {
		for offset, key := range span.iterateSegments() {
			pieces = append(pieces, piece{position: int(offset), length: SegmentSize, key: key})
		}
		return pieces
	}
	own := c.flights[roleHome].tryStart(span.Range)
	c.storeLocally(listPieces()[0].key, segment{data: make([]byte, SegmentSize)}, true, classNone)
	require.Equal(t, []piece{{length: spanSize, key: span}}, c.mergeSpans(listPieces()))
	c.flights[roleHome].finish(span.Range, own)
	require.Equal(t, listPieces(), c.mergeSpans(listPieces()))
}
