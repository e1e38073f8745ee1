package mount

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startPausingScript returns once script has printed a line. resume ends its standard input, and returns
// the rest of its output.
func (m *testMount) startPausingScript(script string) (resume func() (string, error)) {
	job := m.newShell("export LC_ALL=C; exec 2>&1; " + script)
	input, output := must(job.StdinPipe()), bufio.NewReader(must(job.StdoutPipe()))
	check(m.t, job.Start())
	require.Equal(m.t, "ready\n", must(output.ReadString('\n')))
	return func() (string, error) {
		check(m.t, input.Close())
		return string(must(io.ReadAll(output))), job.Wait()
	}
}

func TestUnlockCommitsOpenRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	for index, testCase := range []struct {
		description      string
		lockType         int
		isOpenedEarlier  bool
		isLockFile       bool
		isReleaseByClose bool
		content          string
	}{
		{description: "the locked file", lockType: unix.LOCK_EX, isLockFile: true, content: "new"},
		{description: "a close", lockType: unix.LOCK_EX, isLockFile: true, isReleaseByClose: true, content: "new"},
		{description: "another file", lockType: unix.LOCK_EX, isOpenedEarlier: true, content: "new"},
		{description: "a truncation under a shared lock", lockType: unix.LOCK_SH},
	} {
		name, lockName := fmt.Sprint("f", index), fmt.Sprint("lock", index)
		if testCase.isLockFile {
			lockName = name
		}
		a.write(lockName, "")
		a.write(name, "old")
		holder, successor := a.open(lockName, unix.O_RDONLY), b.open(lockName, unix.O_RDONLY)
		reader := b.open(name, unix.O_RDONLY)
		var rewrite *os.File
		if testCase.isOpenedEarlier {
			rewrite = a.open(name, unix.O_WRONLY|unix.O_TRUNC)
		}
		check(t, flock(holder, testCase.lockType))
		if rewrite == nil {
			rewrite = a.open(name, unix.O_WRONLY|unix.O_TRUNC)
		}
		writeAt(t, rewrite, 0, testCase.content)
		if testCase.isReleaseByClose {
			check(t, holder.Close())
		} else {
			check(t, flock(holder, unix.LOCK_UN))
		}
		check(t, flock(successor, unix.LOCK_EX))
		require.Equal(t, testCase.content, must(readAt(reader, 0, 10)), testCase.description)
		check(t, rewrite.Close())
	}
}

func TestSharedUnlockCommitsOtherFiles(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > f")
	holder, data := a.open("lock", unix.O_RDONLY), a.open("f", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_SH))
	writeAt(t, data, 0, "new")
	check(t, flock(holder, unix.LOCK_UN))
	require.Zero(t, a.getStatistics().DirtyBytes)
	b.expectContent("f", "new")
}

func TestUnlockCommitsRewriteOfDescendantOnly(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old | tee descendant > sibling")
	// Each tee keeps its rewrite open until its input ends. Both are in the holder's process group.
	resume := a.startPausingScript(`exec 3> >(exec tee sibling > /dev/null); siblingID=$!
		(
			exec 9< lock; flock 9
			exec 4> >(exec tee descendant > /dev/null 9<&-); descendantID=$!
			printf new >&3; printf new >&4
			for id in $siblingID $descendantID; do
				until grep -qs 'pos:.3' /proc/$id/fdinfo/*; do sleep 0.01; done
			done
			flock -u 9; echo ready; cat
			exec 4>&-; wait $descendantID
		)
		exec 3>&-; wait $siblingID`)
	b.expectContent("descendant", "new")
	b.expectContent("sibling", "old")
	require.Empty(t, must(resume()))
	b.expectContent("sibling", "new")
}

func TestDescendantsAreFencedAfterWorkerCrash(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	for _, options := range []string{"", "--close"} {
		resume := m.startPausingScript("flock " + options + " lock" + options + " timeout 60 sh -c 'echo ready; read line; mkdir late'")
		m.crashWorkerWithLostWrite()
		m.handOver()
		m.crashWorker()
		message, err := resume()
		require.Error(t, err, options)
		require.Contains(t, message, "No locks available")
	}
	m.waitUntilUnfenced()
	m.runShell("mkdir late")
}

