package fusedevice

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const controlDirectory = "/sys/fs/fuse/connections"

// OpenAbortFile opens the file whose write ends the connection of deviceNumber and all its
// requests. The file does not keep that connection open, and never refers to a later one.
func OpenAbortFile(deviceNumber uint64) (*os.File, error) {
	name := fmt.Sprintf("/%d/abort", unix.Minor(deviceNumber))
	file, err := os.OpenFile(controlDirectory+name, os.O_WRONLY, 0)
	if err == nil {
		return file, nil
	}
	// A container lacks controlDirectory, or has it read-only.
	root, mountErr := mountControlFiles()
	if mountErr != nil {
		return nil, fmt.Errorf("fusectl must be mounted at %s: %w", controlDirectory, errors.Join(err, mountErr))
	}
	defer unix.Close(root)
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d%s", root, name), os.O_WRONLY, 0)
}

// Abort ends the connection, even if another process has a device of it.
func (c *Connection) Abort() error {
	file, err := OpenAbortFile(c.DeviceNumber)
	if err != nil {
		return err
	}
	_, err = file.WriteString("1")
	return errors.Join(err, file.Close())
}

// mountControlFiles returns the root of a fusectl mount that is attached nowhere.
func mountControlFiles() (int, error) {
	fileSystem, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(fileSystem)
	err = unix.FsconfigCreate(fileSystem)
	if err != nil {
		return -1, err
	}
	return unix.Fsmount(fileSystem, unix.FSMOUNT_CLOEXEC, 0)
}
