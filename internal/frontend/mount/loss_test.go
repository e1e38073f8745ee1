package mount

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// startMountWithOutages returns a mount and a function that starts or ends an outage.
func startMountWithOutages(t *testing.T, flags ...string) (m *testMount, setServing func(bool)) {
	cluster := clienttest.Start(t, clienttest.Options{})
	return startMount(t, cluster.WriteConfig(0), append(flags, "-timeout", "1s")...), func(isServing bool) {
		for node := range 3 {
			cluster.SetServing(node, isServing)
		}
	}
}

func closeDuplicate(opened *os.File) error {
	return unix.Close(must(unix.FcntlInt(opened.Fd(), unix.F_DUPFD_CLOEXEC, 0)))
}

func TestH30CloseOnExecDropsNothing(t *testing.T) {
	m, setServing := startMountWithOutages(t)
	m.write("f", "1")
	opened := m.open("f", unix.O_WRONLY|unix.O_APPEND)
	setServing(false)
	must(opened.WriteString("2"))
	check(t, exec.Command("true").Run())
	setServing(true)
	must(opened.WriteString("3"))
	check(t, opened.Sync())
	check(t, opened.Close())
	m.expectContent("f", "123")
}

func TestH30LossIsPermanentAndOnlyForWriters(t *testing.T) {
	m, setServing := startMountWithOutages(t)
	m.write("f", "")
	const flags = unix.O_WRONLY | unix.O_APPEND
	committed, lost, idle := m.open("f", flags), m.open("f", flags), m.open("f", flags)
	must(committed.WriteString("kept"))
	check(t, idle.Sync())
	setServing(false)
	// The kernel discards the result of the close at the child's exit.
	child := exec.Command("sh", "-c", "printf lost")
	child.Stdout = lost
	check(t, child.Run())
	setServing(true)
	for range 2 {
		expectErrno(t, "fsync after a loss", lost.Sync(), unix.EHOSTUNREACH)
		expectErrno(t, "write after a loss", getError(lost.WriteString("x")), unix.EHOSTUNREACH)
		expectErrno(t, "ftruncate after a loss", lost.Truncate(0), unix.EHOSTUNREACH)
		expectErrno(t, "close after a loss", closeDuplicate(lost), unix.EHOSTUNREACH)
	}
	expectErrno(t, "first fsync of another descriptor", committed.Sync(), unix.EIO)
	check(t, committed.Sync())
	check(t, committed.Close())
	check(t, idle.Close())
	m.expectContent("f", "kept")
}

func TestCloseWithoutChangesKeepsOtherDescriptorsData(t *testing.T) {
	m, setServing := startMountWithOutages(t)
	m.write("f", "old")
	writing, idle := m.open("f", unix.O_WRONLY), m.open("f", unix.O_WRONLY)
	setServing(false)
	writeAt(t, writing, 0, "new")
	check(t, idle.Close())
	setServing(true)
	check(t, writing.Close())
	m.expectContent("f", "new")
}

func TestFsyncReportsLossOfOtherDescriptor(t *testing.T) {
	m, setServing := startMountWithOutages(t)
	m.write("f", "old")
	writing, syncing := m.open("f", unix.O_WRONLY), m.open("f", unix.O_RDONLY)
	setServing(false)
	writeAt(t, writing, 0, "new")
	expectErrno(t, "fsync of another descriptor", syncing.Sync(), unix.EIO)
	setServing(true)
	expectErrno(t, "close of the writer", writing.Close(), unix.EHOSTUNREACH)
	check(t, syncing.Sync())
	m.expectContent("f", "old")
}

func TestFailedSynchronousWriteLeavesDescriptorUsable(t *testing.T) {
	m, setServing := startMountWithOutages(t)
	m.write("f", "1")
	opened := m.open("f", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	setServing(false)
	expectErrno(t, "write in an outage", getError(opened.WriteString("2")), unix.EHOSTUNREACH)
	setServing(true)
	waitUntil(t, "a write succeeds", func() bool { return getError(opened.WriteString("3")) == nil })
	check(t, opened.Close())
	m.expectContent("f", "13")
}

func TestTruncationOfLogPrecedesLaterAppends(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("existing", "old ")
	for _, name := range []string{"existing", "new"} {
		opened := a.open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_APPEND)
		b.runShell("printf 'remote ' >> " + name)
		check(t, getError(opened.WriteString("local")))
		check(t, opened.Close())
		b.expectContent(name, "remote local")
	}
}

func TestLaterDescriptorReportsLossAtExit(t *testing.T) {
	m, setServing := startMountWithOutages(t)
	m.write("f", "old")
	writer := m.newShell("exec 3>>f; cd /; echo; read -r _ || exec python3 -c 'import os; os.write(3, b\"lost\")'")
	input, output := must(writer.StdinPipe()), must(writer.StdoutPipe())
	check(t, writer.Start())
	must(output.Read(make([]byte, 1)))
	setServing(false)
	check(t, input.Close())
	check(t, writer.Wait())
	setServing(true)
	waitUntil(t, "the outage has ended", func() bool { return getError(os.Stat(m.getPath("f"))) == nil })
	expectErrno(t, "first fsync", m.open("f", unix.O_RDONLY).Sync(), unix.EIO)
	check(t, m.open("f", unix.O_RDONLY).Sync())
	m.expectContent("f", "old")
}
