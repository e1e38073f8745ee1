package maintenance

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

func TestMostlyUnreferencedBlockIsCompactedWhateverElseItsOwnerHas(t *testing.T) {
	mostlyDead := sparseBlock{BlockInfo: blockstore.BlockInfo{Length: 1000}, liveBytes: 250}
	mostlyLive := sparseBlock{BlockInfo: blockstore.BlockInfo{Length: 1000}, liveBytes: 750}
	sparse, wastedBytes := selectSparseBlocks([]sparseBlock{mostlyLive, mostlyDead}, 1<<20, minCompactionBytes)
	require.Equal(t, []sparseBlock{mostlyDead}, sparse)
	require.EqualValues(t, 250, wastedBytes)
}

// The target has 13.5 million blocks on each of 900 nodes, and writes 240 MB/s to 16 partitions, whose marking takes 45 minutes.
func TestOneRoundCoversTheTargetAndMayMoveAllThatIsWrittenMeanwhile(t *testing.T) {
	const nodeCount, partitionCount, scanDuration, bytesPerSecond = 900, 16, 45 * time.Minute, 240e6
	require.EqualValues(t, 1, countShards(purposeCollect, 13_500_000*nodeCount, nodeCount))
	require.EqualValues(t, 3, countShards(purposeCheck, 13_500_000*nodeCount, nodeCount))
	plan := roundPlan{Markers: make([]cluster.NodeID, partitionCount), CompactionBytes: getCompactionBytes(scanDuration, 32)}
	plan.Owners[0] = make([]cluster.NodeID, nodeCount)
	writtenBytes := int64(((2 + compactionTimeFactor) * scanDuration).Seconds() * bytesPerSecond)
	require.Greater(t, plan.CompactionBytes*partitionCount, writtenBytes)
	require.Greater(t, plan.getOwnerCompactionBytes()*nodeCount, writtenBytes)
	require.EqualValues(t, 32, unsafe.Sizeof(ownedBlock{}))
}
