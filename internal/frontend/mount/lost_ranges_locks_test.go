package mount

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// fileFaultMetadata applies its faults only to the file f, so that locks keep working.
type fileFaultMetadata struct{ faultyMetadata }

func (m fileFaultMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if len(transaction.Mutations) > 0 && transaction.Mutations[0].Key == "f" {
		return m.faultyMetadata.Submit(ctx, transaction)
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestDroppedWriteOutlastsLockOfAncestor(t *testing.T) {
	for _, fault := range []string{"crash", "pause"} {
		t.Run(fault, func(t *testing.T) {
			faults := new(commitFaults)
			cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
				return fileFaultMetadata{faultyMetadata{metadata, faults}}
			}})
			m, other := startMount(t, cluster.WriteConfig(0), "-supervise"), startMount(t, cluster.WriteConfig(1))
			m.runShell("touch lock; printf old > f")
			application := m.newShell(applicationScript)
			input, output := must(application.StdinPipe()), bufio.NewReader(must(application.StdoutPipe()))
			check(t, application.Start())
			t.Cleanup(func() { _, _ = unix.Kill(-application.Process.Pid, unix.SIGKILL), application.Wait() })
			runInChild := func(source string) string {
				must(fmt.Fprintln(input, source))
				return strings.TrimSpace(must(output.ReadString('\n')))
			}
			const read, eio = "os.read(descriptor, 3)", "5"
			lock := m.open("lock", unix.O_RDWR)
			check(t, flock(lock, unix.LOCK_EX))
			faults.refuseCommits(object.ErrUnavailable)
			// The write's process goes on, so that no close commits it.
			require.Equal(t, "3", runInChild(`(print(os.write(descriptor, b"new")), signal.pause())`))
			if fault == "pause" {
				worker := &testMount{t: t, process: must(os.FindProcess(m.getStatistics().PID))}
				check(t, worker.takeOverLock(other, "lock").Close())
				m.waitForEmptyWriteBuffers()
			} else {
				m.crashWorker()
			}
			faults.acceptCommits()
			_ = lock.Close()
			m.waitUntilUnfenced()
			require.Equal(t, eio, runInChild(read), "read by the writer's application")
			m.expectContent("f", "old")
			require.Equal(t, eio, runInChild("os.fsync(descriptor)"))
			waitUntil(t, "the application reads the committed bytes", func() bool { return runInChild(read) == "b'old'" })
		})
	}
}
