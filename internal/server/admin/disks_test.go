package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

func TestStatusNamesEachFaultyDisk(t *testing.T) {
	for _, testCase := range []struct {
		first, second blockstore.DiskState
		expected      string
		survives      bool
	}{
		{blockstore.DiskOK, blockstore.DiskOut, "warning: disk /b of %s is out: EIO", true},
		{blockstore.DiskOK, blockstore.DiskStalled, "risk: disk /b of %s is stalled", false},
		{blockstore.DiskOK, blockstore.DiskFull, "warning: disk /b of %s is full", true},
		{blockstore.DiskOut, blockstore.DiskFull, "from their full disk: %s", false},
	} {
		clusterMap, reports := buildCluster()
		reports[3].Status.Disks = []blockstore.DiskStatus{{Directory: "/a", State: testCase.first}, {Directory: "/b", State: testCase.second, Problem: "EIO"}}
		status := Assess(clusterMap, reports, time.Now())
		var text strings.Builder
		require.NoError(t, status.WriteText(&text, false))
		require.Contains(t, text.String(), strings.Replace(testCase.expected, "%s", reports[3].Name, 1))
		require.Equal(t, testCase.survives, status.SurvivesSitePlusNode, testCase.expected)
	}
}

func TestEachLossOfADiskNeedsItsOwnReferenceCheck(t *testing.T) {
	clusterMap, reports := buildCluster()
	for _, index := range []int{3, 7, 11} {
		reports[index].Status.HasStartedEmpty, reports[index].Status.StorageEpoch = true, 1
	}
	_, reports[0].Status.References.Cleared = Assess(clusterMap, reports, time.Now()).ListLostDisks()
	require.False(t, Assess(clusterMap, reports, time.Now()).NeedsReferenceCheck())
	reports[3].Status.StorageEpoch = 3
	require.True(t, Assess(clusterMap, reports, time.Now()).NeedsReferenceCheck())
}

func TestVotersInOneRackAreReportedIfAnotherIsFree(t *testing.T) {
	for racks, expected := range map[string]int{"aabb": 0, "aabc": 1, "abcd": 0} {
		clusterMap, reports := buildCluster()
		for index, rack := range racks {
			clusterMap.Nodes[index].Rack = string(rack)
		}
		require.Equal(t, expected, strings.Count(strings.Join(Assess(clusterMap, reports, time.Now()).Warnings, "\n"), "vote in one rack"), racks)
	}
}
