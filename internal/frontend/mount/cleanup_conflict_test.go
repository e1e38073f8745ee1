package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func TestCleanupContinuesAfterConcurrentDeletion(t *testing.T) {
	v := &volume{store: &backend.Store{Client: clienttest.New(t)}}
	must(v.store.Client.PutBytes(t.Context(), "area/first", nil))
	must(v.store.Client.PutBytes(t.Context(), "area/second", nil))
	check(t, v.store.DeleteInternalObjects(fstree.BackgroundTask{Ctx: t.Context()}, "area/", func(*clientcore.Info, time.Duration) bool {
		must(v.store.Client.Delete(t.Context(), "area/first"))
		return true
	}))
	require.ErrorIs(t, getError(v.store.Client.Stat(t.Context(), "area/second")), clientcore.ErrNotFound)
}
