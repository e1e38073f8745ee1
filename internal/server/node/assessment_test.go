package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

func TestAssessmentSkipsDiskProbesOnlyWhileARiskLasts(t *testing.T) {
	atRisk, safe := &admin.ClusterStatus{}, &admin.ClusterStatus{}
	safe.SurvivesSitePlusNode = true
	unchecked := &admin.ClusterStatus{Nodes: make([]admin.NodeReport, 1)}
	unchecked.Nodes[0].State = cluster.NodeOut
	require.True(t, unchecked.NeedsReferenceCheck())
	for _, testCase := range []struct {
		name          string
		wasSafe       bool
		probeAge      time.Duration
		status        *admin.ClusterStatus
		expectedSkips []bool
	}{
		{"risk lasts", false, assessmentInterval - 1, atRisk, []bool{true}},
		{"probe is due", false, assessmentInterval, atRisk, []bool{false}},
		{"risk ends", false, time.Second, safe, []bool{true, false}},
		{"references need a check", false, time.Second, unchecked, []bool{true, false}},
		{"risk begins", true, time.Second, atRisk, []bool{false}},
	} {
		virtualtime.Run(t, func(t *testing.T) {
			var skips []bool
			last := assessment{survivesSitePlusNode: testCase.wasSafe, probedAt: time.Now().Add(-testCase.probeAge)}
			_, probedAt, err := fetchStatusAfter(last, func(request admin.StatusRequest) (*admin.ClusterStatus, error) {
				skips = append(skips, request.SkipsDiskProbe)
				return testCase.status, nil
			})
			require.NoError(t, err, testCase.name)
			require.Equal(t, testCase.expectedSkips, skips, testCase.name)
			require.Equal(t, skips[len(skips)-1], probedAt.Equal(last.probedAt), testCase.name)
		})
	}
}
