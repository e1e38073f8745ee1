package volume

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// streamingWaiter adds minStreamedSize to its file before each interval of a wait.
type streamingWaiter struct {
	ctx  context.Context
	file *File
}

func (w streamingWaiter) GetContext() context.Context {
	w.file.writeBufferSize.size.Add(minStreamedSize)
	return w.ctx
}

func TestWaitForStreamingWriterEnds(t *testing.T) {
	f := &File{volume: &Volume{Store: &backend.Store{Timeout: 4 * WriterWaitInterval}}, mutex: fstree.NewWaitMutex(), sealed: make(chan struct{})}
	f.state.StartPrivate()
	f.mutex.TryLock()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	isPending, err := f.WaitForWriter(streamingWaiter{ctx, f}, 0, false)
	require.NoError(t, err)
	require.True(t, isPending)
}
