package csi

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/mountfs"
)

// volumeVariable makes the test binary an application on the volume at that path.
const volumeVariable = "TIERSTORE_TEST_VOLUME"

func TestMain(m *testing.M) {
	volume := os.Getenv(volumeVariable)
	if volume == "" {
		os.Exit(m.Run())
	}
	fmt.Println(runApplication(volume))
}

func getRequestCount(volume string) (int, error) {
	var statistics struct{ Requests int }
	buffer := make([]byte, 1024)
	length, err := unix.Getxattr(volume, "tierstore.statistics", buffer)
	if err == nil {
		err = json.Unmarshal(buffer[:length], &statistics)
	}
	return statistics.Requests, err
}

// runApplication prints a file once it reads that from shared memory, and again after a line of input.
func runApplication(volume string) error {
	const readCount = 200
	files, err := mountfs.Open(volume)
	if err == nil {
		err = files.WriteFile("file", []byte("old"), 0o600)
	}
	for deadline := time.Now().Add(30 * time.Second); err == nil && time.Now().Before(deadline); {
		before, beforeErr := getRequestCount(volume)
		var content []byte
		for range readCount {
			content, err = files.ReadFile("file")
		}
		after, afterErr := getRequestCount(volume)
		err = errors.Join(err, beforeErr, afterErr)
		if err == nil && after-before < readCount/4 {
			fmt.Println(string(content))
			_, _ = fmt.Scanln()
			content, err = files.ReadFile("file")
			fmt.Println(string(content))
			return err
		}
	}
	return errors.Join(errors.New("no read used shared memory"), err)
}

func TestUnprivilegedContainerReadsSharedMemory(t *testing.T) {
	cluster := startCluster(t)
	var system unix.Utsname
	var major, minor int
	require.NoError(t, unix.Uname(&system))
	_, _ = fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor)
	if major*100+minor < 609 {
		t.Skip("FUSE passthrough needs Linux 6.9")
	}
	h := startHost(t, cluster.GetSiteOnlyConfigPath(0))
	require.NoError(t, h.publishVolume(h.createVolume("data"), "pod", false))
	require.NoError(t, os.Mkdir(h.getPath("data"), 0o755))
	executable, err := os.ReadFile("/proc/self/exe")
	require.NoError(t, errors.Join(err, os.WriteFile(h.getPath("application"), executable, 0o755)))
	// The container's clock is behind, so it would take every expired lease for a running one.
	command := exec.Command("unshare", "--mount", "--pid", "--fork", "--mount-proc", "--ipc", "--net", "--time",
		"--boottime=-20", "sh", "-c", `mount --rbind "$0" "$1" && exec setpriv --reuid=1000 --regid=1000 --clear-groups "$2"`,
		h.getPath("pod"), h.getPath("data"), h.getPath("application"))
	command.Env = append(os.Environ(), volumeVariable+"="+h.getPath("data"))
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr))
	h.startProcess(command)
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	require.Equal(t, "old", lines.Text())

	pids := h.findMountProcesses()
	signalMount := func(signal unix.Signal) {
		for _, pid := range pids {
			_ = unix.Kill(pid, signal)
		}
	}
	signalMount(unix.SIGSTOP)
	store, err := clientcore.Open(cluster.GetSiteOnlyConfigPath(1))
	require.NoError(t, err)
	defer store.Close()
	_, err = store.PutBytes(t.Context(), "volumes/data/file", []byte("new"))
	require.NoError(t, errors.Join(err, input.Close()))
	time.Sleep(100 * time.Millisecond)
	signalMount(unix.SIGCONT)
	require.True(t, lines.Scan())
	require.Equal(t, "new", lines.Text())
}
