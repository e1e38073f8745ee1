package supervisor

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// The kill of a cgroup leaves neither a supervisor nor a watchdog to end the blocked exit of a worker.
// That falls to the process that wants to mount the path again.

const orphanCheckInterval = time.Second

// IsDisconnected reports whether path is a FUSE mount that no process can serve again. controlSocket is that of the mount, or ""
// for the default. It blocks while the worker is paused or restarting, and aborts the connection if its exit is blocked.
func IsDisconnected(path, controlSocket string) bool {
	result := make(chan error, 1)
	go func() {
		result <- unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_FORCE_SYNC, unix.STATX_MTIME, new(unix.Statx_t))
	}()
	for {
		select {
		case err := <-result:
			return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
		case <-time.After(orphanCheckInterval):
		}
		connection := fusedevice.Connection{DeviceNumber: fusedevice.GetDeviceNumber(path)}
		socketPath := getControlSocketPath(&Config{ControlSocket: controlSocket, Scope: Scope{DeviceNumber: connection.DeviceNumber}})
		if hasSupervisorDied(socketPath) && callers.HasBlockedFUSEServer(connection.DeviceNumber, path, socketPath) {
			// After an error the next check repeats it.
			_ = connection.Abort()
		}
	}
}

// hasSupervisorDied is false for a mount that has never had one.
func hasSupervisorDied(socketPath string) bool {
	connection, err := net.DialTimeout("unix", socketPath, orphanCheckInterval)
	if err == nil {
		_ = connection.Close()
	}
	return errors.Is(err, unix.ECONNREFUSED)
}
