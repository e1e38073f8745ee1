package mount

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// expectLocked asks on behalf of an open file description, which conflicts with its own process.
func expectLocked(t *testing.T, observer *os.File, event string, expected bool) {
	t.Helper()
	query := unix.Flock_t{Type: unix.F_WRLCK}
	check(t, unix.FcntlFlock(observer.Fd(), unix.F_OFD_GETLK, &query))
	actual := query.Type != unix.F_UNLCK
	if actual != expected {
		t.Errorf("after %s the file is locked: %t, expected %t", event, actual, expected)
	}
}

func TestCloseOfEarlierReadOnlyDescriptorFreesLocks(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	for name, closeOne := range map[string]func(name string, reader, duplicate *os.File){
		"the close of the original": func(_ string, reader, _ *os.File) { check(t, reader.Close()) },
		"the close of a duplicate":  func(_ string, _, duplicate *os.File) { check(t, duplicate.Close()) },
		"a close and an open": func(name string, reader, _ *os.File) {
			check(t, reader.Close())
			m.open(name, unix.O_RDONLY)
		},
	} {
		m.write(name, "content")
		reader, writer := m.open(name, unix.O_RDONLY), m.open(name, unix.O_RDWR)
		duplicate := os.NewFile(uintptr(must(unix.FcntlInt(reader.Fd(), unix.F_DUPFD_CLOEXEC, 0))), name)
		defer duplicate.Close()
		check(t, lockBytes(writer, unix.F_WRLCK, 0, 1))
		check(t, lockBytes(writer, unix.F_RDLCK, 5, 1))
		expectLocked(t, writer, "the lock", true)
		closeOne(name, reader, duplicate)
		expectLocked(t, writer, name, false)
		check(t, lockBytes(writer, unix.F_WRLCK, 0, 0))
		expectLocked(t, writer, name+" and a new lock", true)
	}
}

func TestUnrelatedClosesFreeNoLock(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "content")
	check(t, os.Mkdir(a.getPath(".txn/t"), 0o700))
	a.open("f", unix.O_RDONLY)
	writer := a.open("f", unix.O_RDWR)
	unrelated := map[string]*os.File{
		"an O_PATH descriptor": a.open("f", unix.O_PATH),
		"a view's descriptor":  a.open(".txn/t/f", unix.O_RDONLY),
		"another mount's":      b.open("f", unix.O_RDONLY),
	}
	check(t, lockBytes(writer, unix.F_WRLCK, 0, 0))
	for name, opened := range unrelated {
		check(t, opened.Close())
		expectLocked(t, writer, "the close of "+name, true)
	}
	a.runShell("cat f")
	expectLocked(t, writer, "a child's closes", true)
}

func TestLockOutlivesFirstThreadOfItsProcess(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "content")
	const program = `
import ctypes, fcntl, os, sys, threading, time
fcntl.lockf(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_SH)
def report_exit():
    while "State:\tZ" not in open("/proc/self/status").read():
        time.sleep(0.001)
    os.write(1, b"exited\n")
    os.read(0, 1)
    os._exit(0)
threading.Thread(target=report_exit).start()
ctypes.CDLL(None).pthread_exit(None)`
	command := exec.Command("python3", "-c", program, m.getPath("f"))
	input, output := must(command.StdinPipe()), must(command.StdoutPipe())
	check(t, command.Start())
	check(t, getError(bufio.NewReader(output).ReadString('\n')))
	observer := m.open("f", unix.O_RDWR)
	expectLocked(t, observer, "the exit of the first thread", true)
	check(t, input.Close())
	check(t, command.Wait())
	expectLocked(t, observer, "the exit of the process", false)
}

func TestWritesAreCommittedBeforeTheirLockPassesOn(t *testing.T) {
	a, b, _ := startMounts(t)
	for name, writeUnderLock := range map[string]func(reader, writer *os.File){
		"fcntl lock and a close": func(reader, writer *os.File) {
			check(t, lockBytes(writer, unix.F_WRLCK, 0, 0))
			writeAt(t, writer, 0, "new")
			check(t, reader.Close())
			expectLocked(t, writer, "the close", false)
		},
		"flock and a close": func(reader, writer *os.File) {
			check(t, flock(reader, unix.LOCK_EX))
			writeAt(t, writer, 0, "new")
			check(t, reader.Close())
			check(t, flock(writer, unix.LOCK_EX))
		},
		"separate lock file": func(_, writer *os.File) {
			lockFile := a.open("lock", unix.O_RDWR|unix.O_CREAT)
			check(t, flock(lockFile, unix.LOCK_EX))
			check(t, writer.Truncate(0))
			writeAt(t, writer, 0, "new")
			check(t, flock(lockFile, unix.LOCK_UN))
		},
	} {
		a.write(name, "old")
		writeUnderLock(a.open(name, unix.O_RDONLY), a.open(name, unix.O_RDWR))
		b.expectContent(name, "new")
	}
}

func TestClosedLockIsFreeAlthoughItsMountIsLate(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("f", "content")
	// The close of this read-only descriptor does not wait for its mount.
	holder, successor := a.open("f", unix.O_RDONLY), b.open("f", unix.O_RDONLY)
	check(t, flock(holder, unix.LOCK_EX))
	expectErrno(t, "lock before the close", flock(successor, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	a.pauseProcess()
	resumed := make(chan error)
	time.AfterFunc(700*time.Millisecond, func() { resumed <- a.process.Signal(unix.SIGCONT) })
	check(t, errors.Join(holder.Close(), flock(successor, unix.LOCK_EX|unix.LOCK_NB), <-resumed))
}

func TestClosedLockIsFreeOnBusyMount(t *testing.T) {
	const threadCount, roundCount = 8, 300
	m := startSiteMounts(t, 1)[0]
	var threads sync.WaitGroup
	for index := range threadCount {
		name := strconv.Itoa(index)
		m.write(name, "content")
		threads.Go(func() {
			holder := must(os.Open(m.getPath(name)))
			for round := range roundCount {
				successor := must(os.Open(m.getPath(name)))
				err := errors.Join(holder.Close(), flock(successor, unix.LOCK_EX|unix.LOCK_NB))
				if err != nil {
					t.Errorf("lock of file %s after close %d: %v", name, round, err)
				}
				holder = successor
			}
			must(0, holder.Close())
		})
	}
	threads.Wait()
}

func TestClosedLockIsFreeBehindManyReleases(t *testing.T) {
	const descriptorCount = 10_000
	a, b, _ := startMounts(t)
	a.runShell("touch f; mkdir other")
	holder := a.open("f", unix.O_RDONLY)
	check(t, flock(holder, unix.LOCK_EX))
	var others []*os.File
	for range descriptorCount {
		others = append(others, a.open("other", unix.O_RDONLY))
	}
	local, remote := a.open("f", unix.O_RDONLY), b.open("f", unix.O_RDONLY)
	expectErrno(t, "lock before the close", flock(remote, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
	// The mount cannot reach its own mount point either.
	if os.Getuid() == 0 {
		check(t, unix.Mount("tmpfs", a.directory, "tmpfs", 0, ""))
		defer func() { check(t, unix.Unmount(a.directory, 0)) }()
	}
	a.pauseProcess()
	for _, opened := range append(others, holder) {
		check(t, opened.Close())
	}
	resumed := make(chan error)
	time.AfterFunc(100*time.Millisecond, func() { resumed <- a.process.Signal(unix.SIGCONT) })
	check(t, errors.Join(flock(local, unix.LOCK_SH|unix.LOCK_NB), <-resumed, flock(remote, unix.LOCK_SH|unix.LOCK_NB)))
}
