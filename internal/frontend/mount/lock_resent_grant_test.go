package mount

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// The grant of a downgrade precedes its commit, which lets the test crash the worker between the grant and the reply.
func TestLockThatWasGrantedBeforeCrashSucceeds(t *testing.T) {
	var isGated, isBlocked atomic.Bool
	gate := make(chan struct{})
	openGate := sync.OnceFunc(func() { close(gate) })
	defer openGate()
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return writeObservingMetadata{metadata, lockTablePrefix, func() {
			if isGated.CompareAndSwap(true, false) {
				isBlocked.Store(true)
				<-gate
			}
		}}
	}})
	m, other := startMount(t, cluster.WriteConfig(0), "-supervise", "-timeout", "1m"), startMount(t, cluster.WriteConfig(1))
	m.write("f", "")
	// The other mount's lock rules out a delegation.
	remote, holder := other.open("f", unix.O_RDWR), m.open("f", unix.O_RDWR)
	check(t, lockBytes(remote, unix.F_WRLCK, 5, 1))
	check(t, lockBytes(holder, unix.F_WRLCK, 0, 1))
	isGated.Store(true)
	result := make(chan error, 1)
	go func() {
		result <- callWithSignalsBlocked(func() error { return lockBytes(holder, unix.F_RDLCK, 0, 1) })
	}()
	waitUntil(t, "the downgrade is being published", isBlocked.Load)
	m.crashWorker()
	openGate()
	require.NoError(t, <-result)
	expectErrno(t, "conflicting lock", lockBytes(remote, unix.F_WRLCK, 0, 1), unix.EAGAIN)
	check(t, lockBytes(holder, unix.F_UNLCK, 0, 1))
	check(t, lockBytes(remote, unix.F_WRLCK, 0, 1))
}
