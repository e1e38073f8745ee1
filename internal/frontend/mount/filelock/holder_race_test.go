package filelock

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// The test process is the job, which has the lock's description. The launcher has only another one.
func TestSearchFindsHolderWhileLauncherClosesOtherDescriptor(t *testing.T) {
	const exitedThreadID = 1 << 30
	path := filepath.Join(t.TempDir(), "lock")
	locked, err := os.Create(path)
	require.NoError(t, err)
	defer locked.Close()
	var stat syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &stat))
	launcher := exec.CommandContext(t.Context(), "sleep", "60")
	other, err := os.Open(path)
	require.NoError(t, err)
	launcher.Stdin = other
	require.NoError(t, launcher.Start())
	require.NoError(t, other.Close())
	stopLauncher := sync.OnceFunc(func() { _, _ = launcher.Process.Kill(), launcher.Wait() })
	defer stopLauncher()
	jobID, launcherID := uint32(os.Getpid()), uint32(launcher.Process.Pid)
	search := holderSearch{files: map[uint32]map[uint64][]int32{exitedThreadID: {}}, processIDs: map[uint32]uint32{launcherID: launcherID}}
	for _, id := range []uint32{jobID, launcherID} {
		search.files[id], err = callers.ListOpenFiles(t.Context(), id)
		require.NoError(t, err)
		require.Len(t, search.files[id][stat.Ino], 1)
	}
	// The other description is released between the listing of the launcher's descriptors and that of the openers.
	search.volume = &Volume{ListOpenerThreads: func(uint64) []uint32 {
		stopLauncher()
		return []uint32{exitedThreadID}
	}}
	isHolder, err := search.hasDescription(jobID, lockOrigin{fileID: stat.Ino, processID: launcherID, openerThreadID: exitedThreadID, isInheritable: true})
	require.NoError(t, err)
	expectedfailure.Run(t, "A detached job commits under a lost lock", func(t require.TestingT) { require.True(t, isHolder) })
}
