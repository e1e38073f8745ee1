package blockstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
)

func TestSiteIsAwaitedFromItsLastNodeUntilHalfReturn(t *testing.T) {
	var outages siteOutages
	start := time.Now()
	for _, step := range []struct {
		minute, upCount      int
		isDraining, expected bool
	}{
		{0, 1, false, true}, {0, 2, false, false}, {0, 1, false, false}, {1, 0, false, true}, {30, 1, false, true}, {31, 2, false, false},
		{40, 0, false, true}, {99, 0, false, true}, {100, 0, false, false}, {101, 1, false, false}, {102, 4, false, false},
		{103, 0, false, true}, {104, 0, true, false},
	} {
		m := buildMap(4)
		for index, node := range RankNodes(m, 1, 0, isPlaceable)[step.upCount:] {
			node.State, node.Draining = cluster.NodeOut, step.isDraining && index == 0
		}
		actual := outages.update(m, start.Add(time.Duration(step.minute)*time.Minute), time.Hour)
		require.Equal(t, [cluster.SiteCount]bool{1: step.expected}, actual, "%+v", step)
	}
}
