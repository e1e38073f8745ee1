package mount

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/mount/fusedevice"
)

const (
	// workerVariable marks a worker and holds its scope.
	workerVariable = "TIERSTORE_MOUNT_WORKER"
	// A worker inherits the device, the directory journal and the descriptor records.
	workerDeviceDescriptor, workerJournalDescriptor, workerRecordsDescriptor = 3, 4, 5
	// The supervisor gives up after maxWorkerFailures workers in a row have lasted
	// less than stableWorkerTime, so that callers get an error instead of waiting.
	maxWorkerFailures = 20
	stableWorkerTime  = time.Second
	restartDelay      = 50 * time.Millisecond
)

// supervise mounts directory and keeps one worker process serving it. The kernel
// connection stays open in this process, so a crash of the worker breaks neither
// the mount point nor its bind mounts.
func supervise(ctx context.Context, config Config, directory string, newWorker func() *exec.Cmd, onMounted func()) error {
	encodedScope, err := json.Marshal(config.scope)
	if err != nil {
		return err
	}
	var memoryFiles []*os.File
	for _, name := range []string{"tierstore-directories", "tierstore-descriptors"} {
		descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
		if err != nil {
			return fmt.Errorf("create the memory file %s: %w", name, err)
		}
		memory := os.NewFile(uintptr(descriptor), name)
		defer memory.Close()
		memoryFiles = append(memoryFiles, memory)
	}
	device, err := fusedevice.Mount(directory, config.scope.IsReadOnly)
	if err != nil {
		return err
	}
	defer device.Close()
	onMounted()
	for failureCount := 1; ; failureCount++ {
		start := time.Now()
		worker := newWorker()
		worker.Env = append(worker.Environ(), workerVariable+"="+string(encodedScope))
		err := runWorker(ctx, worker, device, memoryFiles)
		if time.Since(start) > stableWorkerTime {
			failureCount = 1
		}
		switch {
		case isDisconnected(device):
			return nil
		case ctx.Err() != nil:
			return fusedevice.Unmount(directory)
		case failureCount == maxWorkerFailures:
			// The dead mount stays, so that nobody writes to the directory beneath it.
			return fmt.Errorf("the worker for %s failed %d times in a row: %w", directory, failureCount, errors.Join(err, unix.ECHILD))
		}
		config.Logger.Warn("restarting the mount worker", "directory", directory, "error", err)
		_ = clock.Sleep(ctx, restartDelay)
	}
}

func isDisconnected(device *os.File) bool {
	descriptors := []unix.PollFd{{Fd: int32(device.Fd())}}
	_, _ = unix.Poll(descriptors, 0)
	return descriptors[0].Revents&unix.POLLERR != 0
}

func runWorker(ctx context.Context, worker *exec.Cmd, device *os.File, memoryFiles []*os.File) error {
	clone, err := fusedevice.Clone(device)
	if err != nil {
		return err
	}
	worker.ExtraFiles = append([]*os.File{clone}, memoryFiles...)
	if err := errors.Join(worker.Start(), clone.Close()); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = worker.Process.Signal(unix.SIGTERM) })()
	return worker.Wait()
}

// startWorker serves the mount that the parent process supervises. It needs no
// reachable cluster, because the supervisor has resolved the configuration.
func startWorker(config Config, encodedScope string) (*mounted, error) {
	if err := json.Unmarshal([]byte(encodedScope), &config.scope); err != nil {
		return nil, fmt.Errorf("decode $%s: %w", workerVariable, err)
	}
	return serve(config, os.NewFile(workerDeviceDescriptor, "FUSE device"),
		os.NewFile(workerJournalDescriptor, "directory journal"), os.NewFile(workerRecordsDescriptor, "descriptor records"))
}
