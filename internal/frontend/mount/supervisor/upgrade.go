package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const (
	// StateVariable marks a supervisor that has replaced its executable, and holds its supervisorState.
	StateVariable = "TIERSTORE_MOUNT_SUPERVISOR"
	// replacedWorkerTimeout is how long a worker may take to exit after its handover.
	replacedWorkerTimeout = 5 * time.Second
)

// supervisorState passes through execve. The new executable's worker has already agreed on its format.
type supervisorState struct {
	Scope                  Scope
	WorkerID, WorkerDevice int
	// Descriptors has the other inherited descriptors by name.
	Descriptors map[string]int
}

// serveUpgrade replaces the worker, and then the executable of this process. It returns only after a failure.
func (s *supervisor) serveUpgrade(ctx context.Context, request upgradeRequest) {
	defer request.requester.Close()
	err := s.replaceWorker(ctx, request.executable)
	if err == nil {
		s.executable, request.executable = request.executable, s.executable
		err = fmt.Errorf("the new worker serves, but the supervisor keeps its executable: %w",
			s.replaceExecutable(ctx, request.requester))
	}
	s.config.Logger.Warn("handover failed", "directory", s.config.MountPoint, "error", err)
	_, _ = request.requester.SendResult(err), request.executable.Close()
}

// replaceWorker leaves the current worker serving if it returns an error.
func (s *supervisor) replaceWorker(ctx context.Context, executable *os.File) error {
	// spare is the successor until the handover has succeeded, and then the previous worker.
	spare, err := newWorkerMemory()
	defer func() { spare.closeFiles() }()
	if err != nil {
		return err
	}
	workerSocket, successorSocket, err := newSocketPair()
	if err != nil {
		return err
	}
	err = s.startWorker(spare, s.worker.device, executable, successorSocket)
	_ = successorSocket.Close()
	if err != nil {
		return errors.Join(fmt.Errorf("start the new worker: %w", err), workerSocket.Close())
	}
	err = errors.Join(s.worker.control.sendFile(workerSocket), workerSocket.Close())
	if err == nil {
		successor := spare.process
		stop := context.AfterFunc(ctx, func() { _ = successor.Signal(unix.SIGTERM) })
		err = s.worker.control.ReceiveResult()
		stop()
	}
	exitTimeout := time.Duration(0)
	if err == nil {
		s.worker, spare, exitTimeout = spare, s.worker, replacedWorkerTimeout
	}
	defer time.AfterFunc(exitTimeout, func() { _ = spare.process.Kill() }).Stop()
	exitErr := <-spare.exited
	if err == nil && exitErr != nil {
		s.config.Logger.Warn("the previous worker failed after its handover", "error", exitErr)
	}
	return err
}

// replaceExecutable returns only after a failure. The process keeps its ID, and so its worker.
func (s *supervisor) replaceExecutable(ctx context.Context, requester Channel) error {
	state := supervisorState{s.config.Scope, s.worker.process.Pid, s.worker.device, make(map[string]int)}
	setFlags := func(flags int) {
		_, _ = unix.FcntlInt(uintptr(state.WorkerDevice), unix.F_SETFD, flags)
		for _, descriptor := range state.Descriptors {
			_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFD, flags)
		}
	}
	files := map[string]syscall.Conn{
		"device": s.connection.Device, "views": s.worker.views,
		"journal": s.worker.journal, "records": s.worker.records, "control": s.worker.control, "requester": requester,
	}
	if s.losses != nil {
		files["losses"] = s.losses
	}
	for name, file := range files {
		raw, err := file.SyscallConn()
		if err != nil {
			return fmt.Errorf("pass descriptor %q to the new executable: %w", name, err)
		}
		_ = raw.Control(func(descriptor uintptr) { state.Descriptors[name] = int(descriptor) })
	}
	encoded, err := json.Marshal(state)
	// The new executable would not know of an earlier signal.
	err = errors.Join(err, ctx.Err())
	if err != nil {
		return err
	}
	setFlags(0)
	defer setFlags(unix.FD_CLOEXEC)
	environment := append(os.Environ(), StateVariable+"="+string(encoded))
	return unix.Exec(getDescriptorPath(s.executable.Fd()), os.Args, environment)
}

// Resume continues after replaceExecutable.
func Resume(ctx context.Context, config Config, newWorker func() *exec.Cmd, encodedState string) error {
	var state supervisorState
	err := errors.Join(json.Unmarshal([]byte(encodedState), &state), os.Unsetenv(StateVariable))
	if err != nil {
		return fmt.Errorf("decode $%s: %w", StateVariable, err)
	}
	SetProcessName()
	unix.CloseOnExec(state.WorkerDevice)
	files := make(map[string]*os.File)
	for name, descriptor := range state.Descriptors {
		unix.CloseOnExec(descriptor)
		files[name] = os.NewFile(uintptr(descriptor), name)
	}
	process, processErr := os.FindProcess(state.WorkerID)
	control, controlErr := NewChannel(files["control"])
	requester, requesterErr := NewChannel(files["requester"])
	err = errors.Join(processErr, controlErr, requesterErr)
	if err != nil {
		return fmt.Errorf("resume the supervisor of %s: %w", config.MountPoint, err)
	}
	config.Scope = state.Scope
	s := &supervisor{config: config, newWorker: newWorker, losses: files["losses"]}
	s.connection = &fusedevice.Connection{Device: files["device"], DeviceNumber: state.Scope.DeviceNumber}
	defer s.connection.Close()
	s.worker = &worker{
		process: process, exited: make(chan error, 1), device: state.WorkerDevice,
		journal: files["journal"], records: files["records"], views: files["views"], control: control,
	}
	s.worker.watchExit()
	return s.run(ctx, func() {
		config.Logger.Info("the mount has been handed over", "directory", config.MountPoint, "version", config.Version)
		_, _ = requester.SendResult(nil), requester.Close()
	})
}
