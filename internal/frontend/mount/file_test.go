package mount

import (
	"context"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func TestReaderDoesNotShareReplacementThatTheMountDelays(t *testing.T) {
	f := &file{volume: &volume{store: &backend.Store{Timeout: 4 * writerWaitInterval}}, mutex: fstree.NewWaitMutex(), sealed: make(chan struct{})}
	f.state.StartPrivate()
	check(t, f.mutex.Lock(fstree.BackgroundTask{Ctx: t.Context()}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*f.volume.store.Timeout)
	defer cancel()
	isShared, err := f.waitForWriter(fstree.BackgroundTask{Ctx: ctx}, 0, false)
	if isShared || err == nil {
		t.Errorf("during a blocked write: shared = %t with error %v, expected a timeout", isShared, err)
	}
	f.mutex.Unlock()
	isShared, err = f.waitForWriter(fstree.BackgroundTask{Ctx: t.Context()}, 0, false)
	if !isShared || err != nil {
		t.Errorf("with an idle writer: shared = %t with error %v, expected the shared file", isShared, err)
	}
}

func TestOverloadDoesNotExposeAPendingFile(t *testing.T) {
	for name, delayWriter := range map[string]func(*volume){
		"slow requests": func(v *volume) { v.overload.Activate(time.Hour) },
		"another write of the inode": func(v *volume) {
			other := &file{mutex: fstree.NewWaitMutex()}
			other.mutex.TryLock()
			v.files = map[uint64][]*file{0: {other}}
		},
	} {
		// With this timeout a writer that is not delayed gets one interval.
		f := &file{volume: &volume{store: &backend.Store{Timeout: 2 * writerWaitInterval}}, sealed: make(chan struct{}), mutex: fstree.NewWaitMutex()}
		f.state.StartPrivate()
		delayWriter(f.volume)
		ctx, cancel := context.WithTimeout(t.Context(), 4*writerWaitInterval)
		isShared, err := f.waitForWriter(fstree.BackgroundTask{Ctx: ctx}, 0, false)
		cancel()
		if isShared || err == nil {
			t.Errorf("%s: waitForWriter = %t, %v, expected it to wait until its deadline", name, isShared, err)
		}
	}
}
