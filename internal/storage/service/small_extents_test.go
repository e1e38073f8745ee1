package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// Each extent is a separate fetch. See journal/bug-read-of-small-extents-times-out.md.
func TestReadOfNearbySmallExtentsSharesRequests(t *testing.T) {
	const extentCount, extentLength, stride, minExtentsPerRequest = 1000, 8, 200, 10
	c := startCluster(t, 3, disableReconciliation)
	var column testBlock
	for _, row := range c.writeBlock(c.nodes[0], extentCount*stride).split(stride) {
		column.value = append(column.value, row.value.Slice(0, extentLength)...)
		column.data = append(column.data, row.data[:extentLength]...)
	}
	c.checkRead(c.nodes[0], column)
	requestCount := c.sumStatus(c.nodes, func(status Status) int64 { return status.ServedReads })
	expectedfailure.Run(t, "A read of many small extents times out", func(t require.TestingT) {
		require.LessOrEqual(t, requestCount, int64(extentCount/minExtentsPerRequest))
	})
}
