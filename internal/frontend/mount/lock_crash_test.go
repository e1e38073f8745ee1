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

func TestWorkerCrashFencesOnlyHolderWhoseOpenerThreadHasExited(t *testing.T) {
	for _, function := range []string{"lockf", "flock"} {
		m := startSiteMounts(t, 1, "-supervise")[0]
		m.write("f", "old")
		resume := m.startLockHolder("fcntl." + function + "(descriptor, fcntl.LOCK_SH)")
		if function == "lockf" {
			// The holder of a process lock is identified even beside a description whose opener is unknown.
			m.startLockHolder("")
		}
		m.crashWorker()
		opened := m.open("f", unix.O_RDWR)
		check(t, unix.FcntlFlock(opened.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK, Start: 100, Len: 1}))
		expectRead(t, opened, 0, 3, "old")
		writeAt(t, opened, 0, "new")
		check(t, opened.Sync())
		require.Equal(t, "No locks available;No locks available;\n", resume())
		m.expectAbsent("late")
	}
}
