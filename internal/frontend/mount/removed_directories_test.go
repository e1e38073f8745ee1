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
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.runShell("mkdir -p x/d/e y; echo former > x/f; echo current > y/f; touch x/d/g; ln -s ../../f x/d/e/link")
	resume := b.startJob(`cd x/d/e; set +e; echo; while read line; do
		for call in "cat ../../f" "cat link" "ls ../.." "stat -c %s ../.." "chmod 755 ../.." "touch ../../new" "env -C ../.. true"; do
			$call 2>&1 | grep -c "Stale file handle" | tr -d '\n'
		done
		echo " $(cat ../g ` + b.getPath("x/f") + `) $(cat ../../f 2> /dev/null)"
	done`)
	a.rename("x/d", "y/d")
	for _, replaceWorker := range []func(){func() {}, b.handOver, b.crashWorker} {
		replaceWorker()
		require.Equal(t, "1111111 former \n", resume())
	}
	a.expectNames("x", "f")
	// This lookup moves the kernel's entry.
	b.expectNames("y/d", "e g")
	require.Equal(t, "0000000 former current\n", resume())
}

func TestParentOfOpenDirectoryIsNoFormerOne(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p x/d x/removed y; touch x/f")
	moved, removed := b.open("x/d", unix.O_RDONLY), b.open("x/removed", unix.O_RDONLY)
	testAccess := func(start *os.File) error { return unix.Faccessat(int(start.Fd()), "../f", unix.F_OK, 0) }
	check(t, testAccess(moved))
	a.runShell("mv x/d y; rmdir x/removed")
	expectErrno(t, "access through a moved directory", testAccess(moved), unix.ESTALE)
	check(t, testAccess(removed))
	b.expectNames("y/d", "")
	expectErrno(t, "access after a lookup of the new name", testAccess(moved), unix.ENOENT)
	check(t, unix.Faccessat(int(moved.Fd()), "../../x/f", unix.F_OK, 0))
}

func TestParentOfPathDescriptorIsNoFormerOne(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir -p x/d y; touch x/f")
	moved := b.open("x/d", unix.O_PATH)
	a.rename("x/d", "y/d")
	err := unix.Faccessat(int(moved.Fd()), "../f", unix.F_OK, 0)
	expectedfailure.Run(t, ".. leads from an O_PATH descriptor to a former parent", func(t require.TestingT) { require.Error(t, err) })
}

func TestRefusalInFormerParentKeepsBindMount(t *testing.T) {
	skipWithoutRoot(t)
	a, b, _ := startMounts(t)
	a.runShell("mkdir d y; echo covered > config")
	moved, readConfig := b.open("d", unix.O_RDONLY), b.startContainer()
	a.rename("d", "y/d")
	expectErrno(t, "access to a covered file", unix.Faccessat(int(moved.Fd()), "../config", unix.F_OK, 0), unix.ENOMEM)
	require.Equal(t, "bound\n", readConfig())
}

// After a local rmdir the kernel fails each lookup in the directory, and only a lookup would show the mount the caller.
func TestLookupInRemovedDirectoryChecksItsMode(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	output := m.runShell(`mkdir -m 700 d; cd d; rmdir "$PWD"; LC_ALL=C setpriv --reuid 9 --regid 9 --clear-groups stat f 2>&1 || true`)
	require.Contains(t, output, "cannot stat")
	expectedfailure.Run(t, "A lookup in a removed directory gives ENOENT", func(t require.TestingT) { require.Contains(t, output, "Permission denied") })
}
