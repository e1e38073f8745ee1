package service

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestRemovedFileInSnapshotKeepsItsBlocks(t *testing.T) {
	c := startCluster(t, 3, nil)
	blocks := c.writeBlocks(c.nodes[0], 2, 2000)
	var once sync.Once
	var retainAfterScan aroundHook = func(run func()) error {
		run()
		once.Do(func() {
			c.submit(object.Mutation{Key: object.RemovedPrefix + "1", Value: blocks[0].value, ReusesBlocks: true})
			c.submit(object.Policy{Kind: object.PolicySnapshot}.NewMutation(object.Put, "all"))
			c.submit(object.Mutation{Kind: object.Delete, Key: object.RemovedPrefix + "1"})
		})
		return nil
	}
	c.metadata.aroundScan.Store(&retainAfterScan)
	require.EqualValues(t, 1, c.collectAfterDeadlines().Collection.DeletedBlocks)
	c.checkRead(c.nodes[5], blocks[0])
}
