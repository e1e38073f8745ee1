package cluster

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// assignGroups returns the index in weights of the first node for each group.
func assignGroups(weights []Weight) (owners [GroupCount]int) {
	for group := range owners {
		getRank := func(index int) Rank { return RankNode(GetGroupHash(uint64(group)), NodeID(index+1), weights[index]) }
		for index := range weights {
			if getRank(index).Compare(getRank(owners[group])) > 0 {
				owners[group] = index
			}
		}
	}
	return owners
}

func TestSharesFollowWeightsAndAChangeMovesOnlyItsOwnGroups(t *testing.T) {
	weights := []Weight{0, 100, 50, 250, 500}
	before := assignGroups(weights)
	counts := make([]float64, len(weights))
	for _, owner := range before {
		counts[owner]++
	}
	for index, weight := range weights {
		require.InEpsilon(t, GroupCount*float64(weight.GetValue())/1000, counts[index], 0.04, "node %d", index+1)
	}
	// Every release and architecture must place blocks alike.
	require.Equal(t, []float64{6636, 6627, 3253, 16179, 32841}, counts)
	weights[3] = 100
	for group, owner := range assignGroups(weights) {
		require.True(t, owner == before[group] || before[group] == 3, "group %d", group)
	}
}

func TestNegativeLogIsAccurateAndNeverRises(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100000 {
		score := random.Uint64()>>random.IntN(64) | 1
		require.InDelta(t, 64-math.Log2(float64(score)), float64(computeNegativeLog(score))/(1<<logFractionBits), 1e-5)
		boundary := score >> 52 << 52
		require.True(t, boundary == 0 || computeNegativeLog(boundary-1) >= computeNegativeLog(boundary), "score %#x", boundary)
	}
	require.GreaterOrEqual(t, computeNegativeLog(0), computeNegativeLog(1))
}
