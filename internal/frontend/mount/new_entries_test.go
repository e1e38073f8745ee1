package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
	"tierstore.example/tierstore/mountfs"
)

func TestSyncOfDirectoryCommitsEntryOfOpenFile(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("rewritten", "old")
	created := a.open("new", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	a.open("rewritten", unix.O_WRONLY|unix.O_TRUNC)
	check(t, a.open("", unix.O_RDONLY).Sync())
	b.expectContent("new", "")
	b.expectContent("rewritten", "old")
	must(created.WriteString("content"))
	check(t, created.Close())
	b.expectContent("new", "content")
}

func TestSyncOfDirectoryCommitsEntryOfOpenLog(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir d")
	for _, directory := range []string{"", "d/"} {
		a.open(directory+"log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
		check(t, a.open(directory, unix.O_RDONLY).Sync())
		b.expectContent(directory+"log", "")
	}
}

func TestCreateInDeletedRootFails(t *testing.T) {
	a, _, store := startMounts(t)
	a.runShell("touch file; rm file")
	opened := a.open("opened", unix.O_WRONLY|unix.O_CREAT)
	must(store.Apply(t.Context(), clientcore.Delete(a.prefix)))
	require.ErrorIs(t, os.WriteFile(a.getPath("late"), nil, 0o644), unix.ENOENT)
	require.ErrorIs(t, opened.Close(), unix.ENOENT)
	require.ErrorIs(t, os.Mkdir(a.getPath("d"), 0o755), unix.ENOENT)
	check(t, os.Chmod(a.directory, 0o700))
	require.ErrorIs(t, commitDirect(a.openDirect(""), func(tx *mountfs.Tx) { tx.WriteFile("new", nil, 0o600) }), unix.ENOENT)
	view := a.begin("t")
	view.write("late", "")
	require.ErrorIs(t, view.commit(), unix.ENOENT)
	require.ErrorIs(t, getError(store.Stat(t.Context(), a.prefix)), clientcore.ErrNotFound)

	must(store.PutBytes(t.Context(), a.prefix+"restored", nil))
	a.write("late", "")
}

func TestCreateInDeletedRootFailsAfterWorkerCrash(t *testing.T) {
	a, _, store := startMounts(t)
	a.runShell("touch file; rm file")
	m := startMount(t, sharedCluster.cluster.GetSiteOnlyConfigPath(0), "-supervise", "-prefix", a.prefix)
	must(store.Apply(t.Context(), clientcore.Delete(a.prefix)))
	m.crashWorker()
	require.ErrorIs(t, os.WriteFile(m.getPath("late"), nil, 0o644), unix.ENOENT)
}

func TestNewWorkerLearnsOfRoot(t *testing.T) {
	v := volume.New(&backend.Store{Context: t.Context(), Client: &writebehind.Client{Client: clienttest.New(t)}, Prefix: "volume/"})
	for _, isExpected := range []bool{false, true} {
		check(t, v.Store.LookUpRoot(fstree.BackgroundTask{Ctx: v.Store.Context}))
		require.Equal(t, isExpected, v.Store.HasSeenRoot.Load())
		must(v.Store.Client.PutBytes(v.Store.Context, "volume/f", nil))
	}
}
