package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
)

func TestAssessmentNeedsCurrentEvidence(t *testing.T) {
	startEmpty := func(reports []NodeReport, indexes ...int) {
		for _, index := range indexes {
			reports[index].Status.HasStartedEmpty = true
		}
	}
	for _, testCase := range []struct {
		name         string
		change       func(*cluster.Map, []NodeReport)
		expectedRisk string
	}{
		{"new incarnation", func(_ *cluster.Map, r []NodeReport) { r[3].Status.Incarnation = 2 }, "just started"},
		{"older map", func(_ *cluster.Map, r []NodeReport) { r[3].Status.MapVersion = 0 }, "current cluster map"},
		{"newer map", func(_ *cluster.Map, r []NodeReport) { r[3].Status.MapVersion = 2 }, "current cluster map"},
		{"not serving", func(_ *cluster.Map, r []NodeReport) { r[3].Status.IsServing = false }, "do not serve"},
		{"outgoing voter", func(m *cluster.Map, _ []NodeReport) { m.OutgoingVoters = []cluster.NodeID{4} }, "change of voters"},
		{"replaced disk", func(_ *cluster.Map, r []NodeReport) { r[0].Status.IsChangingVoters = true }, "change of voters"},
		{"out node", func(m *cluster.Map, r []NodeReport) { r[7].Status, m.Nodes[7].State = nil, cluster.NodeOut }, "no check"},
		{"missing blocks", func(_ *cluster.Map, r []NodeReport) { r[0].Status.References.MissingBlocks = 3 }, "3 blocks"},
		{"two empty disks", func(_ *cluster.Map, r []NodeReport) { startEmpty(r, 3, 7) }, ""},
		{"three empty disks", func(_ *cluster.Map, r []NodeReport) { startEmpty(r, 3, 7, 11) }, "no check"},
		{"empty disk after a check", func(m *cluster.Map, r []NodeReport) {
			r[7].Status, m.Nodes[7].State = nil, cluster.NodeOut
			r[0].Status.References.Cleared = []LostDisk{{Node: 8, IsAbsent: true}}
			startEmpty(r, 3)
		}, "no check"},
	} {
		clusterMap, reports := buildCluster()
		testCase.change(clusterMap, reports)
		status := Assess(clusterMap, reports, time.Now())
		require.Contains(t, strings.Join(status.Risks, "\n"), testCase.expectedRisk, testCase.name)
		require.Equal(t, testCase.expectedRisk == "", status.SurvivesSitePlusNode, testCase.name)
	}
}
