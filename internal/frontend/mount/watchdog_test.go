package mount

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
)

// ownFileVariable names a file that the serving process opens on its own mount, as it does for a
// moment in a transfer. Its exit then waits for the reply to that descriptor's flush.
const ownFileVariable = "TIERSTORE_TEST_OWN_FILE"

func init() {
	name := os.Getenv(ownFileVariable)
	isSupervisor := len(os.Args) > 2 && os.Args[len(os.Args)-2] == "-supervise" && os.Getenv(supervisor.WorkerVariable) == ""
	if name == "" || isSupervisor {
		return
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGUSR1)
	go func() {
		<-signals
		must(unix.Open(filepath.Join(os.Args[len(os.Args)-1], name), unix.O_RDWR|unix.O_CLOEXEC, 0))
	}()
}

func hasWatchdog(processID int) bool {
	for _, path := range must(filepath.Glob("/proc/[0-9]*/status")) {
		status, _ := os.ReadFile(path)
		command, _ := os.ReadFile(filepath.Dir(path) + "/cmdline")
		isChild := callers.Fields(status).GetNumber("PPid", 10) == uint64(processID)
		if isChild && string(command) == "tierstore-watchdog\x00" {
			return true
		}
	}
	return false
}

func hasDescriptor(processID int, path string) bool {
	return slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))), func(link string) bool {
		target, _ := os.Readlink(link)
		return target == path
	})
}

func TestBlockedExitWithoutSupervisorLeavesNoCallerWaiting(t *testing.T) {
	t.Setenv(ownFileVariable, "f")
	for _, flag := range []string{"-supervise=false", "-supervise"} {
		m := startSiteMounts(t, 1, flag)[0]
		t.Cleanup(func() { _ = unix.Unmount(m.directory, unix.MNT_FORCE|unix.MNT_DETACH) })
		m.write("f", "content")
		serverID := m.getStatistics().PID
		if serverID != m.process.Pid {
			check(t, m.process.Kill())
		}
		waitUntil(t, "the watchdog runs", func() bool { return hasWatchdog(serverID) })
		check(t, unix.Kill(serverID, unix.SIGUSR1))
		waitUntil(t, "the server has opened its file", func() bool { return hasDescriptor(serverID, m.getPath("f")) })
		check(t, unix.Kill(serverID, unix.SIGKILL))
		var isDisconnected atomic.Bool
		go func() {
			for !isDisconnected.Load() && t.Context().Err() == nil {
				isDisconnected.Store(errors.Is(getError(os.Stat(m.getPath("f"))), unix.ENOTCONN))
			}
		}()
		waitUntil(t, "a call fails with ENOTCONN", isDisconnected.Load)
	}
}
