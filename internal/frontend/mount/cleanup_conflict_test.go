package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

func TestCleanupContinuesAfterConcurrentDeletion(t *testing.T) {
	v := volume.New(&backend.Store{Client: &writebehind.Client{Client: clienttest.New(t)}})
	must(v.Store.Client.PutBytes(t.Context(), "area/first", nil))
	must(v.Store.Client.PutBytes(t.Context(), "area/second", nil))
	check(t, v.Store.DeleteInternalObjects(fstree.BackgroundTask{Ctx: t.Context()}, "area/", func(*clientcore.Info) bool {
		must(v.Store.Client.Delete(t.Context(), "area/first"))
		return true
	}))
	require.ErrorIs(t, getError(v.Store.Client.Stat(t.Context(), "area/second")), clientcore.ErrNotFound)
}
