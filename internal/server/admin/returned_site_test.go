package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainingVoterWithoutSuccessorIsRisk(t *testing.T) {
	for _, testCase := range []struct {
		name            string
		drainingIndexes []int
		hasSpare        bool
		expectedNames   string
	}{
		{"whole site", []int{8, 9, 10, 11}, false, "s2n0, s2n1, s2n2"},
		{"one voter", []int{8}, false, "s2n0"},
		{"two voters with one successor", []int{8, 9}, true, "s2n0, s2n1"},
		{"voter with a successor", []int{8}, true, ""},
		{"storage node", []int{11}, false, ""},
	} {
		clusterMap, reports := buildCluster()
		clusterMap.Nodes[11].Metadata = testCase.hasSpare
		for _, index := range testCase.drainingIndexes {
			clusterMap.Nodes[index].Draining = true
		}
		status := Assess(clusterMap, reports, time.Now())
		require.Equal(t, testCase.expectedNames == "", status.SurvivesSitePlusNode, "%s: risks %q", testCase.name, status.Risks)
		_, names, _ := strings.Cut(strings.Join(status.Risks, "\n"), "`tierstore cluster drain --cancel` on them: ")
		require.Equal(t, testCase.expectedNames, names, testCase.name)
	}
}
