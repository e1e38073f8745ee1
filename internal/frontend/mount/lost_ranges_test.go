package mount

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func expectRefusedRead(t *testing.T, description string, opened *os.File, offset int64) {
	t.Helper()
	expectErrno(t, "read through "+description, getError(readAt(opened, offset, 1)), unix.EIO)
}

// dropWrites makes the mount drop what write has written.
func dropWrites(m *testMount, faults *commitFaults, write func()) {
	faults.refuseCommits(object.ErrUnavailable)
	write()
	faults.refuseCommits(object.ErrNoSpace)
	m.waitForEmptyWriteBuffers()
	faults.acceptCommits()
}

// checkLostRanges expects that writeLostRanges has been dropped, and that earlier was open then.
func checkLostRanges(t *testing.T, m *testMount, earlier *os.File) {
	t.Helper()
	later := m.open("f", unix.O_RDONLY)
	for description, opened := range map[string]*os.File{"an earlier descriptor": earlier, "a later descriptor": later} {
		expectRefusedRead(t, description, opened, 2)
		expectRefusedRead(t, description, opened, 11)
		expectRead(t, opened, 5, 3, "567")
		expectErrno(t, "seek through "+description, getError(opened.Seek(0, io.SeekEnd)), unix.EIO)
		expectErrno(t, "fstat of "+description, getError(opened.Stat()), unix.EIO)
	}
	require.EqualValues(t, 10, must(os.Stat(m.getPath("f"))).Size())
	expectErrno(t, "fsync", later.Sync(), unix.EIO)
	expectRefusedRead(t, "a descriptor from before the report", earlier, 2)
	m.expectContent("f", "0123456789")
}

func writeLostRanges(t *testing.T, m *testMount) {
	writer := m.open("f", unix.O_RDWR)
	writeAt(t, writer, 2, "abc")
	writeAt(t, writer, 10, "de")
}

func TestReadsOfDroppedWritesFail(t *testing.T) {
	for _, fault := range []string{"refusal", "refusal and handover", "crash", "handover and crash"} {
		t.Run(fault, func(t *testing.T) {
			m, faults := startMountWithCommitFaults(t, "-supervise", "-timeout", "1s")
			m.write("f", "0123456789")
			earlier := m.open("f", unix.O_RDONLY)
			if strings.HasPrefix(fault, "refusal") {
				dropWrites(m, faults, func() { writeLostRanges(t, m) })
			} else {
				faults.refuseCommits(object.ErrOverloaded)
				writeLostRanges(t, m)
			}
			if strings.Contains(fault, "handover") {
				m.handOver()
			}
			if strings.Contains(fault, "crash") {
				m.crashWorker()
			}
			checkLostRanges(t, m, earlier)
		})
	}
}

func TestHandedOverWriteStaysReadableAfterCommit(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("f", "old")
	writer := m.open("f", unix.O_RDWR)
	writeAt(t, writer, 0, "new")
	m.handOver()
	expectRead(t, writer, 0, 3, "new")
	check(t, writer.Sync())
	m.crashWorker()
	expectRead(t, writer, 0, 3, "new")
}

func TestReadsOfWritesThatWriteBehindDroppedFail(t *testing.T) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	m.write("f", "0123456789")
	check(t, m.syncPath("f"))
	unblock := f.blockBatches()
	writer := m.open("f", unix.O_RDWR)
	writeAt(t, writer, 2, "abc")
	check(t, writer.Close())
	m.crashWorker()
	expectRefusedRead(t, "a new descriptor", m.open("f", unix.O_RDONLY), 2)
	unblock()
	expectErrno(t, "fsync", m.syncPath("f"), unix.EIO)
	check(t, getError(os.ReadFile(m.getPath("f"))))
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}

