package mount

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

const sqlitePendingByte = 1 << 30

func TestUnlockDuringCrashEndsFence(t *testing.T) {
	_ = unlockDuringCrash(t, 0, 0)
}

func TestUnlockOfLaterRangeSucceedsDuringCrash(t *testing.T) {
	check(t, unlockDuringCrash(t, sqlitePendingByte, 2))
}

func TestUnlockOfRecordDuringCrashReportsDroppedWrite(t *testing.T) {
	expectErrno(t, "unlock", unlockDuringCrash(t, 1, 0), unix.EIO)
	expectErrno(t, "unlock of the only range", unlockDuringCrash(t, sqlitePendingByte, 0), unix.EIO)
}

// unlockDuringCrash locks the bytes from start on, and returns the result of the unlock of length of them, or of all if
// length is zero. It expects that the unlock of any others fails, and that the fence has then ended.
func unlockDuringCrash(t *testing.T, start, length int64) (err error) {
	var isGated, isBlocked atomic.Bool
	gate := make(chan struct{})
	openGate := sync.OnceFunc(func() { close(gate) })
	defer openGate()
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return writeObservingMetadata{metadata, "f", func() {
			if isGated.Load() {
				isBlocked.Store(true)
				<-gate
			}
		}}
	}})
	m := startMount(t, cluster.WriteConfig(0), "-supervise", "-timeout", "1m")
	m.write("f", "old")
	holder := m.open("f", unix.O_RDWR)
	check(t, lockBytes(holder, unix.F_WRLCK, start, 0))
	isGated.Store(true)
	writeAt(t, holder, 0, "new")
	var unlock sync.WaitGroup
	unlock.Go(func() {
		err = callWithSignalsBlocked(func() error { return lockBytes(holder, unix.F_UNLCK, start, length) })
	})
	waitUntil(t, "the unlock commits the write", isBlocked.Load)
	m.crashWorker()
	openGate()
	unlock.Wait()
	if length > 0 {
		expectErrno(t, "unlock of the other bytes", lockBytes(holder, unix.F_UNLCK, 0, 0), unix.EIO)
	}
	check(t, os.Mkdir(m.getPath("d"), 0o755))
	return err
}
