package mount

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
)

// serveUntilRead is a worker with one file. At a read it dies inside a notification that waits
// for that read's page, unless isSuccessor.
func serveUntilRead(t *testing.T, isSuccessor bool) {
	var server *fusedevice.Server
	attributes := fuse.Attr{Mode: unix.S_IFREG | 0o644, Size: 1, Nlink: 1}
	handler := func(r *request) unix.Errno {
		switch {
		case r.Opcode == fusedevice.OpLookup:
			*fusedevice.AddOutput[fuse.EntryOut](r) = fuse.EntryOut{NodeId: 2, Attr: attributes}
		case r.Opcode == fusedevice.OpOpen:
			fusedevice.AddOutput[fuse.OpenOut](r)
		case r.Opcode != fusedevice.OpRead:
			return unix.ENOSYS
		case isSuccessor:
			r.Data = []byte("x")
		default:
			runtime.LockOSThread()
			threadID := uint32(unix.Gettid())
			go func() {
				for !callers.IsBlockedIn(threadID, unix.SYS_WRITEV) {
					time.Sleep(time.Millisecond)
				}
				_ = unix.Kill(os.Getpid(), unix.SIGKILL)
			}()
			server.GrowSize(r.NodeId, 1)
		}
		return 0
	}
	server = must(fusedevice.NewServer(os.NewFile(supervisor.WorkerDeviceDescriptor, "device"), time.Minute, handler))
	check(t, server.Serve())
}

func TestWorkerKilledInsideNotificationIsReplaced(t *testing.T) {
	const successorVariable = "TIERSTORE_TEST_SUCCESSOR"
	if os.Getenv(supervisor.WorkerVariable) != "" {
		serveUntilRead(t, os.Getenv(successorVariable) != "")
		return
	}
	skipWithoutFUSE(t)
	workers := make(chan *exec.Cmd, supervisor.MaxWorkerFailures)
	newWorker := func() *exec.Cmd {
		worker := exec.Command("/proc/self/exe", "-test.run", "^"+t.Name()+"$")
		if len(workers) > 0 {
			worker.Env = append(worker.Environ(), successorVariable+"=1")
		}
		workers <- worker
		return worker
	}
	ctx, cancel := context.WithCancel(context.Background())
	directory, mounted, done := t.TempDir(), make(chan struct{}), make(chan error, 1)
	config := Config{Client: clienttest.New(t), Logger: slog.Default(), mountPoint: directory}
	go func() {
		done <- supervisor.Run(ctx, config.getSupervision(), newWorker, func() { close(mounted) })
	}()
	defer func() {
		if t.Failed() {
			_ = unix.Unmount(directory, unix.MNT_FORCE|unix.MNT_DETACH)
		}
		cancel()
		check(t, <-done)
	}()
	<-mounted
	outputs := make(chan []byte, 1)
	go func() {
		output, _ := exec.Command("head", "-c1", filepath.Join(directory, "f")).CombinedOutput()
		outputs <- output
	}()
	waitUntil(t, "the read has ended", func() bool { return len(outputs) > 0 })
	// The kernel repeats a failed read-ahead.
	if output := string(<-outputs); output != "x" {
		t.Errorf("head printed %q, expected the successor's content", output)
	}
	processID := (<-workers).Process.Pid
	waitUntil(t, "the first worker has exited", func() bool { return unix.Kill(processID, 0) != nil })
}
