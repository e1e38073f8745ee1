package blockstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestPackGroupsAreReplacedOneAtATime(t *testing.T) {
	const idCount = 100 * packGroupCount
	groups := make(map[uint64]bool)
	for step := range 4 {
		deadline := object.NewTimestamp(time.Hour + time.Duration(step)*packGroupLifetime/packGroupCount)
		ids := make(map[object.BlockID]bool)
		for range idCount {
			id := newPackID(1, deadline)
			ids[id], groups[getGroup(id)] = true, true
		}
		require.Len(t, ids, idCount)
		require.Len(t, groups, packGroupCount+step)
	}
}
