package blockstore

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestPackWriterDelegatesOnlyDuringDialsAndBeyondItsBudget(t *testing.T) {
	s, c := startPackWriter(t)
	// Only dials of nodes without the metadata role wait for a slot.
	members := &cluster.Map{Nodes: slices.Clone(c.Map.Nodes)}
	for index := range members.Nodes {
		members.Nodes[index].Metadata = false
	}
	s.config.Network.SetMapSource(fixedMap{members})
	var delegatedCount atomic.Int32
	c.GetNetwork(rankHolders(c, 0)[0].ID).Handle(transport.MethodBlockReplicate, transport.AccessNode, func(request *transport.Request) {
		delegatedCount.Add(1)
		request.Reply(nil)
	})
	request := writeRequest{BlockInfo: BlockInfo{ID: testBlock.ID, Length: 1000}, origin: OriginCommit}

	c.SetSiteCut(2, true)
	require.NoError(t, s.replicatePack(t.Context(), request))
	require.EqualValues(t, 1, delegatedCount.Load(), "delegations while a holder is being dialled")

	c.SetSiteCut(2, false)
	require.Eventually(t, func() bool { return newReplication(s, request).connectToHolders() }, time.Minute, time.Millisecond)
	require.NoError(t, s.replicatePack(t.Context(), request))
	require.EqualValues(t, 1, delegatedCount.Load(), "delegations after the dials")

	s.directBudget.idleAt = clock.GetUptime() + time.Hour
	require.NoError(t, s.replicatePack(t.Context(), request))
	require.EqualValues(t, 2, delegatedCount.Load(), "delegations beyond the budget")
}

func TestDirectBudgetBoundsTheRateOfPacks(t *testing.T) {
	const size, duration = 64 << 10, 10 * time.Second
	var budget directBudget
	var byteCount float64
	for now := time.Duration(0); now < duration; now += time.Millisecond {
		if budget.trySpend(now, size) {
			byteCount += size
		}
	}
	require.InEpsilon(t, maxDirectPackRate*(duration+maxDirectBurst).Seconds(), byteCount, 0.01)
}

func TestPacksPreferGroupsThatAreSlightlyFaster(t *testing.T) {
	const writeCount, interval, latency = 4000, 8 * time.Millisecond, 40 * time.Millisecond
	var groups packGroups
	slowCount, deadline := 0, object.NewTimestamp(time.Hour)
	for index := range time.Duration(writeCount) {
		_, group := groups.startWrite(index*interval, new(cluster.Map), 1, deadline)
		parity := slices.Index(groups.groups[:], group) % 2
		groups.finishWrite(index*interval, group, latency+time.Duration(parity)*latency/2)
		slowCount += parity
	}
	require.Less(t, slowCount, writeCount/4, "writes to the slower half of the groups")
}
