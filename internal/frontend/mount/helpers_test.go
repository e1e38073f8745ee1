package mount

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
	"tierstore.example/tierstore/internal/test/polltest"
)

// A process must not serve a mount that it uses, so the tests run their own
// binary as the mount command. They are not parallel, because a fork flushes the
// descriptors of every test.
const mountArgument = "serve-mount"

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != mountArgument {
		status := m.Run()
		if err := stopSharedCluster(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			status = 1
		}
		os.Exit(status)
	}
	if err := runMountCommand(os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runMountCommand(arguments []string) error {
	var config Config
	flags := flag.NewFlagSet(mountArgument, flag.ExitOnError)
	flags.StringVar(&config.Prefix, "prefix", "", "")
	flags.StringVar(&config.MetricsAddress, "metrics-address", "", "")
	flags.StringVar(&config.Version, "version", "", "")
	flags.StringVar(&config.ControlSocket, "control-socket", "", "")
	flags.StringVar(&sysctlDirectory, "sysctl-directory", sysctlDirectory, "")
	flags.StringVar(&clock.BootIDPath, "boot-id-path", clock.BootIDPath, "")
	flags.Var(&config.Acknowledgment, "acknowledge", "")
	flags.BoolVar(&config.IsReadOnly, "read-only", false, "")
	flags.DurationVar(&config.Timeout, "timeout", clientcore.DefaultTimeout, "")
	flags.IntVar(&config.maxNodeCount, "max-node-count", 0, "")
	flags.IntVar(&volume.MaxDescriptorRecords, "max-descriptor-records", volume.MaxDescriptorRecords, "")
	flags.Int64Var(&config.MemoryLimit, "memory-limit", 0, "")
	configPath, isSupervised := flags.String("config", "", ""), flags.Bool("supervise", false, "")
	cacheBytes := flags.Int64("cache-bytes", 0, "")
	isPinned := flags.Bool("pin", false, "")
	_ = flags.Parse(arguments)
	clientConfig, err := clientcore.LoadConfig(*configPath)
	if err != nil {
		return err
	}
	clientConfig.Timeout, clientConfig.CacheBytes = config.Timeout, *cacheBytes
	if *isPinned {
		clientConfig.PinnedNodes = []string{clientConfig.Nodes[0].Name}
	}
	config.Client, err = clientcore.New(clientConfig)
	if err != nil {
		return err
	}
	var newWorker func() *exec.Cmd
	if *isSupervised {
		newWorker = func() *exec.Cmd { return &exec.Cmd{Path: "/proc/self/exe", Args: os.Args, Stderr: os.Stderr} }
	}
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM)
	defer stop()
	return Run(ctx, config, flags.Arg(0), newWorker, func() { fmt.Println("mounted") })
}

var checkAvailableOnce = sync.OnceValue(CheckAvailable)

func skipWithoutFUSE(t testing.TB) {
	if err := checkAvailableOnce(); err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
}

type testMount struct {
	t         testing.TB
	directory string
	process   *os.Process
	// waitForExit returns the exit status of the process. After that call the cleanup accepts any status.
	waitForExit func() int
	// prefix is the key of the root, if startSiteMounts chose it.
	prefix string
}

func startMount(t testing.TB, configPath string, flags ...string) *testMount {
	return startMountProgram(t, "/proc/self/exe", append([]string{mountArgument, "-config", configPath}, flags...)...)
}

// startMountProgram appends the mount point to arguments.
func startMountProgram(t testing.TB, program string, arguments ...string) *testMount {
	skipWithoutFUSE(t)
	// Unlike t.TempDir, this directory is searchable by other users.
	directory := must(os.MkdirTemp("", "tierstore-mount-"))
	command := exec.Command(program, append(arguments, directory)...)
	command.Stderr, command.SysProcAttr = os.Stderr, &unix.SysProcAttr{Pdeathsig: unix.SIGTERM}
	output := must(command.StdoutPipe())
	check(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(unix.SIGCONT)
		_ = command.Process.Signal(unix.SIGTERM)
		if command.ProcessState != nil {
			t.Logf("mount process: %v", command.ProcessState)
		} else if err := command.Wait(); command.ProcessState.Exited() && err != nil {
			t.Errorf("mount process: %v", err)
		} else if err != nil {
			t.Logf("mount process: %v", err)
		}
		_ = unix.Unmount(directory, unix.MNT_DETACH)
		_ = os.Remove(directory)
	})
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatalf("mount did not start: %v", err)
	}
	return &testMount{t: t, directory: directory, process: command.Process, waitForExit: func() int {
		_ = command.Wait()
		return command.ProcessState.ExitCode()
	}}
}

