// Package supervisor keeps the kernel connection of a mount while its serving processes crash or are
// replaced by another executable. It does not interpret their state.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const (
	// MaxWorkerFailures is the number of consecutive workers that may last less than stableWorkerTime.
	// The supervisor then ends the mount, so that callers get an error instead of waiting.
	MaxWorkerFailures = 20
	stableWorkerTime  = time.Second
	restartDelay      = 50 * time.Millisecond
	// slowExitTimeout is how long the exit of the last worker may sleep in the kernel before it counts as a failure.
	slowExitTimeout = 10 * time.Second
)

// Config describes a mount.
type Config struct {
	Client *clientcore.Client
	Logger *slog.Logger
	// Version and HandoverFormatVersion are those of this executable.
	Version               string
	HandoverFormatVersion uint8
	// ControlSocket is the path at which the supervisor accepts upgrades. The default is under /run.
	ControlSocket string
	MountPoint    string
	Scope         Scope
	// HasWriteBehind gives the workers a memory file in which they record losses.
	HasWriteBehind bool
}

// Scope is what all workers of a mount serve, with the credential's restrictions applied.
type Scope struct {
	Prefix, AccessPrefix []byte
	IsReadOnly           bool
	// HasRoot says that the directory of Prefix met IsLastingRoot at the start. A release that lacks the field ignores it.
	HasRoot bool
	// MountID is the same in all workers of a mount.
	MountID       uint64
	DeviceNumber  uint64
	SupervisorID  int
	ControlSocket string
}

// supervisor keeps one worker process serving a mount. The kernel connection stays open in
// this process, so a crash of the worker breaks neither the mount point nor its bind mounts.
type supervisor struct {
	config     Config
	newWorker  func() *exec.Cmd
	connection *fusedevice.Connection
	worker     *worker
	// executable is nil if workers run the executable of this process.
	executable *os.File
	// losses is nil without Config.HasWriteBehind. All workers share it.
	losses *os.File
}

// Run mounts config.mountPoint and returns when the mount has ended.
func Run(ctx context.Context, config Config, newWorker func() *exec.Cmd, onMounted func()) error {
	connection, err := fusedevice.Mount(config.MountPoint, config.Scope.IsReadOnly)
	if err != nil {
		return err
	}
	defer connection.Close()
	config.Scope.SupervisorID, config.Scope.DeviceNumber = os.Getpid(), connection.DeviceNumber
	config.Scope.ControlSocket = getControlSocketPath(&config)
	s := &supervisor{config: config, newWorker: newWorker, connection: connection}
	s.worker, err = newWorkerMemory()
	if err == nil && config.HasWriteBehind {
		s.losses, err = createMemoryFile("tierstore-losses")
	}
	if err != nil {
		return errors.Join(err, fusedevice.Unmount(config.MountPoint))
	}
	s.restartWorker()
	return s.run(ctx, onMounted)
}

// run calls onReady once the mount can be handed over.
func (s *supervisor) run(ctx context.Context, onReady func()) error {
	directory, device := s.config.MountPoint, s.connection.Device
	requests, stopListening := listenForUpgrades(&s.config)
	defer stopListening()
	onReady()
	for failureCount := 1; ; failureCount++ {
		start := time.Now()
		err := s.waitForWorker(ctx, requests)
		if errors.Is(err, errExitBlocked) && (ctx.Err() != nil || isDisconnected(device)) {
			// On a busy host an orderly exit looks the same.
			err = s.worker.waitForSlowExit()
		}
		if time.Since(start) > stableWorkerTime {
			failureCount = 1
		}
		hasSuccessor := ctx.Err() == nil && failureCount < MaxWorkerFailures
		isResent := hasSuccessor && fusedevice.ResendRequests(device) == nil
		s.worker.closeConnections()
		if errors.Is(err, errExitBlocked) && !isResent {
			// Only the end of the whole connection releases the worker and its callers.
			return fmt.Errorf("the worker for %s: %w", directory, errors.Join(err, s.connection.Abort()))
		}
		var lossErr error
		if err != nil && s.losses != nil {
			lossErr = fmt.Errorf("the worker for %s may not have committed every change: %w", directory, err)
		}
		switch {
		case isDisconnected(device):
			return lossErr
		case ctx.Err() != nil:
			return errors.Join(lossErr, fusedevice.UnmountDevice(directory, s.connection.DeviceNumber))
		case failureCount == MaxWorkerFailures:
			// The dead mount stays, so that nobody writes to the directory beneath it.
			err = errors.Join(err, unix.ECHILD)
			return fmt.Errorf("the worker for %s failed %d times in a row: %w", directory, failureCount, err)
		}
		s.config.Logger.Warn("restarting the mount worker", "directory", directory, "error", err)
		_ = clock.Sleep(ctx, restartDelay)
		s.restartWorker()
	}
}

func isDisconnected(device *os.File) bool {
	descriptors := []unix.PollFd{{Fd: int32(device.Fd())}}
	_, _ = unix.Poll(descriptors, 0)
	return descriptors[0].Revents&unix.POLLERR != 0
}

// restartWorker starts a worker on a new device, with the memory files of the previous one.
// A failure counts as its exit.
func (s *supervisor) restartWorker() {
	s.worker = &worker{journal: s.worker.journal, records: s.worker.records, views: s.worker.views, device: -1, exited: make(chan error, 1)}
	clone, err := fusedevice.Clone(s.connection.Device)
	if err == nil {
		defer clone.Close()
		err = s.startWorker(s.worker, int(clone.Fd()), s.executable, nil)
	}
	if err != nil {
		s.worker.exited <- err
	}
}

// waitForWorker serves upgrade requests until a worker exits without a successor.
func (s *supervisor) waitForWorker(ctx context.Context, requests <-chan upgradeRequest) error {
	for done := ctx.Done(); ; {
		select {
		case err := <-s.worker.exited:
			return err
		case request := <-requests:
			s.serveUpgrade(ctx, request)
		case <-done:
			done, requests = nil, nil
			if s.worker.process != nil {
				_ = s.worker.process.Signal(unix.SIGTERM)
			}
		}
	}
}
