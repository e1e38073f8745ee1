package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

// A call by path keeps using the File that it has found, also after the release of its last descriptor.
func TestReleasedFileFollowsRename(t *testing.T) {
	client := clienttest.New(t)
	v := New(&backend.Store{Context: t.Context(), Client: &writebehind.Client{Client: client}})
	_, err := client.PutBytes(t.Context(), "log", []byte("line"))
	require.NoError(t, err)
	info, err := client.Stat(t.Context(), "log")
	require.NoError(t, err)
	f := v.shareFile(newCommittedFile(v, fstree.Address{Key: "log", FileID: info.FileID}, &info))
	v.detachHandle(f.attachHandle(newHandle(0, 0)))

	_, err = client.Rename(t.Context(), "log", "log.1")
	require.NoError(t, err)
	current, err := f.getCommittedEntry(fstree.BackgroundTask{Ctx: t.Context()})
	require.NoError(t, err)
	require.Equal(t, "log.1", current.Key)
	require.Zero(t, v.CountFiles())
}