func TestReadsOfDroppedWritesFailAfterRestartOfMount(t *testing.T) {
	faults := new(commitFaults)
	configPath := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return faultyMetadata{metadata, faults}
	}}).WriteConfig(0)
	m := startMount(t, configPath, "-supervise", "-timeout", "1s")
	m.write("f", "0123456789")
	faults.refuseCommits(object.ErrOverloaded)
	writeLostRanges(t, m)
	check(t, m.process.Signal(unix.SIGTERM))
	m.waitForExit()
	restarted := exec.Command("/proc/self/exe", mountArgument, "-config", configPath, "-supervise", m.directory)
	output := must(restarted.StdoutPipe())
	check(t, restarted.Start())
	t.Cleanup(func() { _, _ = restarted.Process.Signal(unix.SIGTERM), restarted.Wait() })
	must(bufio.NewReader(output).ReadString('\n'))
	checkLostRanges(t, m, m.open("f", unix.O_RDONLY))
}

func TestNewerBytesEndLoss(t *testing.T) {
	m, faults := startMountWithCommitFaults(t)
	m.write("f", "0123456789")
	reader := m.open("f", unix.O_RDONLY)
	dropWrites(m, faults, func() { writeLostRanges(t, m) })
	writer := m.open("f", unix.O_WRONLY)
	writeAt(t, writer, 3, "x")
	expectRead(t, reader, 3, 1, "x")
	check(t, writer.Close())
	expectRead(t, reader, 3, 1, "x")
	expectRefusedRead(t, "the start of a range", reader, 2)
	expectRefusedRead(t, "the end of a range", reader, 4)
	m.write("f", "rewritten")
	m.expectContent("f", "rewritten")
}

func TestLogStaysReadableAfterDroppedWrites(t *testing.T) {
	m, faults := startMountWithCommitFaults(t)
	for _, flags := range []int{unix.O_WRONLY, unix.O_RDWR | unix.O_APPEND} {
		name := fmt.Sprint(flags)
		log := m.open(name, flags|unix.O_CREAT|unix.O_TRUNC)
		must(log.WriteString("first;"))
		check(t, log.Sync())
		dropWrites(m, faults, func() { must(log.WriteString("second;")) })
		m.expectContent(name, "first;")
	}
}

func TestDroppedWriteOfLockHolderRefusesOnlyItsDescriptor(t *testing.T) {
	m, faults := startMountWithCommitFaults(t)
	m.write("f", "old")
	holder := m.open("f", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_EX))
	faults.refuseCommits(object.ErrNoSpace)
	writeAt(t, holder, 0, "new")
	m.waitForEmptyWriteBuffers()
	faults.acceptCommits()
	require.Error(t, getError(readAt(holder, 0, 3)))
	_ = holder.Close()
	m.waitUntilUnfenced()
	m.expectContent("f", "old")
}

// applicationScript has one parent, which runs each line of its input in a new child and prints the child's result.
const applicationScript = `exec python3 -uc '
import os, signal, sys
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
for line in sys.stdin:
    if os.fork() == 0:
        descriptor = os.open("f", os.O_RDWR)
        try: print(eval(line))
        except OSError as error: print(error.errno)
        os._exit(0)
' `

func TestOnlyFsyncOfWritersApplicationEndsItsLoss(t *testing.T) {
	m, faults := startMountWithCommitFaults(t)
	m.write("f", "old")
	application := m.newShell(applicationScript)
	input, output := must(application.StdinPipe()), bufio.NewReader(must(application.StdoutPipe()))
	check(t, application.Start())
	t.Cleanup(func() { _, _ = unix.Kill(-application.Process.Pid, unix.SIGKILL), application.Wait() })
	runInChild := func(source string) string {
		must(fmt.Fprintln(input, source))
		return strings.TrimSpace(must(output.ReadString('\n')))
	}
	const read, eio = "os.read(descriptor, 3)", "5"
	faults.refuseCommits(object.ErrNoSpace)
	require.Equal(t, "3", runInChild(`os.write(descriptor, b"new")`))
	m.waitForEmptyWriteBuffers()
	faults.acceptCommits()

	expectErrno(t, "fsync of another process", m.syncPath("f"), unix.EIO)
	m.expectContent("f", "old")
	require.Equal(t, eio, runInChild(read), "read after the fsync of another process")
	require.Equal(t, eio, runInChild("os.fsync(descriptor)"))
	waitUntil(t, "the application reads the committed bytes", func() bool { return runInChild(read) == "b'old'" })
}
