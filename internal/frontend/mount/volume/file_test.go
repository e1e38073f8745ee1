package volume

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func TestReaderDoesNotShareReplacementThatTheMountDelays(t *testing.T) {
	f := &File{volume: &Volume{Store: &backend.Store{Timeout: 4 * WriterWaitInterval}}, mutex: fstree.NewWaitMutex(), sealed: make(chan struct{})}
	f.state.StartPrivate()
	require.NoError(t, f.mutex.Lock(fstree.BackgroundTask{Ctx: t.Context()}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*f.volume.Store.Timeout)
	defer cancel()
	isShared, err := f.WaitForWriter(fstree.BackgroundTask{Ctx: ctx}, 0, false)
	if isShared || err == nil {
		t.Errorf("during a blocked write: shared = %t with error %v, expected a timeout", isShared, err)
	}
	f.mutex.Unlock()
	isShared, err = f.WaitForWriter(fstree.BackgroundTask{Ctx: t.Context()}, 0, false)
	if !isShared || err != nil {
		t.Errorf("with an idle writer: shared = %t with error %v, expected the shared file", isShared, err)
	}
}

func TestOverloadDoesNotExposeAPendingFile(t *testing.T) {
	for name, delayWriter := range map[string]func(*Volume){
		"slow requests": func(v *Volume) { v.Overload.Activate(time.Hour) },
		"another write of the inode": func(v *Volume) {
			other := &File{mutex: fstree.NewWaitMutex()}
			other.mutex.TryLock()
			v.files = map[uint64][]*File{0: {other}}
		},
	} {
		// With this timeout a writer that is not delayed gets one interval.
		f := &File{volume: &Volume{Store: &backend.Store{Timeout: 2 * WriterWaitInterval}}, sealed: make(chan struct{}), mutex: fstree.NewWaitMutex()}
		f.state.StartPrivate()
		delayWriter(f.volume)
		ctx, cancel := context.WithTimeout(t.Context(), 4*WriterWaitInterval)
		isShared, err := f.WaitForWriter(fstree.BackgroundTask{Ctx: ctx}, 0, false)
		cancel()
		if isShared || err == nil {
			t.Errorf("%s: waitForWriter = %t, %v, expected it to wait until its deadline", name, isShared, err)
		}
	}
}
