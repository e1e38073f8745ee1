package kernelcache

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

const workerCount = 100

func TestIDsOfEachWorkerExceedThoseOfItsPredecessor(t *testing.T) {
	journal, err := os.Create(filepath.Join(t.TempDir(), "journal"))
	require.NoError(t, err)
	defer journal.Close()
	var previousID uint64
	for range workerCount {
		c := &Cache{nodes: NewTable(Trees{})}
		c.config.Context = t.Context()
		require.NoError(t, c.RestoreNodes(journal))
		id := c.nodes.NewHandleID()
		require.Greater(t, id, previousID+1<<40)
		previousID = id
	}
}

func TestWorkersWithoutJournalRepeatNoID(t *testing.T) {
	const nodeID, handleID = 1 << 62, 1<<62 + 1<<50
	trees := Trees{AdaptHandle: func(fstree.Descriptor) Handle { return nil }}
	var firstIDs []uint64
	for range workerCount {
		table := NewTable(trees)
		table.RestoreFile(handleID, nodeID, fstree.Address{Key: "f", FileID: 1}, unix.O_RDONLY, nil)
		id := table.NewHandleID()
		require.Greater(t, id, uint64(handleID))
		require.NotContains(t, firstIDs, id)
		firstIDs = append(firstIDs, id)
	}
}
