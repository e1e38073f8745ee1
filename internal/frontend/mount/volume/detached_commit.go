package volume

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A call that commits the writes in place or the appends of others does not own that commit: a signal or a timeout ends
// only its wait. The commit then runs without File.mutex, and the next holder waits for it and applies its result.

// detachedCommit is a commit that runs on its own goroutine, which does not use the File.
type detachedCommit struct {
	done   chan struct{}
	cancel context.CancelFunc
	// finish applies the result to the file and returns the error. It requires that done is closed, and File.mutex.
	finish func() error
}

// commitDetached returns the result of finish for that of commit, or backend.ErrWaitEnded. It requires f.mutex.
func (f *File) commitDetached(
	w waiter, commit func(waiter) (clientcore.CommitResult, error), finish func(clientcore.CommitResult, error) error,
) error {
	store := f.volume.Store
	ctx, cancel := context.WithTimeout(store.Context, store.Timeout)
	var result clientcore.CommitResult
	var err error
	detached := &detachedCommit{done: make(chan struct{}), cancel: cancel, finish: func() error { return finish(result, err) }}
	f.cancelWriteBack.Store(&cancel)
	go func() {
		defer close(detached.done)
		defer cancel()
		result, err = commit(fstree.BackgroundTask{Ctx: ctx})
	}()
	select {
	case <-detached.done:
		return detached.finish()
	case <-w.GetContext().Done():
	}
	f.detached = detached
	// A handover must not pass on a write buffer that has been committed.
	store.BackgroundMutex.RLock()
	go func() {
		defer store.BackgroundMutex.RUnlock()
		if locked, err := f.lock(fstree.BackgroundTask{Ctx: store.Context}); err == nil {
			locked.mutex.Unlock()
		}
	}()
	return backend.ErrWaitEnded
}

// awaitDetachedCommit returns nil once f has none. It requires f.mutex.
func (f *File) awaitDetachedCommit(w waiter) error {
	detached := f.detached
	if detached == nil {
		return nil
	}
	select {
	case <-detached.done:
	case <-w.GetContext().Done():
		return backend.ErrWaitEnded
	}
	f.detached = nil
	if err := detached.finish(); errors.Is(err, clientcore.ErrConflict) {
		f.scheduleWriteBack()
	} else {
		// The writers' next fsync or close reports a failure.
		_ = f.endCommit(err)
	}
	return nil
}

// cancelDetachedCommit precedes the dropping of the write buffer, and returns the cause to report for that. It requires f.mutex.
func (f *File) cancelDetachedCommit(cause error) error {
	detached := f.detached
	if detached == nil {
		return cause
	}
	detached.cancel()
	<-detached.done
	f.detached = nil
	_ = detached.finish()
	return fmt.Errorf("%w during a commit: %w", cause, clientcore.ErrUnknownOutcome)
}
