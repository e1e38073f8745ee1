package blockstore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func TestPackGroupsAreReplacedOneAtATime(t *testing.T) {
	const idCount = 100 * packGroupCount
	var cache packGroups
	groups := make(map[uint64]bool)
	for step := range 4 {
		deadline := object.NewTimestamp(time.Hour + time.Duration(step)*packGroupLifetime/packGroupCount)
		ids := make(map[object.BlockID]bool)
		for range idCount {
			id, _ := cache.startWrite(0, new(cluster.Map), 1, deadline)
			ids[id], groups[getGroup(id)] = true, true
		}
		require.Len(t, ids, idCount)
		require.Len(t, groups, packGroupCount+step)
	}
}

func TestPacksAvoidSlowGroups(t *testing.T) {
	const writeCount, interval, latency = 4000, 8 * time.Millisecond, 40 * time.Millisecond
	var groups packGroups
	slowCount, deadline := 0, object.NewTimestamp(time.Hour)
	for index := range time.Duration(writeCount) {
		_, group := groups.startWrite(index*interval, new(cluster.Map), 1, deadline)
		if slices.Index(groups.groups[:], group)%2 == 0 {
			groups.finishWrite(index*interval, group, latency)
		} else {
			groups.finishWrite(index*interval, group, 10*latency)
			slowCount++
		}
	}
	// All choices are slow for one write in 256, and each slow group is tried again as its delay decays.
	require.Less(t, slowCount, writeCount/8, "writes to the slow half of the groups")
}

func TestPacksAvoidTheMetadataNodesOfALargeSite(t *testing.T) {
	for _, testCase := range []struct {
		metadataCount, otherCount int
		isSpared                  bool
	}{
		{3, 0, false},
		{3, 3, false},
		{18, 12, false},
		{18, 36, true},
		{18, 279, true},
	} {
		m := new(cluster.Map)
		for site := range cluster.SiteCount {
			for index := range testCase.metadataCount + testCase.otherCount {
				m.Nodes = append(m.Nodes, cluster.Node{ID: cluster.NodeID(len(m.Nodes) + 1), Site: site, Metadata: index < testCase.metadataCount})
			}
		}
		hasMetadataHolder := false
		for seed := range uint64(100) {
			hash := cluster.GetGroupHash(selectPackGroup(m, cluster.MixBits(seed)))
			for site := range cluster.SiteCount {
				holders := RankNodes(m, site, hash, isPlaceable)
				hasMetadataHolder = hasMetadataHolder || holders[0].Metadata || holders[1].Metadata
			}
		}
		require.Equal(t, !testCase.isSpared, hasMetadataHolder, "%+v", testCase)
	}
}