func TestOtherDescriptionOfLockedFileIsNoHolder(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.runShell("touch lock; printf old > export")
	a.open("lock", unix.O_RDONLY)
	unlock := a.startPausingScript("exec 9< lock; flock -s 9; echo ready; cat; flock -u 9")
	export := a.open("export", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, export, 0, "half")
	require.Empty(t, must(unlock()))
	b.expectContent("export", "old")
	check(t, export.Close())

	// The orphan has inherited the description, but is no descendant of its opener.
	resume := a.startPausingScript(`exec 9< lock 8<&0; flock -s 9
		setsid --fork sh -c 'echo ready; read line <&8; mkdir late; echo done' | cat`)
	a.crashWorkerWithLostWrite()
	a.handOver()
	a.runUnrelatedShell("printf data > unrelated")
	require.Contains(t, must(resume()), "No locks available")
}

func TestDetachedHolderIsFencedAfterItsOpenerReopensTheFile(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.runShell("touch lock")
	// The worker reports once its dispatcher, which stays alive, has replaced the descriptor.
	signals := t.TempDir()
	resume := m.startPausingScript(fmt.Sprintf(`cd %[1]s; mkfifo reopened done; cd -  >/dev/null; exec 9< lock 8<&0; flock 9
		setsid --fork sh -c 'read line < %[1]s/reopened; echo ready; read line <&8; mkdir late; echo > %[1]s/done'
		exec 9< lock; echo > %[1]s/reopened; read line < %[1]s/done`, signals))
	m.crashWorkerWithLostWrite()
	m.handOver()
	require.Contains(t, must(resume()), "No locks available")
}

func TestSecondDescriptionOfHolderMakesNoOtherProcessHolder(t *testing.T) {
	for _, call := range []string{"flock", "lockf"} {
		t.Run(call, func(t *testing.T) {
			a, b, _ := startMounts(t)
			b.runShell("touch lock; printf old > export")
			a.open("lock", unix.O_RDONLY)
			unlock := a.startPausingScript(fmt.Sprintf(`exec python3 -uc '
import fcntl, sys
first, second = open("lock"), open("lock")
fcntl.%[1]s(first, fcntl.LOCK_SH)
print("ready")
sys.stdin.read()
fcntl.%[1]s(first, fcntl.LOCK_UN)'`, call))
			export := a.open("export", unix.O_WRONLY|unix.O_TRUNC)
			writeAt(t, export, 0, "half")
			require.Empty(t, must(unlock()))
			b.expectContent("export", "old")
			check(t, export.Close())
		})
	}
}

func TestDetachedHolderIsFencedIfItsOpenerInheritedOtherDescription(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.runShell("touch lock")
	resume := m.startPausingScript(fmt.Sprintf(`mkfifo %[1]s/closed %[1]s/done; exec 7< lock 8<&0; (exec 9< lock; flock 9
		setsid --fork sh -c 'read line < %[1]s/closed; echo ready; read line <&8; mkdir late; echo > %[1]s/done' 7<&-
		exec 9<&-; echo > %[1]s/closed; read line < %[1]s/done); true`, t.TempDir()))
	m.crashWorkerWithLostWrite()
	m.handOver()
	require.Contains(t, must(resume()), "No locks available")
}

func TestDetachedHolderOfDaemonIsFenced(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.runShell("touch lock")
	resume := m.startPausingScript(fmt.Sprintf(`mkfifo %[1]s/closed %[1]s/done; exec 7< lock 8<&0; setsid --fork sh -c "exec 9< lock; flock 9
		setsid --fork sh -c 'read line < %[1]s/closed; echo ready; read line <&8; mkdir late; echo > %[1]s/done' 7<&-
		exec 9<&-; echo > %[1]s/closed; read line < %[1]s/done" | cat`, t.TempDir()))
	m.crashWorkerWithLostWrite()
	m.handOver()
	require.Contains(t, must(resume()), "No locks available")
}

