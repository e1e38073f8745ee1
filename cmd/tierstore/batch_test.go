package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestBatchCommitsEverythingOrNothing(t *testing.T) {
	localclustertest.SkipWithoutFUSE(t)
	c, binary := localclustertest.Start(t, localcluster.Options{Mount: true}), localclustertest.GetBinary(t)
	for _, testCase := range []struct {
		name, lastCommand string
		expectedStatus    int
	}{
		{"success", `test ! -e "$REMOTE/a"`, 0},
		{"create elsewhere", `echo > "$REMOTE/unrelated"`, 0},
		{"failure", "exit 3", 3},
		{"killed", "kill -9 $$", 137},
		{"interrupted", "trap 'exit 0' TERM; kill $PPID; while :; do sleep 0.1; done", 1},
		{"conflict", `echo other > "$REMOTE/input"`, conflictExitStatus},
		{"nested", binary + " batch true", 1},
	} {
		local, remote := filepath.Join(c.GetMountPath(0), testCase.name), filepath.Join(c.GetMountPath(1), testCase.name)
		require.NoError(t, os.Mkdir(local, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(local, "input"), []byte("content"), 0o644))
		script := "set -e; cat input > a; mkdir d; cat a > d/b; " + testCase.lastCommand
		command := exec.CommandContext(t.Context(), binary, "batch", "-C", local, "--", "sh", "-c", script)
		command.Env = append(os.Environ(), "REMOTE="+remote)
		output, _ := command.CombinedOutput()
		require.Equal(t, testCase.expectedStatus, command.ProcessState.ExitCode(), "%s: %s", testCase.name, output)
		for _, name := range []string{"a", "d/b"} {
			content, err := os.ReadFile(filepath.Join(remote, name))
			if testCase.expectedStatus == 0 {
				require.Equal(t, "content", string(content), "%s: %v", name, err)
			} else {
				require.ErrorIs(t, err, os.ErrNotExist, testCase.name)
			}
		}
	}
	views, err := os.ReadDir(filepath.Join(c.GetMountPath(0), ".txn"))
	require.NoError(t, err)
	require.Empty(t, views)

	lookalike := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(lookalike, ".txn"), 0o755))
	output, _ := exec.CommandContext(t.Context(), binary, "batch", "-C", lookalike, "true").CombinedOutput()
	require.Contains(t, string(output), "not under the root of a tierstore mount")
}

func TestRelaxedBatchIgnoresNewEntryOfItsDirectory(t *testing.T) {
	c, binary := localclustertest.Start(t, localcluster.Options{Mount: true}), localclustertest.GetBinary(t)
	local, remote := filepath.Join(c.GetMountPath(0), "d"), filepath.Join(c.GetMountPath(1), "d")
	require.NoError(t, os.Mkdir(local, 0o755))
	for option, expectedStatus := range map[string]int{"--relaxed=false": conflictExitStatus, "--relaxed": 0} {
		command := exec.CommandContext(t.Context(), binary, "batch", "-C", local, option, "--",
			"sh", "-ec", `stat . > /dev/null; echo > "$0/other$1"; echo > "own$1"`, remote, option)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "%s: %s", option, output)
	}
}
