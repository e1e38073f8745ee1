// Package fusedevice mounts a FUSE connection and serves its requests.
//
// It uses the message types of go-fuse with its own request loop, for two
// reasons: a process can take over a connection that another one initialized,
// and a request that does not block is answered without a goroutine handoff.
package fusedevice

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const (
	devicePath = "/dev/fuse"
	// MaxTransferSize is the largest payload of a READ or WRITE request.
	MaxTransferSize = 1 << 20
	// The version of the kernel protocol whose message layouts are used.
	protocolMajor, protocolMinor = 7, 28
	// cloneIoctl is FUSE_DEV_IOC_CLONE.
	cloneIoctl     = 0x8004e500
	fusermountName = "fusermount3"
)

// CheckAvailable returns an error that says why this process cannot mount.
func CheckAvailable() error {
	directory, err := os.MkdirTemp("", "tierstore-fuse-check-")
	if err != nil {
		return fmt.Errorf("check FUSE support: %w", err)
	}
	defer os.Remove(directory)
	connection, err := Mount(directory, true)
	if err != nil {
		return err
	}
	return errors.Join(connection.Close(), Unmount(directory))
}

// Connection is the part of a mount that outlives its servers.
type Connection struct {
	// Device is the argument of NewServer.
	Device *os.File
	// DeviceNumber is the st_dev of the mount's files.
	DeviceNumber uint64
}

// Close closes the device unless a server has taken it.
func (c *Connection) Close() error { return c.Device.Close() }

// Mount attaches a new, initialized connection to directory. It first detaches a
// mount whose server has exited.
func Mount(directory string, isReadOnly bool) (*Connection, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(directory); errors.Is(err, unix.ENOTCONN) {
		if err := Unmount(directory); err != nil {
			return nil, err
		}
	}
	attach := attachWithHelper
	if os.Geteuid() == 0 {
		attach = attachDirectly
	}
	descriptor, err := attach(directory, isReadOnly)
	if err != nil {
		return nil, fmt.Errorf("mount %s: %w", directory, err)
	}
	connection, err := newConnection(descriptor)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("initialize mount %s: %w", directory, err), Unmount(directory))
	}
	connection.DeviceNumber = GetDeviceNumber(directory)
	return connection, nil
}

// GetDeviceNumber sends no request to the mount. It returns zero after an unmount.
func GetDeviceNumber(mountPoint string) uint64 {
	if filepath.Clean(mountPoint) == "." {
		// That is the covered directory. filepath.Abs would send a request.
		mountPoint, _ = unix.Getwd()
	}
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, mountPoint, unix.AT_STATX_DONT_SYNC, 0, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor)
}

// newConnection takes ownership of an attached device.
func newConnection(descriptor int) (*Connection, error) {
	c := &Connection{Device: os.NewFile(uintptr(descriptor), devicePath)}
	err := c.negotiateProtocol(descriptor)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func openDevice() (int, error) {
	descriptor, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %s: %w", devicePath, err)
	}
	return descriptor, nil
}

func attachDirectly(directory string, isReadOnly bool) (int, error) {
	descriptor, err := openDevice()
	if err != nil {
		return -1, err
	}
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOATIME)
	if isReadOnly {
		flags |= unix.MS_RDONLY
	}
	options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d,allow_other,max_read=%d",
		descriptor, unix.S_IFDIR, os.Getegid(), MaxTransferSize)
	if err := unix.Mount("tierstore", directory, "fuse.tierstore", flags, options); err != nil {
		return -1, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// attachWithHelper receives the device from the set-user-ID mount helper.
func attachWithHelper(directory string, isReadOnly bool) (int, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(sockets[0])
	options := fmt.Sprintf("fsname=tierstore,subtype=tierstore,noatime,max_read=%d", MaxTransferSize)
	if isReadOnly {
		options += ",ro"
	}
	helperSocket := os.NewFile(uintptr(sockets[1]), "mount helper socket")
	command := exec.Command(fusermountName, "-o", options, "--", directory)
	command.Env, command.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{helperSocket}
	if err := errors.Join(runHelper(command), helperSocket.Close()); err != nil {
		return -1, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return -1, fmt.Errorf("receive the device from %s: %w", fusermountName, err)
	}
	descriptor, err := ParseDescriptor(control[:length])
	if err != nil {
		return -1, fmt.Errorf("%s sent no device: %w", fusermountName, err)
	}
	return descriptor, nil
}

// ParseDescriptor returns the one descriptor in the control data of a socket message.
func ParseDescriptor(control []byte) (int, error) {
	if messages, _ := unix.ParseSocketControlMessage(control); len(messages) == 1 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) == 1 {
			return descriptors[0], nil
		}
	}
	return -1, unix.EPROTO
}

