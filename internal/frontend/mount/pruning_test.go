package mount

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUnusedInodesArePruned(t *testing.T) {
	var system unix.Utsname
	var major, minor int
	check(t, unix.Uname(&system))
	must(fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor))
	if major < 6 || major == 6 && minor < 18 {
		t.Skipf("Linux %d.%d has no FUSE_NOTIFY_PRUNE", major, minor)
	}
	const maxNodeCount, threadCount, filesPerThread = 300, 8, 150
	m := startSiteMounts(t, 1, "-max-node-count", fmt.Sprint(maxNodeCount))[0]
	m.runShell("mkdir held source target && echo text > held/f && echo bound > source/f")
	opened, directory := m.open("held/f", unix.O_RDONLY), m.open("held", unix.O_PATH)
	if os.Geteuid() == 0 {
		check(t, unix.Mount(m.getPath("source"), m.getPath("target"), "", unix.MS_BIND, ""))
		defer m.expectContent("target/f", "bound\n")
	}
	check(t, os.Mkdir(m.getPath(".txn/files"), 0o700))
	for index := range threadCount * filesPerThread {
		m.write(fmt.Sprint(".txn/files/", index), "")
	}
	m.write(".txn/files/.ctl", "commit")
	var threads sync.WaitGroup
	for first := range threadCount {
		threads.Go(func() {
			for index := first; index < threadCount*filesPerThread; index += threadCount {
				if _, err := os.Stat(m.getPath(fmt.Sprint(index))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	threads.Wait()
	waitUntil(t, "the kernel has forgotten the unused inodes", func() bool { return must(ReadStatistics(m.directory)).Inodes < 2*maxNodeCount })
	expectRead(t, opened, 0, 10, "text\n")
	require.NoError(t, unix.Faccessat(int(directory.Fd()), "f", unix.R_OK, 0))
}
