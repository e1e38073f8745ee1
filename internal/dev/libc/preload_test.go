package libc

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

const testTimeout = 30 * time.Second

// fixture has the mount that programs use, and that of another site.
type fixture struct{ libraryPath, local, remote string }

func (f fixture) newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	if command.Err != nil {
		t.Skip(command.Err)
	}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(unix.SIGTERM) }, testTimeout
	command.Env, command.Stderr = append(os.Environ(), "LD_PRELOAD="+f.libraryPath), t.Output()
	return command
}

func startCommand(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func (f fixture) getRequestCount(t *testing.T) int {
	var statistics struct{ Requests int }
	buffer := make([]byte, 1024)
	length, err := unix.Getxattr(f.local, "tierstore.statistics", buffer)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(buffer[:length], &statistics))
	return statistics.Requests
}

// expectRequests repeats operation until 20 in a row send at most maxCount kernel requests.
func (f fixture) expectRequests(t *testing.T, maxCount int, operation func()) {
	for deadline := time.Now().Add(testTimeout); ; {
		before := f.getRequestCount(t)
		for range 20 {
			operation()
		}
		count := f.getRequestCount(t) - before
		if count <= maxCount {
			return
		}
		require.True(t, time.Now().Before(deadline), "20 operations sent %d requests, expected %d", count, maxCount)
	}
}

// checkReads takes a function that returns the size and content of the file name.
func (f fixture) checkReads(t *testing.T, name string, read func() string) {
	for _, content := range []string{"first", "the second", strings.Repeat("x", 50_000), "last"} {
		require.NoError(t, os.WriteFile(f.remote+name, []byte(content), 0o644))
		check := func() { require.Equal(t, fmt.Sprint(len(content), " ", content), read()) }
		check()
		if len(content) < 100 {
			f.expectRequests(t, 15, check)
		}
	}
}

func (f fixture) checkProgram(t *testing.T, directory string, arguments ...string) {
	command := f.newCommand(t, arguments...)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr))
	startCommand(t, command)
	defer input.Close()
	lines := bufio.NewScanner(output)
	call := func(words ...any) string {
		_, _ = fmt.Fprintln(input, words...)
		require.True(t, lines.Scan(), "no answer to %v", words)
		return lines.Text()
	}
	f.checkReads(t, "/file", func() string { return call("read", directory+"/file") })
	for round := range 20 {
		expected := fmt.Sprintf("round-%03d", round)
		call("write", directory+"/file", expected)
		actual, err := os.ReadFile(f.remote + "/file")
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		require.Equal(t, "9 "+expected, call("read", directory+"/file"))
	}
}

func (f fixture) checkRewritesMatchLocalDisk(t *testing.T) {
	for _, program := range []string{
		`r = o("rb"); w = o("wb"); w.write(b"fresh"); print(os.fstat(r.fileno()).st_size, r.read(2), r.read())`,
		`r = o("rb"); w = open("link", "wb", 0); w.write(b"fresh"); print(r.read())`,
		`r = o("rb+"); w = o("wb"); w.write(b"fresh"); print(r.read())`,
		`r = o("rb"); w = o("wb"); w.write(b"fresh"); os.sendfile(1, r.fileno(), 0, 5)`,
		`a = o("wb"); b = o("wb"); a.write(b"aaaa"); b.write(b"bb"); a.close(); b.close()`,
		`a = o("ab"); w = o("wb"); w.write(b"W"); a.write(b"A"); a.close(); w.close()`,
		`p = os.popen("cat >> f", "w"); w = o("wb"); w.write(b"W"); p.write("A"); p.close(); w.close()`,
		`w = o("wb"); w.write(b"log"); os.kill(os.getpid(), 9)`,
	} {
		script := `cd "$0"; echo original > f; ln -sf f link
			python3 -c 'import os; o = lambda mode: open("f", mode, 0); ` + program + `'; cat f`
		expected, err := f.newCommand(t, "sh", "-c", script, t.TempDir()).Output()
		require.NoError(t, err)
		actual, err := f.newCommand(t, "sh", "-c", script, f.local).Output()
		require.NoError(t, err)
		assert.Equal(t, string(expected), string(actual), program)
	}
}

func (f fixture) checkNginx(t *testing.T) {
	directory := t.TempDir()
	config := fmt.Sprintf(`daemon off; user root; pid %[1]s/pid; events {}
		http { access_log off; sendfile on; server { listen unix:%[1]s/socket; root %[2]s; } }`, directory, f.local)
	require.NoError(t, os.WriteFile(directory+"/config", []byte(config), 0o600))
	startCommand(t, f.newCommand(t, "nginx", "-e", "stderr", "-c", directory+"/config"))
	require.Eventually(t, func() bool { return unix.Access(directory+"/pid", 0) == nil }, testTimeout, time.Millisecond)
	client := http.Client{Transport: &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("unix", directory+"/socket")
		},
	}}
	f.checkReads(t, "/page", func() string {
		response, err := client.Get("http://nginx/page")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return fmt.Sprintf("%d %s", response.ContentLength, body)
	})
}

func TestProgramsUnderPreloadLibrary(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing the user ID and the namespaces requires root")
	}
	const roundTrip = 2 * time.Millisecond
	options := localcluster.Options{Mount: true, RoundTrips: [3]time.Duration{roundTrip, roundTrip, roundTrip}}
	c := localclustertest.Start(t, options)
	require.NoError(t, os.Chmod(filepath.Join(c.GetMountPath(0), ".."), 0o755))
	f := fixture{localclustertest.BuildPreloadLibrary(t), c.GetMountPath(0), c.GetMountPath(1)}
	t.Run("Python", func(t *testing.T) { f.checkProgram(t, f.local, "python3", "testdata/program.py") })
	t.Run("Node", func(t *testing.T) { f.checkProgram(t, f.local, "node", "testdata/program.mjs") })
	t.Run("Java", func(t *testing.T) { f.checkProgram(t, f.local, "java", "testdata/Program.java") })
	t.Run("nginx", f.checkNginx)
	t.Run("Rewrites", f.checkRewritesMatchLocalDisk)
	t.Run("Container", func(t *testing.T) {
		directory := t.TempDir()
		f.checkProgram(t, directory, "unshare", "--mount", "--pid", "--fork", "--mount-proc", "--ipc", "--net",
			"--time", "--boottime=-20", "sh", "-c",
			`mount --bind "$0" "$1" && exec setpriv --bounding-set=-all python3 testdata/program.py`, f.local, directory)
	})
	t.Run("Placeholders", func(t *testing.T) {
		require.NoError(t, f.newCommand(t, "python3", "testdata/placeholders.py", f.local, f.remote).Run())
	})
}
