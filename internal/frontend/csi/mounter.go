package csi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const (
	mountTimeout      = 30 * time.Second
	mountPollInterval = 5 * time.Millisecond
)

// Mounter starts mount processes.
type Mounter interface {
	// StartMount replaces the publication's mount in the state directory, and
	// returns once the new one exists.
	StartMount(ctx context.Context, publication Publication) error
}

// ProcessMounter runs `tierstore mount` in a new session, which outlives this process.
type ProcessMounter struct {
	Executable     string
	ConfigPath     string
	StateDirectory string
	// Flags are passed to each mount.
	Flags []string
}

// StartMount implements Mounter.
func (m ProcessMounter) StartMount(ctx context.Context, publication Publication) error {
	paths := getStatePaths(m.StateDirectory, publication.TargetPath)
	if err := removeMountPoint(paths.mountPoint); err != nil {
		return err
	}
	if err := os.Mkdir(paths.mountPoint, 0o700); err != nil {
		return err
	}
	// A pipe would break when this process exits.
	logFile, err := os.OpenFile(paths.log, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(m.Executable, "mount", "--config="+m.ConfigPath, "--prefix="+publication.VolumeID+"/",
		fmt.Sprintf("--read-only=%t", publication.IsReadOnly), "--control-socket="+paths.socket, paths.mountPoint)
	command.Args = append(command.Args, m.Flags...)
	if publication.HasWriteBehind {
		// Otherwise the flag is absent, so that the mount can go back to a release that lacks it.
		command.Args = append(command.Args, "--acknowledge=fsync")
	}
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	if err := waitForMount(ctx, command, paths.mountPoint); err != nil {
		output, _ := os.ReadFile(paths.log) // The output only adds detail to err.
		return fmt.Errorf("mount volume %q: %w: %s: %w", publication.VolumeID, err, bytes.TrimSpace(output), clientcore.ErrUnavailable)
	}
	return nil
}

// waitForMount ends the command's process group unless it mounts mountPoint in time.
func waitForMount(ctx context.Context, command *exec.Cmd, mountPoint string) error {
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	ctx, cancel := context.WithTimeout(ctx, mountTimeout)
	defer cancel()
	for {
		select {
		case err := <-exited:
			return errors.Join(errors.New("the mount process exited"), err)
		case <-ctx.Done():
			return errors.Join(ctx.Err(), syscall.Kill(-command.Process.Pid, syscall.SIGKILL), <-exited)
		case <-time.After(mountPollInterval):
			if isMounted, err := fusedevice.IsMountPoint(mountPoint); err == nil && isMounted {
				return nil
			}
		}
	}
}
