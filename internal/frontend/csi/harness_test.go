package csi

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/test/polltest"
)

// host is one container host, whose driver is a real process.
type host struct {
	csi.ControllerClient
	csi.NodeClient
	t                     *testing.T
	directory, configPath string
	driverFlags           []string
	driver                *exec.Cmd
}

func requireCode(t *testing.T, err error, expected codes.Code) {
	t.Helper()
	if status.Code(err) != expected {
		t.Fatalf("error = %v, expected code %v", err, expected)
	}
}

var waitUntil = polltest.Poller{Timeout: 30 * time.Second, Interval: 10 * time.Millisecond}.WaitUntil

func skipWithoutMounts(t *testing.T) {
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.W_OK) != nil {
		t.Skip("the node service needs root and /dev/fuse")
	}
}

// startHost gives the host a directory with shared propagation, like the kubelet's.
func startHost(t *testing.T, configPath string, driverFlags ...string) *host {
	skipWithoutMounts(t)
	// t.TempDir is too long for a socket path.
	directory, err := os.MkdirTemp("", "csi")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, removeMountPoint(directory)) })
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, ""); err != nil {
		t.Skipf("mounting is not permitted: %v", err)
	}
	require.NoError(t, unix.Mount("", directory, "", unix.MS_SHARED, ""))
	h := &host{t: t, directory: directory, configPath: configPath, driverFlags: driverFlags}
	t.Cleanup(func() { h.killMountProcesses(func(int) bool { return true }) })
	connection, err := grpc.NewClient("unix://"+h.getPath("csi.sock"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true)),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond}, MinConnectTimeout: time.Minute}))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	h.ControllerClient, h.NodeClient = csi.NewControllerClient(connection), csi.NewNodeClient(connection)
	h.startDriver()
	return h
}

func (h *host) getPath(name string) string { return filepath.Join(h.directory, name) }

func (h *host) startProcess(command *exec.Cmd) *exec.Cmd {
	command.Stderr, command.SysProcAttr = h.t.Output(), &syscall.SysProcAttr{Setpgid: true}
	require.NoError(h.t, command.Start())
	h.t.Cleanup(func() { killProcessGroup(command) })
	return command
}

func killProcessGroup(command *exec.Cmd) {
	if command.ProcessState == nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
	}
}

func (h *host) startCSICommand(arguments ...string) *exec.Cmd {
	return h.startProcess(exec.Command(localclustertest.GetBinary(h.t),
		append([]string{"csi", "--config=" + h.configPath, "--state-dir=" + h.getPath("state")}, arguments...)...))
}

func (h *host) startDriver() {
	h.driver = h.startCSICommand(append(h.driverFlags, "--endpoint=unix://"+h.getPath("csi.sock"), "--node-id=host")...)
	waitUntil(h.t, "the driver serves", func() bool {
		ctx, cancel := context.WithTimeout(h.t.Context(), time.Second)
		defer cancel()
		_, err := h.NodeGetInfo(ctx, &csi.NodeGetInfoRequest{})
		return err == nil
	})
}

// findMountProcesses returns the processes that serve a mount in the host's
// private state directory.
func (h *host) findMountProcesses() (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if arguments, err := os.ReadFile(path); err == nil && bytes.Contains(arguments, []byte("\x00"+h.getPath("state")+"/")) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}

func (h *host) killMountProcesses(isSelected func(pid int) bool) {
	for _, pid := range h.findMountProcesses() {
		if !isSelected(pid) {
			continue
		}
		if isSupervisor(pid) {
			pid = -pid
		}
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
}

func isSupervisor(pid int) bool {
	groupID, err := syscall.Getpgid(pid)
	return err == nil && groupID == pid
}

func newCapability(mode csi.VolumeCapability_AccessMode_Mode) *csi.VolumeCapability {
	return &csi.VolumeCapability{
		AccessType: &csi.VolumeCapability_Mount{Mount: &csi.VolumeCapability_MountVolume{}},
		AccessMode: &csi.VolumeCapability_AccessMode{Mode: mode},
	}
}

var readWriteMany = newCapability(csi.VolumeCapability_AccessMode_MULTI_NODE_MULTI_WRITER)

func newCreateRequest(name string) *csi.CreateVolumeRequest {
	return &csi.CreateVolumeRequest{Name: name, VolumeCapabilities: []*csi.VolumeCapability{readWriteMany}}
}

func (h *host) createVolume(name string) string {
	h.t.Helper()
	response, err := h.CreateVolume(h.t.Context(), newCreateRequest(name))
	require.NoError(h.t, err)
	return response.GetVolume().GetVolumeId()
}

func (h *host) publishVolume(volumeID, targetName string, isReadOnly bool) error {
	_, err := h.NodePublishVolume(h.t.Context(), &csi.NodePublishVolumeRequest{
		VolumeId: volumeID, TargetPath: h.getPath(targetName), VolumeCapability: readWriteMany, Readonly: isReadOnly,
	})
	return err
}

func (h *host) unpublishVolume(volumeID, targetName string) {
	h.t.Helper()
	request := &csi.NodeUnpublishVolumeRequest{VolumeId: volumeID, TargetPath: h.getPath(targetName)}
	var err error
	// CSI requires the caller to repeat a call after Aborted. A volume is usable before its repair has ended.
	waitUntil(h.t, "no other operation is in progress", func() bool {
		_, err = h.NodeUnpublishVolume(h.t.Context(), request)
		return status.Code(err) != codes.Aborted
	})
	require.NoError(h.t, err)
}

// startContainer publishes a volume and binds it into a new mount namespace,
// with HostToContainer propagation. It returns the path that the container sees.
func (h *host) startContainer(volumeID, name string, isReadOnly bool) string {
	h.t.Helper()
	require.NoError(h.t, h.publishVolume(volumeID, name, isReadOnly))
	return h.bindIntoContainer(name, "rw")
}

// bindIntoContainer binds the target name with mountOptions, as a container runtime does.
func (h *host) bindIntoContainer(name, mountOptions string) string {
	h.t.Helper()
	root := h.getPath(name + "-" + mountOptions)
	require.NoError(h.t, os.Mkdir(root, 0o755))
	command := exec.Command("unshare", "--mount", "--propagation=slave", "sh", "-c",
		`mount --rbind "$0" "$1" && mount -o "remount,bind,$2" "$1" && echo && exec sleep 600`,
		h.getPath(name), root, mountOptions)
	output, err := command.StdoutPipe()
	require.NoError(h.t, err)
	h.startProcess(command)
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(h.t, err)
	return fmt.Sprintf("/proc/%d/root%s", command.Process.Pid, root)
}

func hasContent(path, expected string) bool {
	actual, err := os.ReadFile(path)
	return err == nil && string(actual) == expected
}

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Fatalf("ReadFile(%s) = %q, %v, expected %q", path, actual, err, expected)
	}
}
