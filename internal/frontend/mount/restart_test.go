package mount

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestBindMountSurvivesRestart(t *testing.T) {
	skipWithoutRoot(t)
	configPath, target := clienttest.Start(t, clienttest.Options{}).WriteConfig(0), t.TempDir()
	m := startMount(t, configPath, "-supervise")
	m.write("f", "content")
	check(t, unix.Mount(m.directory, target, "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) })
	m.handOver()
	require.Equal(t, "content", string(must(os.ReadFile(filepath.Join(target, "f")))))

	check(t, m.process.Signal(unix.SIGTERM))
	waitUntil(t, "the mount has exited", func() bool {
		return strings.HasPrefix(callers.ReadStatus(uint32(m.process.Pid)).GetText("State"), "Z")
	})
	restarted := exec.Command("/proc/self/exe", mountArgument, "-config", configPath, "-supervise", m.directory)
	output := must(restarted.StdoutPipe())
	check(t, restarted.Start())
	t.Cleanup(func() { _, _ = restarted.Process.Signal(unix.SIGTERM), restarted.Wait() })
	must(bufio.NewReader(output).ReadString('\n'))
	m.expectContent("f", "content")
	_, err := os.ReadFile(filepath.Join(target, "f"))
	expectedfailure.Run(t, "a stop and a start disconnect bind mounts", func(t require.TestingT) { require.NoError(t, err) })
}
