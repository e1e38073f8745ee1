package mount

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCallAcrossWorkerCrashReadsOneVersion(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	const size = 4 << 20
	a.write("f", strings.Repeat("a", size))
	require.Equal(t, size, strings.Count(sendWithStall(t, b.open("f", unix.O_RDONLY), size, b.crashWorker), "a"))
	actual := sendWithStall(t, b.open("f", unix.O_RDONLY), size, func() {
		a.patch("f", size-1, "b")
		b.crashWorker()
	})
	require.Zero(t, strings.Count(actual, "b"))
}

func TestReadOfOldSizeAcrossWorkerCrashReturnsNoPrefix(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.write("f", "fare=999")
	reader := b.open("f", unix.O_RDONLY)
	a.write("f", "fare=1250.00")
	expectRead(t, reader, 0, 5, "fare=")
	b.crashWorker()
	expectErrno(t, "read that ends at the old size", getError(readAt(reader, 5, 3)), unix.ESTALE)
}
