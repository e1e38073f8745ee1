package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// A serving process may die while one of its threads waits in the kernel for one of its own
// replies. The process and its device then remain, and callers wait uninterruptibly, until
// another process ends that request: the supervisor, or else a watchdog.
const (
	// watchdogVariable marks a watchdog and holds the ID of the serving process.
	watchdogVariable        = "TIERSTORE_MOUNT_WATCHDOG"
	watchdogAbortDescriptor = 3
	exitCheckInterval       = 200 * time.Millisecond
)

var errExitBlocked = errors.New("killed, but blocked in the kernel")

// init runs a watchdog in any executable that can serve a mount, before it loads a configuration.
func init() {
	processID, err := strconv.Atoi(os.Getenv(watchdogVariable))
	if err != nil {
		return
	}
	err = waitForExit(processID, func() error {
		_, err := io.Copy(io.Discard, os.Stdin)
		return err
	})
	if errors.Is(err, errExitBlocked) {
		_, _ = unix.Write(watchdogAbortDescriptor, []byte("1"))
	}
	os.Exit(0)
}

// waitForExit returns the result of wait, or errExitBlocked.
func waitForExit(processID int, wait func() error) error {
	exited := make(chan error, 1)
	go func() { exited <- wait() }()
	// An ordinary exit also sleeps for a moment.
	for blockedCount := 0; blockedCount < 2; {
		select {
		case err := <-exited:
			return err
		case <-time.After(exitCheckInterval):
		}
		blockedCount++
		if !callers.IsExitBlocked(uint32(processID)) {
			blockedCount = 0
		}
	}
	return errExitBlocked
}

// StartWatchdog starts a process that aborts the connection of deviceNumber if the exit of
// this one blocks.
func StartWatchdog(deviceNumber uint64) (stop func(), _ error) {
	abortFile, err := fusedevice.OpenAbortFile(deviceNumber)
	if err != nil {
		return nil, err
	}
	defer abortFile.Close()
	watchdog := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{"tierstore-watchdog"}, Dir: "/",
		Env:        []string{fmt.Sprintf("%s=%d", watchdogVariable, os.Getpid()), "GOMAXPROCS=1"},
		ExtraFiles: []*os.File{abortFile}, SysProcAttr: &unix.SysProcAttr{Setsid: true},
	}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, err
	}
	return func() { _, _ = input.Close(), watchdog.Wait() }, nil
}

// ReplaceSupervisor runs a watchdog from the death of this worker's supervisor until done is closed.
func ReplaceSupervisor(config *Config, done <-chan struct{}) {
	for os.Getppid() == config.Scope.SupervisorID {
		time.Sleep(exitCheckInterval)
	}
	stop, err := StartWatchdog(config.Scope.DeviceNumber)
	if err != nil {
		config.Logger.Warn("the supervisor has died, and no watchdog can replace it", "error", err)
		return
	}
	<-done
	stop()
}
