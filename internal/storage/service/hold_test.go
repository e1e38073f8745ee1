package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

// A repair that races with a sweep would restore a copy, and DeletedBlocks would count its block twice.
func TestHoldKeepsOnlyTheBlocksOfItsSnapshot(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	putHold := func(name string, hold maintenance.BlockPin) {
		c.submit(object.Mutation{Kind: object.Put, Key: maintenance.HoldPrefix + name, Attributes: hold.GetAttributes()})
	}
	collect := func() int64 {
		c.metadata.AdvanceLogTime(2 * time.Minute)
		return c.check(CheckRequest{Collect: true}).Collection.DeletedBlocks
	}
	c.writeBlock(c.nodes[0], 2000)
	for _, name := range []string{"first", "second"} {
		extent := object.Extent{Block: c.writeBlock(c.nodes[0], 2000).getID(), Length: 2000}
		hold := maintenance.BlockPin{CreatedAt: c.metadata.GetLogTime()}
		require.NoError(t, hold.Filter.AddRecords([]object.KeyedRecord{{Key: name, Record: &object.Record{Value: object.Value{extent}}}}))
		if name == "second" {
			hold = hold.FoldFilter()
		}
		putHold(name, hold)
	}
	// The snapshot of this hold is after the collection's.
	putHold("later", maintenance.NewBlockPin(c.metadata.GetLogTime().Add(time.Hour)))
	require.EqualValues(t, 1, collect())
	c.submit(object.Mutation{Kind: object.Delete, Key: maintenance.HoldPrefix + "first"})
	require.EqualValues(t, 1, collect())
	require.EqualValues(t, 1, collect(), "the second hold has expired")
}
