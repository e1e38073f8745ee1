package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// upgradeRequest asks a supervisor to continue with executable.
type upgradeRequest struct {
	requester  Channel
	executable *os.File
}

// RequestUpgrade makes the supervisor at socketPath continue with the executable at executablePath.
func RequestUpgrade(ctx context.Context, socketPath, executablePath string) error {
	executable, err := os.Open(executablePath)
	if err != nil {
		return err
	}
	defer executable.Close()
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socketPath})
	if errors.Is(err, unix.ECONNREFUSED) {
		return fmt.Errorf("the mount's supervisor has died, so unmount it and mount it again: %w", err)
	} else if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	control := Channel{connection}
	// A refusal may close the connection before the file is sent.
	sendErr := control.sendFile(executable)
	return cmp.Or(control.ReceiveResult(), sendErr)
}

// GetRuntimeDirectory returns the default directory of this user's control sockets.
func GetRuntimeDirectory() string {
	directory := "/run"
	if os.Geteuid() != 0 {
		directory = cmp.Or(os.Getenv("XDG_RUNTIME_DIR"), fmt.Sprint("/run/user/", os.Geteuid()))
	}
	return directory + "/tierstore-mounts"
}

func getControlSocketPath(config *Config) string {
	defaultPath := fmt.Sprintf("%s/%d.sock", GetRuntimeDirectory(), unix.Minor(config.Scope.DeviceNumber))
	path, _ := filepath.Abs(cmp.Or(config.ControlSocket, defaultPath))
	return path
}

// listenPrivately replaces the socket of an earlier mount, whose supervisor may still be exiting.
func listenPrivately(path string) (*net.UnixListener, os.FileInfo, error) {
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err != nil {
		return nil, nil, err
	}
	info, err := os.Lstat(path)
	if err == nil && info.Mode().Type() == os.ModeSocket {
		_ = os.Remove(path)
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, nil, err
	}
	listener.SetUnlinkOnClose(false)
	// checkPeer decides, whatever the mode is.
	_ = os.Chmod(path, 0o600)
	info, _ = os.Lstat(path)
	return listener, info, nil
}

// listenForUpgrades delivers the requests of the mount's owner. A mount works without the socket.
func listenForUpgrades(config *Config) (_ <-chan upgradeRequest, stop func()) {
	path := config.Scope.ControlSocket
	listener, created, err := listenPrivately(path)
	if err != nil {
		config.Logger.Warn("the mount cannot be handed over; set --control-socket", "path", path, "error", err)
		return nil, func() {}
	}
	requests := make(chan upgradeRequest)
	go func() {
		for {
			connection, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			receiveUpgradeRequest(Channel{connection}, requests)
		}
	}()
	return requests, func() {
		current, _ := os.Lstat(path)
		if os.SameFile(created, current) {
			_ = os.Remove(path)
		}
		_ = listener.Close()
	}
}

func receiveUpgradeRequest(requester Channel, requests chan<- upgradeRequest) {
	const timeout = 5 * time.Second
	_ = requester.SetReadDeadline(time.Now().Add(timeout))
	request := upgradeRequest{requester: requester}
	err := requester.checkPeer()
	if err == nil {
		request.executable, err = requester.ReceiveFile()
	}
	if err != nil {
		_, _ = requester.SendResult(err), requester.Close()
		return
	}
	requests <- request
}
