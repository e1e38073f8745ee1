package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// newCalls returns one call of each kind that needs the store, on names that end
// in suffix. The directory d and the file d/f must exist.
func newCalls(m *testMount, suffix string) map[string]func() error {
	directory, opened := int(m.open("d", unix.O_PATH).Fd()), m.open("d/f", unix.O_RDWR|unix.O_APPEND|unix.O_SYNC)
	view := m.begin(suffix)
	control := view.open(".ctl", unix.O_WRONLY)
	view.write("d/view"+suffix, "x")
	return map[string]func() error{
		"stat":      func() error { return getError(os.Stat(m.getPath("d/f"))) },
		"fstat":     func() error { return getError(opened.Stat()) },
		"read":      func() error { return getError(readAt(opened, 0, 10)) },
		"write":     func() error { return getError(unix.Write(int(opened.Fd()), []byte("x"))) },
		"fchmod":    func() error { return errors.Join(opened.Chmod(0o600), opened.Sync()) },
		"flock":     func() error { return flock(opened, unix.LOCK_SH) },
		"readdir":   func() error { return getError(os.ReadDir(m.getPath("d"))) },
		"create":    func() error { return os.WriteFile(m.getPath("d/file"+suffix), nil, 0o644) },
		"mkdirat":   func() error { return unix.Mkdirat(directory, "directory"+suffix, 0o755) },
		"symlinkat": func() error { return unix.Symlinkat("f", directory, "link"+suffix) },
		"commit":    func() error { return getError(control.WriteString("commit")) },
	}
}

// callWithSignalsBlocked keeps SIGCHLD and the Go runtime's SIGURG from
// interrupting call, so that EINTR can only be an error of the mount.
func callWithSignalsBlocked(call func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGURG-1)
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous); err != nil {
		return err
	}
	return errors.Join(call(), unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
}

// TestCallsEndDuringOutage queues 40 calls of each kind, most of them behind one
// lock in the kernel. With one timeout each they would need over 10 minutes.
func TestCallsEndDuringOutage(t *testing.T) {
	const timeout, callerCount = 2 * time.Second, 40
	cluster := localclustertest.Start(t, localcluster.Options{})
	for _, action := range []string{localcluster.ActionPause, localcluster.ActionPartition, localcluster.ActionKill} {
		t.Run(action, func(t *testing.T) {
			m := startMount(t, cluster.GetSiteOnlyConfigPath(0), "-prefix", action, "-timeout", timeout.String())
			m.runShell("mkdir d; echo content > d/f")
			var callers []map[string]func() error
			for index := range callerCount {
				callers = append(callers, newCalls(m, fmt.Sprint(index)))
			}
			localclustertest.InjectFault(t, cluster, action, "site:0")
			waitUntil(t, "the site refuses reads", func() bool { return callers[0]["read"]() != nil })
			start := time.Now()
			var group sync.WaitGroup
			for _, calls := range callers {
				for name, call := range calls {
					group.Go(func() {
						errno, _ := errors.AsType[unix.Errno](callWithSignalsBlocked(call))
						if !slices.Contains([]unix.Errno{unix.EHOSTUNREACH, unix.EBUSY, unix.EIO, unix.ENOLCK}, errno) {
							t.Errorf("%s returned errno %d (%v), expected a documented one for an outage", name, errno, errno)
						}
					})
				}
			}
			group.Wait()
			if elapsed := time.Since(start); elapsed > callerCount/4*timeout {
				t.Errorf("the calls ended after %v, so they waited for each other's timeouts of %v", elapsed, timeout)
			} else {
				t.Logf("the calls ended after %v", elapsed)
			}
			check(t, cluster.Heal(t.Context()))
			waitUntil(t, "an old descriptor reads again", func() bool { return callers[0]["read"]() == nil })
		})
	}
}

// TestSignalEndsCallDuringOutage would fail if only the deadline ended a call.
func TestSignalEndsCallDuringOutage(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{})
	m := startMount(t, cluster.GetSiteOnlyConfigPath(0), "-timeout", "1h")
	m.runShell("mkdir d; echo content > d/f")
	scripts := []string{`cat "$0/d/f"`, `ls "$0/d"`, `mkdir "$0/e"`, "cat <&3", "sh -c 'echo x >&3'", "flock 3", `stat -f "$0"`}
	outputs, inputs := make([]chan string, len(scripts)), make([]*os.File, len(scripts))
	for index, script := range scripts {
		// Each caller has a mount of its own, because the kernel ignores signals
		// while a call waits for a directory's lock.
		own := startMount(t, cluster.GetSiteOnlyConfigPath(0), "-timeout", "1h")
		command := own.newShell("exec 3<>d/f; cd /; echo > \"$1\"; read; timeout 0.2 " + script + " >/dev/null 2>&1 || echo $?")
		readyPath := t.TempDir() + "/ready"
		command.Args, outputs[index] = append(command.Args, readyPath), make(chan string, 1)
		inputs[index] = must(command.StdinPipe()).(*os.File)
		go func(command *exec.Cmd) {
			output, _ := command.Output()
			outputs[index] <- string(output)
		}(command)
		waitUntil(t, "the script has opened its file", func() bool { return getError(os.Stat(readyPath)) == nil })
	}
	localclustertest.InjectFault(t, cluster, localcluster.ActionPause, "site:0")
	time.Sleep(100 * time.Millisecond)
	for _, input := range inputs {
		must(input.WriteString("\n"))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for index, script := range scripts {
		select {
		case status := <-outputs[index]:
			if status != "124\n" {
				t.Errorf("script %q printed %q, expected status 124", script, status)
			}
		case <-ctx.Done():
			t.Errorf("script %q has ignored its signal", script)
		}
	}
}

func TestDescriptorsWorkThroughRestartOfEachNode(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{})
	m := startMount(t, cluster.GetSiteOnlyConfigPath(0))
	writer, reader := m.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND|unix.O_SYNC), m.open("log", unix.O_RDWR)
	check(t, flock(reader, unix.LOCK_EX))
	ctx, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stop()
	group.Go(func() {
		for index := int64(0); ctx.Err() == nil && !t.Failed(); index++ {
			line := fmt.Sprintf("%07d\n", index)
			if _, err := writer.WriteString(line); err != nil {
				t.Errorf("append line %d: %v", index, err)
			}
			expectRead(t, reader, index*int64(len(line)), 100, line)
		}
	})
	for index, action := range []string{localcluster.ActionStop, localcluster.ActionKill, localcluster.ActionStop} {
		localclustertest.InjectFault(t, cluster, action, fmt.Sprintf("node:s0n%d", index))
		check(t, cluster.Heal(t.Context()))
	}
}
