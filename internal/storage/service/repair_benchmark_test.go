package service

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/workerpool"
)

// BenchmarkRepairOfAWipedNode reports how many disks' worth of speed restore the redundancy of
// a node's blocks. Each disk stores one block at a time. Run it with -benchtime 1x.
func BenchmarkRepairOfAWipedNode(b *testing.B) {
	const blocksPerNode, blockLength, writeTime = 300, 1000, 400 * time.Millisecond
	for _, nodesPerSite := range []int{3, 6, 15, 27} {
		b.Run(fmt.Sprint(nodesPerSite, " nodes per site"), func(b *testing.B) {
			c := startCluster(b, nodesPerSite, func(config *Config) {
				config.Tuning.Blocks.ReconcileInterval, config.Tuning.Blocks.MaxPendingRepairBytes = 100*time.Millisecond, 5*blockLength
			})
			require.NoError(b, workerpool.ForEach(b.Context(), blocksPerNode*nodesPerSite, 8, func(ctx context.Context, _ int) error {
				_, err := c.nodes[0].WriteBlock(ctx, make([]byte, blockLength), c.metadata.GetLogTime().Add(time.Minute))
				return err
			}))
			c.waitUntil("no copy is misplaced", func() bool {
				return c.isRedundancyFull() && c.sumStatus(c.nodes, func(status Status) int64 { return status.MisplacedBlocks }) == 0
			})
			wiped := c.nodes[nodesPerSite-1]
			share := wiped.GetStatus().BlockCount
			c.wipe(wiped)
			for _, node := range c.nodes {
				var disk sync.Mutex
				node.setDiskHook(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileWrite {
						disk.Lock()
						defer disk.Unlock()
						time.Sleep(writeTime)
					}
					return nil
				})
			}
			c.network.Restart(wiped.id)
			c.openStore(wiped)
			c.editMap(func(node *cluster.Node) { node.Incarnation++ }, wiped)
			b.ResetTimer()
			for !c.isRedundancyFull() {
				time.Sleep(10 * time.Millisecond)
			}
			b.ReportMetric(float64(share)*writeTime.Seconds()/b.Elapsed().Seconds(), "disks")
		})
	}
}
