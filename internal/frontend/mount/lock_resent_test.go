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
	check(t, flock(holder, unix.LOCK_EX))
	isGated.Store(true)
	writeAt(t, holder, 0, "new")
	var unlock sync.WaitGroup
	unlock.Go(func() { _ = callWithSignalsBlocked(func() error { return flock(holder, unix.LOCK_UN) }) })
	waitUntil(t, "the unlock commits the write", isBlocked.Load)
	m.crashWorker()
	openGate()
	unlock.Wait()
	check(t, os.Mkdir(m.getPath("d"), 0o755))
}
