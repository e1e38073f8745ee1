package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestSyncOfDirectoryCommitsEntryOfOpenFile(t *testing.T) {
	a, b, _ := startMounts(t)
	a.open("new", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	check(t, a.open("", unix.O_RDONLY).Sync())
	_, err := os.Stat(b.getPath("new"))
	expectedfailure.Run(t, "fsync of a directory does not commit a new entry", func(t require.TestingT) { require.NoError(t, err) })
}

func TestCreateInDeletedRootFails(t *testing.T) {
	a, _, store := startMounts(t)
	a.runShell("touch file; rm file")
	must(store.Apply(t.Context(), clientcore.Delete(a.prefix)))
	err := os.WriteFile(a.getPath("late"), nil, 0o644)
	expectedfailure.Run(t, "A deleted volume returns", func(t require.TestingT) { require.ErrorIs(t, err, unix.ENOENT) })
}
