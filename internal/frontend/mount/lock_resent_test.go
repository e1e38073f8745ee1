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

func TestUnlockDuringCrashEndsFence(t *testing.T) {
	_ = unlockDuringCrash(t, 0)
}

func TestUnlockOfLaterRangeSucceedsDuringCrash(t *testing.T) {
	const sqlitePendingByte = 1 << 30
	check(t, unlockDuringCrash(t, sqlitePendingByte))
}

func TestUnlockOfRecordDuringCrashReportsDroppedWrite(t *testing.T) {
	expectErrno(t, "unlock", unlockDuringCrash(t, 1), unix.EIO)
}

// unlockDuringCrash returns the result of the unlock of the bytes from start on, and expects that it ends the fence.
func unlockDuringCrash(t *testing.T, start int64) (err error) {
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
		err = callWithSignalsBlocked(func() error { return lockBytes(holder, unix.F_UNLCK, start, 0) })
	})
	waitUntil(t, "the unlock commits the write", isBlocked.Load)
	m.crashWorker()
	openGate()
	unlock.Wait()
	check(t, os.Mkdir(m.getPath("d"), 0o755))
	return err
}
