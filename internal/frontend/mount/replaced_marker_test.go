package mount

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestDescriptorFollowsRenameAfterClientHasMovedItsDirectory(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	a, b, store := startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(1)), cluster.NewClient(t, 2)
	check(t, os.Mkdir(a.getPath("new"), 0o755))
	a.write("new/log", "1")
	opened := a.open("new/log", unix.O_WRONLY|unix.O_APPEND)
	must(store.Rename(t.Context(), "new/log", "current/log"))
	must(store.Rename(t.Context(), "new/", "current/"))
	check(t, os.Rename(b.getPath("current"), b.getPath("archive")))
	err := errors.Join(getError(opened.WriteString("2")), opened.Sync(), opened.Close())
	expectedfailure.Run(t, "A descriptor loses its file after the client has moved its directory", func(t require.TestingT) { require.NoError(t, err) })
}
