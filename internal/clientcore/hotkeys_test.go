package clientcore

import (
	"math/rand/v2"
	"testing"
)

func TestOnlyHotKeysSpread(t *testing.T) {
	const nodeCount, requestCount, hotHash = 30, 1000000, 12345
	table, random := make(hotKeys, hotSlotsPerNode*nodeCount), rand.New(rand.NewPCG(1, 2))
	var hotPinnedCount, coldSpreadCount int
	for range requestCount / 2 {
		if !table.recordRequest(hotHash) {
			hotPinnedCount++
		}
		if table.recordRequest(hotHash + 1 + random.Uint64N(100000)) {
			coldSpreadCount++
		}
	}
	if hotPinnedCount > requestCount/nodeCount/2 || coldSpreadCount > requestCount/200 {
		t.Errorf("%d requests for the hot key stayed on its node and %d for others left theirs, expected at most half a node's share and 1%%", hotPinnedCount, coldSpreadCount)
	}
}
