package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestDeadlockOfRecordLocksIsDetected(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "ab")
	// Each process holds one byte, and waits 2 s for the other's. Neither exits before both calls have ended.
	results := m.runShell(`python3 -uc '
import errno, fcntl, multiprocessing, os, signal
barrier = multiprocessing.Barrier(2)
def raise_timeout(*_): raise OSError(errno.ETIMEDOUT, "")
def lock_both(own, other):
    descriptor = os.open("f", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, own)
    barrier.wait()
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(2)
    try: fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, other)
    except OSError as error: os.write(1, errno.errorcode[error.errno].encode() + b";")
    signal.alarm(0)
    barrier.wait()
child = multiprocessing.get_context("fork").Process(target=lock_both, args=(0, 1))
child.start()
lock_both(1, 0)
child.join()'`)
	require.Regexp(t, `^(E(TIMEDOUT|DEADL\w+);){2}$`, results)
	expectedfailure.Run(t, "A deadlock of file locks hangs", func(t require.TestingT) { require.Contains(t, results, "EDEADL") })
}
