package mount

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// stopUntilTimeout keeps the mount from polling. It resumes the mount after 10 s, or at the end of the test.
func (m *testMount) stopUntilTimeout(t *testing.T) (resume func()) {
	m.pauseProcess()
	resume = func() { _ = m.process.Signal(unix.SIGCONT) }
	timer := time.AfterFunc(10*time.Second, resume)
	t.Cleanup(func() {
		timer.Stop()
		resume()
	})
	return resume
}

// copy_file_range ends at the cached size on every kernel. The stopped mount cannot poll that size.
func TestCopyFindsRemoteGrowthWithoutStat(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	input, output := b.open("f", unix.O_RDONLY), b.open("copy", unix.O_WRONLY|unix.O_CREAT)
	inputDescriptor, outputDescriptor := int(input.Fd()), int(output.Fd())
	b.stopUntilTimeout(t)
	a.append("f", "new")
	count := must(copyFileRange(inputDescriptor, new(int64(3)), outputDescriptor, 3))
	expectedfailure.Run(t, "calls that the kernel hides", func(t require.TestingT) { require.Equal(t, 3, count) })
}

func TestMappingAfterRewriteIsFreshWithoutSecondStat(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old content")
	opened := b.open("f", unix.O_RDONLY)
	must(opened.Stat())
	resume := b.stopUntilTimeout(t)
	a.write("f", "new")
	copyMapping, _ := mapLength(t, opened, 3)
	resume()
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
	b.stopUntilTimeout(t)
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
	require.ErrorIs(t, err, unix.ESTALE)
}

func TestMappingIsFreshOnceAPollHasFoundTheRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old content")
	opened := b.open("f", unix.O_RDONLY)
	must(opened.Stat())
	time.Sleep(readpass.MaxIdleTime)
	// The kernel's size grows after the poll has looked for mappings.
	const content = "new and longer content"
	a.write("f", content)
	waitUntil(t, "a poll has found the rewrite", func() bool {
		var cached unix.Statx_t
		check(t, unix.Statx(int(opened.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
		return int(cached.Size) == len(content)
	})
	copyMapping, _ := mapLength(t, opened, 3)
	require.Equal(t, "new", copyMapping(3))
}

func TestPollRestoresDirectFlagBesideOutdatedMapping(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	opened := b.open("f", unix.O_RDONLY)
	copyMapping, _ := mapFile(t, opened)
	copyMapping(3)
	must(unix.FcntlInt(opened.Fd(), unix.F_SETFL, 0))
	a.patch("f", 0, "new")
	waitUntil(t, "a transfer is fresh", func() bool { return must(readBySendfile(opened, 0, 3)) == "new" })
}

func TestReadInPartsOfAnyShownSizeReturnsNoPrefix(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "fare=999")
	reader := b.open("f", unix.O_RDONLY)
	a.write("f", "fare=12500")
	b.runShell("stat f")
	a.write("f", "fare=1250000.00")
	expectRead(t, reader, 0, 5, "fare=")
	expectErrno(t, "read up to the size that stat has shown", getError(readAt(reader, 5, 5)), unix.ESTALE)
}

func TestLargeReadOfOldSizeFailsAsAWhole(t *testing.T) {
	const size = 2<<20 + 5
	a, b, _ := startMounts(t)
	a.write("f", strings.Repeat("a", size))
	reader := b.open("f", unix.O_RDONLY)
	a.write("f", strings.Repeat("b", size+3))
	expectErrno(t, "one read of the old size", getError(readAt(reader, 0, size)), unix.ESTALE)
}
