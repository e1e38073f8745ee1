package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func TestCleanupContinuesAfterConcurrentDeletion(t *testing.T) {
	v := &volume{client: clienttest.New(t)}
	must(v.client.PutBytes(t.Context(), "area/first", nil))
	must(v.client.PutBytes(t.Context(), "area/second", nil))
	check(t, v.deleteInternalObjects(fstree.BackgroundTask{Ctx: t.Context()}, "area/", func(*clientcore.Info, time.Duration) bool {
		must(v.client.Delete(t.Context(), "area/first"))
		return true
	}))
	require.ErrorIs(t, getError(v.client.Stat(t.Context(), "area/second")), clientcore.ErrNotFound)
}