func TestUnlockOfDescriptionLockCommitsWritesOfDetachedHolder(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > f")
	resume := a.startPausingScript(`exec 7< lock; python3 -uc '
import fcntl, os, struct, sys
def set_lock(kind): fcntl.fcntl(lock, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", kind, 0, 0, 0, 0))
lock = os.open("lock", os.O_RDWR)
set_lock(fcntl.F_WRLCK)
closed_reader, closed_writer = os.pipe()
exit_reader, exit_writer = os.pipe()
if os.fork():
    os.wait()
    os.close(lock)
    os.write(closed_writer, b"x")
    os.close(exit_writer)
    os.read(exit_reader, 1)
    sys.exit()
os.setsid()
if os.fork(): os._exit(0)
os.close(7)
os.read(closed_reader, 1)
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"new")
set_lock(fcntl.F_UNLCK)
print("ready")
sys.stdin.read()'; true`)
	b.expectContent("f", "new")
	require.Empty(t, must(resume()))
}

func TestTruncationBeforeLockHidesNoLockedUpdate(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf 7 > existing")
	locks := []*os.File{a.open("lock", unix.O_RDONLY), b.open("lock", unix.O_RDONLY)}
	for _, name := range []string{"new", "existing"} {
		const flags = unix.O_RDWR | unix.O_CREAT | unix.O_TRUNC
		first, second := a.open(name, flags), b.open(name, flags)
		check(t, flock(locks[0], unix.LOCK_EX))
		expectRead(t, first, 0, 10, "")
		writeAt(t, first, 0, "1")
		check(t, flock(locks[0], unix.LOCK_UN))
		check(t, flock(locks[1], unix.LOCK_EX))
		expectRead(t, second, 0, 10, "1")
		check(t, flock(locks[1], unix.LOCK_UN))
		_ = second.Close()
		b.expectContent(name, "1")
	}
}

func TestFstatUnderUnrelatedLockCommitsNoPartialRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf 'old;' > f")
	lock, rewrite := a.open("lock", unix.O_RDONLY), a.open("f", unix.O_RDWR|unix.O_TRUNC)
	must(rewrite.WriteString("first;"))
	appending := b.open("f", unix.O_WRONLY|unix.O_APPEND)
	must(appending.WriteString("appended;"))
	check(t, appending.Close())
	check(t, flock(lock, unix.LOCK_EX))
	must(rewrite.Stat())
	b.expectContent("f", "old;appended;")
	must(rewrite.WriteString("second;"))
	check(t, rewrite.Close())
	b.expectContent("f", "first;second;appended;")
}

func TestFstatUnderLockHidesNoLockedUpdate(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > f")
	lock, rewrite := a.open("lock", unix.O_RDONLY), a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	b.write("f", "Ada")
	check(t, flock(lock, unix.LOCK_EX))
	require.EqualValues(t, len("Ada"), must(rewrite.Stat()).Size())
	check(t, rewrite.Close())
	b.expectContent("f", "Ada")
}

func TestReadUnderLockFailsIfRewriteWouldEraseLockedUpdate(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > f")
	lock, rewrite := a.open("lock", unix.O_RDONLY), a.open("f", unix.O_RDWR|unix.O_TRUNC)
	writeAt(t, rewrite, 0, "header")
	b.write("f", "Ada")
	check(t, flock(lock, unix.LOCK_EX))
	expectErrno(t, "read after a truncation that was not committed", getError(readAt(rewrite, 0, 10)), unix.ESTALE)
	_ = rewrite.Close()
	b.expectContent("f", "Ada")
}

func TestUnlockWithOpenRewriteOutlastsSignals(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > f")
	// The thread keeps the process from being idle, and the kernel restarts the unlock after each signal.
	resume := a.startPausingScript(`exec timeout -s KILL 60 python3 -uc '
import fcntl, os, signal, sys, threading
def spin():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    while True: pass
lock = os.open("lock", os.O_RDONLY)
fcntl.flock(lock, fcntl.LOCK_EX)
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"new")
threading.Thread(target=spin, daemon=True).start()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
fcntl.flock(lock, fcntl.LOCK_UN)
signal.setitimer(signal.ITIMER_REAL, 0)
print("ready")
sys.stdin.read()'`)
	b.expectContent("f", "new")
	require.Empty(t, must(resume()))
}
