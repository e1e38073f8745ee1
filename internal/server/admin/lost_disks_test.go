package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLossOfTheLastCopyAfterACheckNeedsAnotherCheck(t *testing.T) {
	clusterMap, reports := buildCluster()
	for _, index := range []int{3, 7, 11} {
		reports[index].Status.HasStartedEmpty = true
	}
	reports[0].Status.References.Cleared = []LostDisk{{Node: 4}, {Node: 8}}
	require.True(t, Assess(clusterMap, reports, time.Now()).NeedsReferenceCheck())
}
