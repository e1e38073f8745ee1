package main

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/cluster"
)

const (
	votersPerSite = 3
	// coordinatorLine is the layout of the host that runs the benchmark's coordinator.
	coordinatorLine = "10.255.255.254 0 0 0 0 0"
	// setupScript takes the host's address and the directory. Hosts share its paths, so each gets its own tmpfs there.
	setupScript = `ip link set lo up && ip address add "$1/8" dev tun0 && ip link set tun0 mtu 60000 txqueuelen 10000 up &&
mount --make-rprivate / && mount --mkdir -t tmpfs tmpfs "$2/data" && mount --mkdir -t tmpfs tmpfs "$2/processes"`
)

// host is one line of the layout.
type host struct {
	address netip.Addr
	site    int
	// kind names what runs on the host.
	kind   string
	device *os.File
	// tasks run on the thread that is in the host's namespaces.
	tasks chan func()
}

// readLayout returns the hosts of the file at path, followed by the coordinator's.
func readLayout(path string) (hosts []*host, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var metadataCounts [cluster.SiteCount]int
	for line := range strings.Lines(strings.TrimSpace(string(content)) + "\n" + coordinatorLine) {
		h := &host{tasks: make(chan func())}
		var address string
		var metadataCount, otherCount, clientWeight, mountWeight int
		_, err = fmt.Sscan(line, &address, &h.site, &metadataCount, &otherCount, &clientWeight, &mountWeight)
		if err == nil {
			h.address, err = netip.ParseAddr(address)
		}
		if err != nil || !strings.HasPrefix(address, "10.") || h.site < 0 || h.site >= cluster.SiteCount {
			return nil, fmt.Errorf("%s has the line %q, expected an address in 10/8, a site and four counts", path, line)
		}
		var parts []string
		addPart := func(name string, count int) {
			if count > 0 {
				parts = append(parts, name)
			}
		}
		voterCount := min(metadataCount, max(0, votersPerSite-metadataCounts[h.site]))
		metadataCounts[h.site] += metadataCount
		addPart("voter", voterCount)
		addPart("executor", metadataCount-voterCount)
		addPart("home", otherCount)
		addPart("client", clientWeight)
		addPart("mount", mountWeight)
		h.kind = strings.Join(parts, "+")
		hosts = append(hosts, h)
	}
	return hosts, nil
}

func (h *host) runTask(task func() error) error {
	errs := make(chan error)
	h.tasks <- func() { errs <- task() }
	return <-errs
}

// runCommand puts the output in its error if output is nil.
func (h *host) runCommand(ctx context.Context, output io.Writer, arguments ...string) error {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	var kept strings.Builder
	if output == nil {
		output = &kept
	}
	command.Stdout, command.Stderr = output, output
	err := h.runTask(command.Run)
	if err != nil {
		return fmt.Errorf("%v: %w %s", command, err, &kept)
	}
	return nil
}

func (h *host) createNamespaces(directory string) error {
	go func() {
		runtime.LockOSThread()
		for task := range h.tasks {
			task()
		}
	}()
	err := h.runTask(func() error { return unix.Unshare(unix.CLONE_NEWNET | unix.CLONE_NEWNS) })
	if err == nil {
		err = h.runTask(h.openDevice)
	}
	if err != nil {
		return err
	}
	return h.runCommand(context.Background(), nil, "sh", "-c", setupScript, "sh", h.address.String(), directory)
}

func (h *host) openDevice() error {
	request, err := unix.NewIfreq("tun0")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	h.device = os.NewFile(uintptr(descriptor), "tun0")
	return err
}