// must is for calls whose failure leaves nothing to test.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectErrno(t testing.TB, operation string, actual error, expected unix.Errno) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("%s: error = %v, expected %v", operation, actual, expected)
	}
}

func getError[T any](_ T, err error) error { return err }

var waitUntil = polltest.Poller{Timeout: 30 * time.Second, Interval: 10 * time.Millisecond}.WaitUntil

func (m *testMount) getPath(name string) string { return filepath.Join(m.directory, name) }

// open returns a blocking descriptor that the cleanup closes.
func (m *testMount) open(name string, flags int) *os.File {
	m.t.Helper()
	descriptor, err := unix.Open(m.getPath(name), flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		m.t.Fatalf("open %s with flags %#x: %v", name, flags, err)
	}
	opened := os.NewFile(uintptr(descriptor), name)
	m.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (m *testMount) write(name, content string) {
	m.t.Helper()
	check(m.t, os.WriteFile(m.getPath(name), []byte(content), 0o644))
}

func (m *testMount) expectContent(name, expected string) {
	m.t.Helper()
	if actual, err := os.ReadFile(m.getPath(name)); err != nil || string(actual) != expected {
		m.t.Errorf("%s has %d bytes %.40q (error %v), expected %d bytes %.40q", name, len(actual), actual, err, len(expected), expected)
	}
}

func (m *testMount) expectAbsent(name string) {
	m.t.Helper()
	expectErrno(m.t, "lstat "+name, getError(os.Lstat(m.getPath(name))), unix.ENOENT)
}

func (m *testMount) expectNames(directory, expected string) {
	m.t.Helper()
	var names []string
	for _, child := range must(os.ReadDir(m.getPath(directory))) {
		names = append(names, child.Name())
	}
	if actual := strings.Join(names, " "); actual != expected {
		m.t.Errorf("directory %q lists %q, expected %q", directory, actual, expected)
	}
}

// newShell returns a script that starts in the mount.
func (m *testMount) newShell(script string) *exec.Cmd {
	command := exec.Command("bash", "-c", `set -eo pipefail; cd "$0"; `+script, m.directory)
	command.SysProcAttr = &unix.SysProcAttr{Setpgid: true}
	return command
}

func (m *testMount) runShell(script string) string {
	m.t.Helper()
	output, err := m.newShell(script).CombinedOutput()
	if err != nil {
		m.t.Fatalf("script %q: %v\n%s", script, err, output)
	}
	return string(bytes.TrimSpace(output))
}

type statistics struct {
	PID, Requests, Reads, Commits int
	OpenFiles                     int `json:"open_files"`
	DirtyBytes                    int `json:"dirty_bytes"`
	ReadBytes                     int `json:"read_bytes"`
}

func (m *testMount) getStatistics() (result statistics) {
	buffer := make([]byte, 1024)
	check(m.t, json.Unmarshal(buffer[:must(unix.Getxattr(m.directory, statisticsAttribute, buffer))], &result))
	return result
}

func (m *testMount) expectCommits(operation string, expected int, run func()) {
	m.t.Helper()
	before := m.getStatistics().Commits
	run()
	if actual := m.getStatistics().Commits - before; actual != expected {
		m.t.Errorf("%s took %d commits, expected %d", operation, actual, expected)
	}
}

// readAt makes exactly one system call.
func readAt(opened *os.File, offset int64, length int) (string, error) {
	buffer := make([]byte, length)
	count, err := unix.Pread(int(opened.Fd()), buffer, offset)
	return string(buffer[:max(count, 0)]), err
}

func expectRead(t testing.TB, opened *os.File, offset int64, length int, expected string) {
	t.Helper()
	if actual, err := readAt(opened, offset, length); err != nil || actual != expected {
		t.Errorf("pread(%s, offset=%d, length=%d) = %.40q, %v, expected %.40q", opened.Name(), offset, length, actual, err, expected)
	}
}

func writeAt(t testing.TB, opened *os.File, offset int64, content string) {
	t.Helper()
	check(t, getError(opened.WriteAt([]byte(content), offset)))
}
