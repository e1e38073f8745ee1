package localclustertest

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// GetParentDirectory returns where tests create their clusters: in memory, unless that has no room or TMPDIR is set.
// All nodes share one disk here, so one fsync that is delayed for seconds would be a fault of every site at once.
func GetParentDirectory() string {
	const memoryDirectory, minFreeSize = "/dev/shm", 16 << 30
	var status unix.Statfs_t
	if os.Getenv("TMPDIR") != "" || unix.Statfs(memoryDirectory, &status) != nil || int64(status.Bavail)*status.Bsize < minFreeSize {
		return os.TempDir()
	}
	return memoryDirectory
}

// CreateDirectory is t.TempDir under GetParentDirectory. Other users can reach the mounts in it.
func CreateDirectory(t testing.TB) string {
	t.Helper()
	testName, _, _ := strings.Cut(t.Name(), "/")
	directory, err := os.MkdirTemp(GetParentDirectory(), testName)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}
