package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestRemovedDirectoryShowsNoOutdatedMode(t *testing.T) {
	a, b, _ := startMounts(t)
	store := must(clientcore.Open(sharedCluster.cluster.GetAdminConfigPath()))
	defer store.Close()
	a.runShell("mkdir -m 755 d")
	opened, removed := b.open("d", os.O_RDONLY), b.enter("d")
	a.runShell("chmod 700 d; rmdir d")
	// After a sweep, as after its retention, a node no longer restores a removed object.
	must(store.PutBytes(t.Context(), object.SweepKey, nil))
	expectErrno(t, "fstat", getError(opened.Stat()), unix.ESTALE)
	expectErrno(t, "fchmod", opened.Chmod(0o750), unix.ESTALE)
	removed.expectAbsent("f")
}

func TestWorkingDirectoryPathFollowsRemoteRename(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p x/d y")
	// Unlike the shell's built-in command, this pwd only calls getcwd.
	path := b.runShell("cd x/d; mv " + a.getPath("x/d") + " " + a.getPath("y") + "; env -u PWD pwd -P")
	expectedfailure.Run(t, "getcwd gives a former path", func(t require.TestingT) {
		require.Equal(t, b.getPath("y/d"), path)
	})
}

func TestParentOfWorkingDirectoryFollowsRemoteRename(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p x/d y; echo former > x/f; echo current > y/f")
	content := b.runShell("cd x/d; mv " + a.getPath("x/d") + " " + a.getPath("y") + "; cat ../f")
	expectedfailure.Run(t, ".. leads to a directory's former parent", func(t require.TestingT) { require.Equal(t, "current", content) })
}
