package service

import (
	"sync/atomic"
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
)

// Every commit waits while executors apply a destager's transaction, so a partition
// that is just above its watermark must not get a burst of long ones.
func TestDestageNearTheWatermarkCommitsOnePackInShortTransactions(t *testing.T) {
	const objectCount, objectSize, packLength, maxTransactionLength = 10_000, 1000, 512, 64
	c := startCluster(t, 3, nil)
	contents := c.putObjects("key", objectCount, objectSize)
	// The next destager has not seen the inflow of these writes, and so reserves nothing.
	c.crash(c.getSiteNodes(0)...)
	var transactionCount atomic.Int64
	var countTransaction aroundHook = func(run func()) error {
		transactionCount.Add(1)
		run()
		return nil
	}
	c.metadata.aroundSubmit.Store(&countTransaction)
	c.budget.Store(objectCount * objectSize * 100 / 92)
	c.setState(cluster.NodeDown, c.getSiteNodes(0)...)
	c.waitUntil("a pack is committed", func() bool { return c.sumStatus(c.nodes[3:], func(s Status) int64 { return s.WrittenPacks }) > 0 })
	if destagedCount := objectCount - c.getInlineBytes()/objectSize; destagedCount != packLength || transactionCount.Load() != packLength/maxTransactionLength {
		t.Errorf("%d values were destaged in %d transactions, expected %d in %d", destagedCount, transactionCount.Load(), packLength, packLength/maxTransactionLength)
	}
	c.checkObjects(c.nodes[5], contents)
}
