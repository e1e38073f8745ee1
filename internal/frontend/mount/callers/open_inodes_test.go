package callers

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMayHaveFileOpenIgnoresPathDescriptors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(path, &stat))
	for flags, expected := range map[int]bool{unix.O_PATH: false, unix.O_RDONLY: true} {
		opened, err := os.OpenFile(path, flags, 0)
		require.NoError(t, err)
		require.Equal(t, expected, MayHaveFileOpen(uint32(os.Getpid()), []uint64{stat.Ino}), "flags %#x", flags)
		require.NoError(t, opened.Close())
	}
	const exitedProcessID = 1 << 30
	require.True(t, MayHaveFileOpen(exitedProcessID, []uint64{stat.Ino}))
}