func runHelper(command *exec.Cmd) error {
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("run %s: %w: %s", fusermountName, err, bytes.TrimSpace(output))
	}
	return nil
}

// Unmount detaches directory at once, even if it is in use.
func Unmount(directory string) error {
	if os.Geteuid() != 0 {
		return runHelper(exec.Command(fusermountName, "-u", "-z", "--", directory))
	}
	if err := unix.Unmount(directory, unix.MNT_DETACH); err != nil {
		return fmt.Errorf("unmount %s: %w", directory, err)
	}
	return nil
}

// UnmountDevice is Unmount, unless the mount with deviceNumber has been detached or covered. The path may then belong to another mount.
func UnmountDevice(directory string, deviceNumber uint64) error {
	if current := GetDeviceNumber(directory); current != 0 && current != deviceNumber {
		return nil
	}
	return Unmount(directory)
}

// IsReplaced reports whether directory leads to another mount of this program than that with deviceNumber. It sends no request to either.
func IsReplaced(directory string, deviceNumber uint64) bool {
	current := GetDeviceNumber(directory)
	if current == 0 || current == deviceNumber {
		return false
	}
	mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse.tierstore"))
	return slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == current
	})
}

// IsMountPoint sends no request to a mount process, so it never blocks.
func IsMountPoint(path string) (bool, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, 0, &stat)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return false, nil
	case err != nil:
		return false, fmt.Errorf("statx %s: %w", path, err)
	case stat.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT == 0:
		return false, fmt.Errorf("statx %s: STATX_ATTR_MOUNT_ROOT needs Linux 5.8: %w", path, errors.ErrUnsupported)
	}
	return stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, nil
}

// Clone returns a second device of the same connection. When the clone is
// closed, the kernel fails the requests that were read from it and keeps the
// connection, so that the crash of a server leaves no caller waiting.
func Clone(device *os.File) (*os.File, error) {
	descriptor, err := openDevice()
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlSetPointerInt(descriptor, cloneIoctl, int(device.Fd())); err != nil {
		return nil, errors.Join(fmt.Errorf("clone %s: %w", devicePath, err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), devicePath), nil
}

// negotiateProtocol answers the kernel's first request.
func (c *Connection) negotiateProtocol(descriptor int) error {
	const requiredFlags = fuse.CAP_POSIX_LOCKS | fuse.CAP_FLOCK_LOCKS | fuse.CAP_ATOMIC_O_TRUNC
	// Without CAP_ASYNC_READ a thread waits for its read-ahead, so its call can be inspected.
	const optionalFlags = fuse.CAP_BIG_WRITES | fuse.CAP_PARALLEL_DIROPS | fuse.CAP_MAX_PAGES |
		fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_INIT_EXT | fuse.CAP_PASSTHROUGH
	buffer := make([]byte, inputBufferSize)
	_, err := unix.Read(descriptor, buffer)
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Read(descriptor, buffer)
	}
	if err != nil {
		return err
	}
	input := (*fuse.InitIn)(unsafe.Pointer(&buffer[0]))
	if input.Opcode != OpInit || input.Major != protocolMajor || input.Minor < protocolMinor || input.Flags&requiredFlags != requiredFlags {
		return fmt.Errorf("kernel has FUSE protocol %d.%d with flags %#x, expected at least %d.%d with flags %#x: %w",
			input.Major, input.Minor, input.Flags, protocolMajor, protocolMinor, requiredFlags, errors.ErrUnsupported)
	}
	flags := input.Flags64() & (requiredFlags | optionalFlags)
	request := Request{InHeader: &input.InHeader, output: make([]byte, outputHeaderSize)}
	*AddOutput[fuse.InitOut](&request) = fuse.InitOut{
		Major: protocolMajor, Minor: protocolMinor, Flags: uint32(flags), Flags2: uint32(flags >> 32), MaxStackDepth: 1,
		MaxReadAhead: input.MaxReadAhead, MaxWrite: MaxTransferSize, MaxPages: uint16(MaxTransferSize / os.Getpagesize()),
		MaxBackground: maxBackgroundRequests, CongestionThreshold: maxBackgroundRequests, TimeGran: 1,
	}
	if errno := request.writeReply(descriptor, 0); errno != 0 {
		return errno
	}
	return nil
}
