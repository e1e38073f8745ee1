package callers

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCallsOf32BitAnd64BitProgramsAreDecodedAlike(t *testing.T) {
	for _, architecture := range []string{"amd64", "386"} {
		t.Run(architecture, func(t *testing.T) { checkCalls(t, architecture) })
	}
}

func checkCalls(t *testing.T, architecture string) {
	programPath, fifoPath := filepath.Join(t.TempDir(), "blocked"), filepath.Join(t.TempDir(), "fifo")
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", programPath, "./testdata/blocked")
	build.Env, build.Stderr = append(os.Environ(), "GOARCH="+architecture), t.Output()
	require.NoError(t, build.Run())
	require.NoError(t, unix.Mkfifo(fifoPath, 0o600))
	expectCall := func(name string, describe func(*Call) []any, expected ...any) {
		command := exec.CommandContext(t.Context(), programPath, name, fifoPath)
		err := command.Start()
		if errors.Is(err, unix.ENOEXEC) {
			t.Skipf("the kernel does not run programs for %s", architecture)
		}
		require.NoError(t, err)
		defer func() { _ = errors.Join(command.Process.Kill(), command.Wait()) }()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			call, err := GetCall(uint32(command.Process.Pid), func() {})
			require.NoError(t, err)
			assert.Equal(t, expected, describe(&call))
		}, time.Minute, time.Millisecond, name)
	}
	expectCall("open", func(call *Call) []any {
		flags, _ := call.GetOpenFlags()
		paths, _ := call.GetPaths()
		return []any{paths, flags&unix.O_TRUNC != 0}
	}, []string{fifoPath}, true)
	expectCall("pwritev2", func(call *Call) []any {
		write, err := call.GetWrite()
		return []any{write, err}
	}, Write{Length: 8, Flags: unix.RWF_APPEND}, nil)
	for _, name := range []string{"sendfile", "sendfile64"} {
		expectCall(name, func(call *Call) []any {
			transfer, _ := call.GetTransfer()
			offset, err := transfer.GetOffset()
			return []any{offset, transfer.Length, err}
		}, int64(7), int64(9), nil)
	}
}
