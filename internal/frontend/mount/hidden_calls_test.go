package mount

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// copy_file_range ends at the cached size on every kernel. The stopped mount cannot poll that size.
func TestCopyFindsRemoteGrowthWithoutStat(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	input, output := b.open("f", unix.O_RDONLY), b.open("copy", unix.O_WRONLY|unix.O_CREAT)
	inputDescriptor, outputDescriptor := int(input.Fd()), int(output.Fd())
	check(t, b.process.Signal(unix.SIGSTOP))
	resumeMount := func() { _ = b.process.Signal(unix.SIGCONT) }
	defer resumeMount()
	waitUntil(t, "the mount has stopped", func() bool {
		return strings.HasPrefix(callers.ReadStatus(uint32(b.process.Pid)).GetText("State"), "T")
	})
	a.append("f", "new")
	defer time.AfterFunc(10*time.Second, resumeMount).Stop()
	count := must(unix.CopyFileRange(inputDescriptor, new(int64(3)), outputDescriptor, nil, 3, 0))
	expectedfailure.Run(t, "calls that the kernel hides", func(t require.TestingT) { require.Equal(t, 3, count) })
}

func TestMappingAfterRewriteIsFreshWithoutSecondStat(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old content")
	opened := b.open("f", unix.O_RDONLY)
	must(opened.Stat())
	a.write("f", "new")
	copyMapping, _ := mapLength(t, opened, 3)
	actual := copyMapping(3)
	expectedfailure.Run(t, "calls that the kernel hides", func(t require.TestingT) { require.Equal(t, "new", actual) })
}

func TestTransferOfMappedFileIsFreshAfterDirectFlagIsCleared(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("probe", "x")
	probe := b.open("probe", unix.O_RDONLY)
	must(readBySendfile(probe, 0, 1))
	usesPageCache := must(unix.FcntlInt(probe.Fd(), unix.F_GETFL, 0))&unix.O_DIRECT != 0
	a.write("f", "old")
	opened := b.open("f", unix.O_RDONLY)
	copyMapping, _ := mapFile(t, opened)
	copyMapping(3)
	must(unix.FcntlInt(opened.Fd(), unix.F_SETFL, 0))
	a.patch("f", 0, "new")
	actual := must(readBySendfile(opened, 0, 3))
	expectFresh := func(t require.TestingT) { require.Equal(t, "new", actual) }
	if usesPageCache {
		expectedfailure.Run(t, "calls that the kernel hides", expectFresh)
	} else {
		expectFresh(t)
	}
}

func TestSecondReadOfOldSizeReturnsNoPrefix(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	opened := b.open("f", unix.O_RDONLY)
	buffer := make([]byte, must(opened.Stat()).Size())
	must(unix.Pread(int(opened.Fd()), buffer, 0))
	a.write("f", "longer")
	_, err := unix.Pread(int(opened.Fd()), buffer, 0)
	expectedfailure.Run(t, "A read returns a prefix", func(t require.TestingT) { require.ErrorIs(t, err, unix.ESTALE) })
}
