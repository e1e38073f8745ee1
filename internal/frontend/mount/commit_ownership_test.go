package mount

import (
	"context"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// stalledMetadata leaves commits without an answer while gate is locked.
type stalledMetadata struct {
	object.Metadata
	gate         *sync.RWMutex
	stalledCount *atomic.Int64
}

func (m stalledMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	m.stalledCount.Add(1)
	m.gate.RLock()
	defer m.gate.RUnlock()
	m.stalledCount.Add(-1)
	return m.Metadata.Submit(ctx, transaction)
}

func TestKilledCallerKeepsAppendsOfOtherProcess(t *testing.T) {
	for _, call := range []string{"os.read(3, 100)", "os.fsync(3)", `os.chmod("log", 0o640)`, `os.write(os.open("log", os.O_WRONLY | os.O_APPEND | os.O_DSYNC), b"x")`} {
		t.Run(call, func(t *testing.T) {
			var gate sync.RWMutex
			var stalledCount atomic.Int64
			cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
				return stalledMetadata{metadata, &gate, &stalledCount}
			}})
			m := startMount(t, cluster.WriteConfig(0), "-timeout", "1m")
			m.write("log", "start;")
			caller := m.newShell(`exec 3<log python3 -uc 'import os; print(); input(); ` + call + `'`)
			input, output := must(caller.StdinPipe()), must(caller.StdoutPipe())
			check(t, caller.Start())
			must(output.Read(make([]byte, 1)))
			log := m.open("log", unix.O_WRONLY|unix.O_APPEND)
			gate.Lock()
			resume := sync.OnceFunc(gate.Unlock)
			defer resume()
			must(log.WriteString("during;"))
			must(input.Write([]byte("\n")))
			waitUntil(t, "a commit is in flight", func() bool { return stalledCount.Load() > 0 })
			check(t, caller.Process.Kill())
			require.Error(t, caller.Wait())
			resume()
			must(log.WriteString("after;"))
			check(t, log.Sync())
			m.expectContent("log", "start;during;after;")
		})
	}
}

func TestHandledSignalDoesNotCancelCommit(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	for name, commit := range map[string]func(*os.File) error{"close": (*os.File).Close, "fsync": (*os.File).Sync} {
		m, faults := startMountWithCommitFaults(t, "-timeout", "1m")
		writer := m.open(name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		writeAt(t, writer, 0, "new")
		faults.refuseCommits(object.ErrUnavailable)
		stop := runUntilStopped(t, func() error {
			time.Sleep(10 * time.Millisecond)
			// The Go runtime handles this signal, and does nothing.
			return unix.Tgkill(unix.Getpid(), threadID, unix.SIGALRM)
		})
		time.AfterFunc(2*fusedevice.InterruptDelay, faults.acceptCommits)
		err := commit(writer)
		stop()
		check(t, err)
		m.expectContent(name, "new")
	}
}

func TestKilledReaderKeepsUploadOfOtherProcess(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	m := startMount(t, cluster.WriteConfig(0), "-timeout", "1m")
	m.write("f", "old")
	reader := m.newShell(`exec 3<f python3 -uc 'import os, signal; print(); input(); signal.setitimer(signal.ITIMER_REAL, 0.1); os.pread(3, 10, 0)'`)
	input, output := must(reader.StdinPipe()), must(reader.StdoutPipe())
	check(t, reader.Start())
	must(output.Read(make([]byte, 1)))
	writer, content := m.open("f", unix.O_WRONLY), strings.Repeat("n", 2<<20)
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	cluster.Storage.BeforeTransfer.Store(new(func(bool) error { //nolint:unparam // The hook has this type.
		<-resumed
		return nil
	}))
	writeAt(t, writer, 0, content)
	must(input.Write([]byte("\n")))
	require.Error(t, reader.Wait())
	resume()
	check(t, writer.Close())
	m.expectContent("f", content)
}

func TestUnlockReportsDroppedWrites(t *testing.T) {
	faults := new(commitFaults)
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return faultyPatches{faultyMetadata{metadata, faults}}
	}})
	m, other := startMount(t, cluster.WriteConfig(0), "-timeout", "1s"), startMount(t, cluster.WriteConfig(1))
	m.runShell("touch lock; printf old > data")
	lock, data := m.open("lock", unix.O_RDWR), m.open("data", unix.O_WRONLY)
	check(t, flock(lock, unix.LOCK_EX))
	// The write-back keeps the buffer after this error.
	faults.refuseCommits(object.ErrOverloaded)
	writeAt(t, data, 0, "new")
	require.Error(t, flock(lock, unix.LOCK_UN))
	faults.acceptCommits()
	check(t, flock(other.open("lock", unix.O_RDWR), unix.LOCK_EX))
}

func TestFsyncAfterCrashDoesNotDenyBackgroundCommit(t *testing.T) {
	m, faults := startMountWithCommitFaults(t, "-supervise")
	m.write("log", "")
	log := m.open("log", unix.O_WRONLY|unix.O_APPEND)
	must(log.WriteString("first;"))
	m.expectContent("log", "first;")
	m.crashWorker()
	faults.refuseCommits(object.ErrNoSpace)
	must(log.WriteString("second;"))
	expectErrno(t, "fsync", log.Sync(), unix.EIO)
}
