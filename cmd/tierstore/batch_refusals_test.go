package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestBatchReportsEarlyConflictAndSubmount(t *testing.T) {
	localclustertest.SkipWithoutFUSE(t)
	c, binary := localclustertest.Start(t, localcluster.Options{Mount: true}), localclustertest.GetBinary(t)
	root, remotePath := c.GetMountPath(0), filepath.Join(c.GetMountPath(1), "f")
	require.NoError(t, os.WriteFile(remotePath, []byte("old"), 0o644))
	for _, script := range []string{`stat -c %y f > report; printf new > "$0"`, `test -s f; echo longer > "$0"; cat f`} {
		command := exec.CommandContext(t.Context(), binary, "batch", "-C", root, "--", "sh", "-c", script, remotePath)
		output, _ := command.CombinedOutput()
		assert.Equal(t, conflictExitStatus, command.ProcessState.ExitCode(), "%s: %s", script, output)
	}

	if os.Geteuid() != 0 {
		t.Skip("a bind mount needs root")
	}
	mountPoint := filepath.Join(root, "fares")
	require.NoError(t, os.Mkdir(mountPoint, 0o755))
	require.NoError(t, unix.Mount(t.TempDir(), mountPoint, "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) })
	output, _ := exec.CommandContext(t.Context(), binary, "batch", "-C", root, "touch", "fares/f").CombinedOutput()
	require.Contains(t, string(output), "cannot include the mount")
}
