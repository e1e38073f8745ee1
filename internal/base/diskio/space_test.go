package diskio_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/diskio/disktest"
)

func TestFullnessFollowsTheReserve(t *testing.T) {
	for _, testCase := range []struct {
		totalMiB, freeMiB, pendingMiB uint64
		expected                      diskio.Fullness
	}{
		{10_000, 256, 0, diskio.NotFull},
		{10_000, 255, 0, diskio.Full},
		{10_000, 128, 0, diskio.Full},
		{10_000, 127, 0, diskio.Exhausted},
		{10_000, 300, 172, diskio.NotFull},
		{10_000, 300, 173, diskio.Exhausted},
		{200, 100, 0, diskio.NotFull},
		{200, 99, 0, diskio.Full},
		{4_000_000, 3999, 0, diskio.Full},
		{0, 0, 10, diskio.NotFull},
	} {
		usage := vfs.DiskUsage{TotalBytes: testCase.totalMiB << 20, AvailBytes: testCase.freeMiB << 20}
		space := diskio.GetSpace(disktest.FixedUsageFS{Usage: usage}, "/")
		assert.Equal(t, testCase.expected, space.GetFullness(int64(testCase.pendingMiB<<20)), "%+v", testCase)
	}
}

func TestFullnessFollowsTheReserveOfInodes(t *testing.T) {
	const inodeCount = 400
	directory := t.TempDir()
	disktest.MountTmpfs(t, directory, 64)
	require.NoError(t, unix.Mount("", directory, "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", inodeCount)))
	fileSystem := diskio.OpenReserve(vfs.Default, filepath.Join(directory, "reserve"))
	fileCounts := make(map[diskio.Fullness]int)
	// The root has one inode.
	for index := range inodeCount - 1 {
		require.NoError(t, os.WriteFile(filepath.Join(directory, strconv.Itoa(index)), nil, 0o600))
		fileCounts[diskio.GetSpace(fileSystem, directory).GetFullness(0)]++
	}
	assert.Equal(t, map[diskio.Fullness]int{diskio.NotFull: inodeCount/2 - 1, diskio.Full: inodeCount / 4, diskio.Exhausted: inodeCount / 4}, fileCounts)
}
