package mount

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestDescriptorFollowsRenameAfterClientHasMovedItsDirectory(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	a, b, store := startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(1)), cluster.NewClient(t, 2)
	check(t, os.Mkdir(a.getPath("new"), 0o755))
	a.write("new/log", "1")
	opened, directory := a.open("new/log", unix.O_WRONLY|unix.O_APPEND), a.open("new", unix.O_RDONLY)
	must(store.Rename(t.Context(), "new/log", "current/log"))
	// This mount never sees the directory that moves.
	later := startMount(t, cluster.WriteConfig(2)).open("current/log", unix.O_WRONLY|unix.O_APPEND)
	must(store.Rename(t.Context(), "new/", "current/"))
	check(t, os.Rename(b.getPath("current"), b.getPath("archive")))
	check(t, errors.Join(getError(opened.WriteString("2")), opened.Sync(), opened.Close(), getError(later.WriteString("3")), later.Close()))
	b.expectContent("archive/log", "123")
	check(t, unix.Mkdirat(int(directory.Fd()), "child", 0o755))
	b.expectNames("archive", "child log")
}
