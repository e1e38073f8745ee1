package mount

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// pauseProcess returns once every thread of the mount's process has stopped.
//
// The mount sends requests to itself, such as the FLUSH for a copy of a caller's descriptor. A thread that
// waits for such a reply cannot stop, and the stopped threads cannot reply, so wait4 would never report
// the stop. The process is therefore resumed until it can be stopped outside such a request.
func (m *testMount) pauseProcess() {
	m.t.Helper()
	waitUntil(m.t, "every thread of the mount has stopped", func() bool {
		check(m.t, m.process.Signal(unix.SIGSTOP))
		for deadline := time.Now().Add(100 * time.Millisecond); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if !slices.ContainsFunc(must(procfs.AllThreads(m.process.Pid)), isThreadActive) {
				return true
			}
		}
		check(m.t, m.process.Signal(unix.SIGCONT))
		return false
	})
}

// isThreadActive reports whether thread has neither stopped nor exited.
func isThreadActive(thread procfs.Proc) bool {
	stat, err := thread.Stat()
	return err == nil && stat.State != "T"
}

func TestPauseOfProcessThatWaitsForItself(t *testing.T) {
	fifoPath := filepath.Join(t.TempDir(), "fifo")
	check(t, unix.Mkfifo(fifoPath, 0o600))
	// The second thread cannot stop until its child has opened the FIFO, which the first permits only after a SIGCONT.
	command := exec.Command("python3", "-uc", `
import ctypes, os, signal, sys, threading, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])
libc, actions = ctypes.CDLL(None), ctypes.create_string_buffer(1024)
libc.posix_spawn_file_actions_init(actions)
libc.posix_spawn_file_actions_addopen(actions, 0, sys.argv[1].encode(), os.O_RDONLY, 0)
spawner = threading.Thread(target=libc.posix_spawn, args=(None, b"/bin/true", actions, None, (ctypes.c_char_p * 2)(b"true"), None))
spawner.start()
while ") D " not in open(f"/proc/self/task/{spawner.native_id}/stat").read() or not open(f"/proc/self/task/{spawner.native_id}/children").read():
    time.sleep(0.001)
print(); signal.sigwait([signal.SIGCONT]); os.open(sys.argv[1], os.O_WRONLY); signal.pause()`, fifoPath)
	command.SysProcAttr = &unix.SysProcAttr{Setpgid: true}
	output := bufio.NewReader(must(command.StdoutPipe()))
	check(t, command.Start())
	t.Cleanup(func() { _, _ = unix.Kill(-command.Process.Pid, unix.SIGKILL), command.Wait() })
	must(output.ReadString('\n'))
	(&testMount{t: t, process: command.Process}).pauseProcess()
	check(t, unix.Waitid(unix.P_PID, command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
}
