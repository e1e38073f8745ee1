package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

func TestMostlyUnreferencedBlockIsCompactedWhateverElseItsOwnerHas(t *testing.T) {
	mostlyDead := sparseBlock{BlockInfo: blockstore.BlockInfo{Length: 1000}, liveBytes: 250}
	mostlyLive := sparseBlock{BlockInfo: blockstore.BlockInfo{Length: 1000}, liveBytes: 750}
	sparse, wastedBytes := selectSparseBlocks([]sparseBlock{mostlyLive, mostlyDead}, 1<<20)
	require.Equal(t, []sparseBlock{mostlyDead}, sparse)
	require.EqualValues(t, 250, wastedBytes)
}
