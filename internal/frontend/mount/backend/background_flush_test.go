package backend

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

func TestTimeoutOfWriteBackKeepsUpload(t *testing.T) {
	client := clienttest.Start(t, clienttest.Options{}).NewClient(t, 0)
	d := NewWriteBuffer(&Store{Context: t.Context(), Client: &writebehind.Client{Client: client}, Limits: DivideMemory(1 << 30)})
	defer d.Discard()
	content, task := objecttest.GenerateBytes(1, UploadThreshold), fstree.BackgroundTask{Ctx: t.Context()}
	require.NoError(t, d.Write(task, 0, content))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := d.FinishUpload(fstree.BackgroundTask{Ctx: ended}); err != nil {
		require.ErrorIs(t, err, ErrWaitEnded)
	}
	require.NoError(t, d.FinishUpload(task))
	stored, err := client.ReadValue(t.Context(), d.Lower)
	require.NoError(t, err)
	require.Equal(t, content, stored)
}
