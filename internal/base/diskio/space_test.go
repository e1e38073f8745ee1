package diskio_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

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
