package fusedevice

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// TransportDevice is the transport that reads requests from the device.
	TransportDevice = devicePath
	// TransportRing is FUSE over io_uring.
	TransportRing = "io_uring"
	// DisableRingVariable selects TransportDevice if it is not empty.
	DisableRingVariable = "TIERSTORE_DISABLE_IO_URING"
)

// ErrRingDisabled says that the administrator has not chosen io_uring.
var ErrRingDisabled = errors.New("fuse.enable_uring is off or $" + DisableRingVariable + " is set")

// prepareRing returns the reason why the connection cannot use io_uring, or formats its
// ring memory. The choice is final, so it first tries what a server will need.
func (c *Connection) prepareRing(input *fuse.InitIn) error {
	if os.Getenv(DisableRingVariable) != "" || input.Flags64()&fuse.CAP_OVER_IO_URING == 0 {
		return ErrRingDisabled
	}
	var system unix.Utsname
	_ = unix.Uname(&system)
	release := unix.ByteSliceToString(system.Release[:])
	queueCount, err := countCPUs("possible")
	err = errors.Join(err, checkRelease(release), checkAffinity(), checkUrings(queueCount))
	if err != nil {
		return err
	}
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return fmt.Errorf("inotify_init1: %w", err)
	}
	c.ProbeWatcher = os.NewFile(uintptr(watcher), "probe watcher")
	return formatRingMemory(c.RingMemory, queueCount)
}

// checkRelease requires the patch "fuse-uring: end fuse_req on io-uring cancel task work". Without
// it a request that is on its way to a dying server is lost, and its caller cannot even be killed.
func checkRelease(release string) error {
	version := make([]int, 3)
	_, _ = fmt.Sscanf(release, "%d.%d.%d", &version[0], &version[1], &version[2])
	isAtLeast := func(other ...int) bool { return slices.Compare(version, other) >= 0 }
	if isAtLeast(7, 1, 4) || isAtLeast(6, 18, 39) && !isAtLeast(6, 19) {
		return nil
	}
	return fmt.Errorf("kernel release is %q, expected at least 7.1.4, or 6.18.39 in its series", release)
}

// countCPUs returns the size of one of the kernel's CPU lists, such as "0-3,8".
func countCPUs(listName string) (count int, err error) {
	list, err := os.ReadFile("/sys/devices/system/cpu/" + listName)
	if err != nil {
		return 0, err
	}
	for part := range strings.SplitSeq(strings.TrimSpace(string(list)), ",") {
		bounds := strings.Split(part, "-")
		first, firstErr := strconv.Atoi(bounds[0])
		last, lastErr := strconv.Atoi(bounds[len(bounds)-1])
		count, err = count+last-first+1, errors.Join(err, firstErr, lastErr)
	}
	return count, err
}

// checkAffinity requires that a thread can be pinned to each CPU, since a probe
// reaches only the queue of the CPU that sends it.
func checkAffinity() error {
	onlineCount, err := countCPUs("online")
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	err = errors.Join(unix.SchedGetaffinity(0, &allowed), unix.SchedSetaffinity(0, &allowed))
	if err != nil {
		return fmt.Errorf("set the CPU affinity: %w", err)
	}
	if allowed.Count() < onlineCount {
		return fmt.Errorf("the process may use only %d of %d CPUs", allowed.Count(), onlineCount)
	}
	return nil
}

// checkUrings fails if seccomp, kernel.io_uring_disabled or a resource limit forbids count instances.
func checkUrings(count int) error {
	if count == 0 {
		return nil
	}
	instance, err := newUring()
	if err != nil {
		return err
	}
	return errors.Join(checkUrings(count-1), instance.close())
}
