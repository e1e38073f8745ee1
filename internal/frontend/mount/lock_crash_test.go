package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openInExitedThread is Python code that sets descriptor to an open of f by a thread that has exited.
const openInExitedThread = `
import fcntl, os, threading, time
def open_file():
    global descriptor
    descriptor = os.open("f", os.O_RDWR)
(thread := threading.Thread(target=open_file)).start()
while os.path.exists(f"/proc/self/task/{thread.native_id}"): time.sleep(0.01)
`

// startLockHolder runs the Python statement lockCall after openInExitedThread. resume returns the results of a read and a commit.
func (m *testMount) startLockHolder(lockCall string) (resume func() string) {
	return m.startJob(`exec python3 -uc '` + openInExitedThread + lockCall + `
print(); input()
for call in lambda: open("f").read(), lambda: os.mkdir("late"):
    try: print(call(), end=";")
    except OSError as error: print(error.strerror, end=";")
print()'`)
}

func TestWorkerCrashFencesHolderWhoseOpenerThreadHasExited(t *testing.T) {
	for _, function := range []string{"lockf", "flock"} {
		m := startSiteMounts(t, 1, "-supervise")[0]
		m.write("f", "old")
		resume := m.startLockHolder("fcntl." + function + "(descriptor, fcntl.LOCK_SH)")
		m.crashWorkerWithLostWrite()
		m.runUnrelatedShell("printf new > unrelated")
		require.Equal(t, "No locks available;No locks available;\n", resume())
		m.expectAbsent("late")
	}
}

// startDetachedJob has a launcher pass its flock of f to a job in another session that is not its descendant. The launcher
// then has only a second description of f, on which it runs secondCall. resume returns the results of the job's read and commit.
func (m *testMount) startDetachedJob(secondCall string) (resume func() string) {
	return m.startLockHolder(`fcntl.flock(descriptor, fcntl.LOCK_EX)
(start_reader, start_writer), (exit_reader, exit_writer) = os.pipe(), os.pipe()
if os.fork():
    os.wait(); os.close(exit_writer); os.close(descriptor)
    (thread := threading.Thread(target=open_file)).start()
    while os.path.exists(f"/proc/self/task/{thread.native_id}"): time.sleep(0.01)
    ` + secondCall + `
    os.write(start_writer, b"x"); os.read(exit_reader, 1); os._exit(0)
if os.fork(): os._exit(0)
os.setsid(); os.read(start_reader, 1)`)
}

func TestWorkerCrashFencesJobWhoseLauncherHasOtherLostDescriptor(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("f", "old")
	resume := m.startDetachedJob("fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 100)")
	m.crashWorkerWithLostWrite()
	require.Contains(t, resume(), ";No locks available;\n")
	m.expectAbsent("late")
}

func TestLostLockFencesJobWhoseLauncherHasPathDescriptor(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	resume := a.startDetachedJob(`os.close(descriptor); os.open("f", os.O_PATH)`)
	a.takeOverLock(b, "f")
	require.Equal(t, "No locks available;No locks available;\n", resume())
}

func TestLostLockFailsReadOfJobWhoseLauncherHasOtherDescriptor(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	resume := a.startDetachedJob("pass")
	a.takeOverLock(b, "f")
	require.Equal(t, "No locks available;No locks available;\n", resume())
}

func TestWorkerCrashFencesNoProcessBesideTwoHolders(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("f", "old")
	for range 2 {
		m.startLockHolder("fcntl.flock(descriptor, fcntl.LOCK_SH)")
	}
	m.crashWorker()
	m.open("f", unix.O_RDONLY)
	check(t, unix.Mkdir(m.getPath("unrelated"), 0o755))
}

func TestUpgradeAfterWorkerCrashFencesOnlyHolder(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("f", "old")
	m.startLockHolder("fcntl.lockf(descriptor, fcntl.LOCK_SH)")
	m.crashWorker()
	m.expectContent("f", "old")
	m.handOver()
	expectRead(t, m.open("f", unix.O_RDONLY), 0, 3, "old")
}
