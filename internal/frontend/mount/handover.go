package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// A worker hands over to a successor in these steps (journal/mount-handover.md):
//
//  1. The successor reaches the cluster and sends the newest format version that both support.
//  2. The worker defers new requests, finishes the running ones and sends its state.
//  3. The successor decodes the state and confirms that. It has changed nothing so far.
//  4. The worker reports success to the supervisor. After any earlier failure it continues to serve.
//  5. The worker stops and sends the deferred requests. The successor serves.
const (
	successorStartTimeout = 30 * time.Second
	// A running request may wait for a deferred one. The worker then serves for drainRetryDelay, and
	// tries again with twice the timeout.
	minDrainTimeout, maxDrainTimeout   = 150 * time.Millisecond, 600 * time.Millisecond
	drainRetryDelay, drainAttemptCount = time.Second, 10
	drainPollInterval                  = 500 * time.Microsecond
	// stateTransferTimeout ends a pause before the lock session, which is not renewed during it, can expire.
	stateTransferTimeout = 2 * time.Second
	expectedMetadataSize = 8 << 20
)

// handoverStatus is a worker's part in handovers.
type handoverStatus struct {
	// count and lastPause describe the handovers up to this worker's start.
	count     uint64
	lastPause time.Duration
	// mutex is held during a handover to a successor, and guards isReplaced.
	mutex      sync.Mutex
	isReplaced bool
}

func (s *stateCoder) codeFormatVersion(c *codec.Coder) {
	codec.Uint(c, &s.formatVersion)
	if s.formatVersion < handoverformat.V1 || s.formatVersion > handoverformat.Newest {
		c.Fail(fmt.Sprintf("the new executable's handover has format version %d, expected %d to %d",
			s.formatVersion, handoverformat.V1, handoverformat.Newest))
	}
}

// serveHandovers receives the socket of each successor from the supervisor.
func (fs *fileSystem) serveHandovers(control supervisor.Channel) {
	for {
		socket, err := control.ReceiveFile()
		if err != nil {
			return
		}
		successor, err := supervisor.NewChannel(socket)
		if err == nil {
			err = fs.handOver(successor, control)
			_ = successor.Close()
		}
		if err == nil {
			return
		}
		_ = control.SendResult(err)
	}
}

// handOver returns an error if this worker continues to serve.
func (fs *fileSystem) handOver(successor, control supervisor.Channel) error {
	_ = successor.SetDeadline(time.Now().Add(successorStartTimeout))
	state := &stateCoder{fs: fs}
	err := successor.ReceiveMessage(codec.Func(state.codeFormatVersion))
	if err != nil {
		return fmt.Errorf("start the new worker, whose errors are in the mount's log: %w", err)
	}
	if state.formatVersion < handoverformat.V3 && fs.volume.Store.Locks.HasFormerLocks() {
		return fmt.Errorf("an earlier release would not fence the lock holders from before the mount's restart, which lost_locks lists: %w", unix.EBUSY)
	}
	if state.formatVersion == handoverformat.V1 {
		if err := fs.volume.Store.Locks.PreparePreviousFormat(); err != nil {
			return fmt.Errorf("reach the cluster: %w", err)
		}
	}
	fs.handover.mutex.Lock()
	defer fs.handover.mutex.Unlock()
	resumeQueue, err := fs.suspendWriteBehind()
	defer func() {
		if !fs.handover.isReplaced {
			resumeQueue()
		}
	}()
	if err == nil {
		err = fs.cancelUndecidedCommits()
	}
	if err != nil {
		return err
	}
	pausedAt, thaw, err := fs.freeze()
	if err != nil {
		return err
	}
	_ = successor.SetDeadline(time.Now().Add(stateTransferTimeout))
	contentSize := max(0, fs.volume.Store.DirtyMemory.Load()+fs.volume.ReadMemory.GetSize())
	if uncancelled := fs.volume.Store.Undecided.ListUncancelled(); len(uncancelled) > 0 {
		err = fmt.Errorf("a commit has just got no answer (%s): %w", uncancelled[0].Error(), unix.EBUSY)
	} else if state.formatVersion == handoverformat.V1 {
		err = fs.volume.Store.Locks.CheckPreviousFormat()
	}
	if err == nil {
		err = successor.SendLargeMessage(state, state.getProtocolVersion(), contentSize+expectedMetadataSize)
	}
	if err == nil {
		err = successor.ReceiveResult()
	}
	if err == nil {
		err = control.SendResult(nil)
	}
	if err != nil {
		thaw()
		fs.server.Unpause()
		return fmt.Errorf("pass the state to the new worker: %w", err)
	}
	fs.handover.isReplaced = true
	// The successor could not hide its write buffers from the readers of these segments.
	fs.direct.CloseSegments()
	_ = successor.SetDeadline(time.Time{})
	// A failure is a crash of the successor, which the supervisor handles.
	_ = successor.SendMessage(&handoverEnd{*fs.server.Release(), pausedAt, fs.handover.count + 1})
	return nil
}

// cancelUndecidedCommits precedes a handover. The state lacks those commits, so they could overwrite the writes of the successor.
func (fs *fileSystem) cancelUndecidedCommits() error {
	store := fs.volume.Store
	ctx, cancel := context.WithTimeout(store.Context, store.Timeout)
	defer cancel()
	for _, commit := range store.Undecided.ListUncancelled() {
		if err := store.Client.CancelCommit(ctx, commit); err != nil {
			return fmt.Errorf("cancel a commit that got no answer: %w", err)
		}
	}
	return nil
}

// handoverEnd is the message of step 5. pausedAt is a clock time.
type handoverEnd struct {
	backlog       fusedevice.Backlog
	pausedAt      time.Duration
	handoverCount uint64
}

// Code implements codec.Message.
func (e *handoverEnd) Code(c *codec.Coder) {
	e.backlog.Code(c)
	codec.Int(c, &e.pausedAt)
	codec.Uint(c, &e.handoverCount)
}

// freeze pauses the server, and returns once nothing changes the state.
func (fs *fileSystem) freeze() (pausedAt time.Duration, thaw func(), _ error) {
	for attempt := range drainAttemptCount {
		timeout := min(minDrainTimeout<<attempt, maxDrainTimeout)
		fs.volume.Pause.Activate(timeout)
		fs.server.Pause()
		for pausedAt = clock.Now(); clock.Now()-pausedAt < timeout; time.Sleep(drainPollInterval) {
			thaw = fs.tryFreeze()
			if thaw != nil {
				return pausedAt, thaw, nil
			}
		}
		fs.server.Unpause()
		fs.volume.Store.Logger.Warn("running requests delay the handover", "timeout", timeout)
		time.Sleep(drainRetryDelay)
	}
	return 0, nil, fmt.Errorf("requests were still running after each of %d pauses of up to %v: %w",
		drainAttemptCount, maxDrainTimeout, unix.EBUSY)
}

// tryFreeze returns nil if a request or a background task is running or due.
func (fs *fileSystem) tryFreeze() (thaw func()) {
	v := fs.volume
	if !v.Store.BackgroundMutex.TryLock() {
		return nil
	}
	thawSteps := []func(){v.Store.BackgroundMutex.Unlock}
	thaw = func() {
		for _, step := range slices.Backward(thawSteps) {
			step()
		}
	}
	addStep := func(step func()) bool {
		if step != nil {
			thawSteps = append(thawSteps, step)
		}
		return step != nil
	}
	isUploading := func(d *backend.WriteBuffer) bool {
		return d != nil && d.Uploader != nil &&
			!addStep(d.Uploader.TryFreeze())
	}
	isIdle := addStep(fs.server.TryFreeze()) && v.Store.Locks.IsIdle() && !fs.hasDueWork()
	if !isIdle || slices.ContainsFunc(fs.getWriteBuffers(), isUploading) {
		thaw()
		return nil
	}
	return thaw
}

// hasDueWork reports whether pages have yet to be dropped, or a released descriptor has yet to commit.
func (fs *fileSystem) hasDueWork() bool {
	if fs.cache.HasUndroppedPages() {
		return true
	}
	releasedCount := 0
	for _, f := range fs.volume.GetOpenFiles() {
		releasedCount += len(f.Handles)
	}
	for _, open := range fs.nodes.GetOpenFiles() {
		if volume.GetOpenedFile(open) != nil {
			releasedCount--
		}
	}
	return releasedCount > 0
}

// getWriteBuffers requires a frozen server. The result may include nil.
func (fs *fileSystem) getWriteBuffers() (writeBuffers []*backend.WriteBuffer) {
	for _, f := range fs.volume.GetOpenFiles() {
		writeBuffers = append(writeBuffers, f.WriteBuffer)
	}
	return fs.transactions.AppendWriteBuffers(writeBuffers)
}

// takeOver is the successor's side. The caller must serve at once if it returns nil. announcedVersion
// is the newest format that the predecessor supports, or zero.
func (fs *fileSystem) takeOver(predecessor supervisor.Channel, announcedVersion uint8) error {
	defer predecessor.Close()
	access, err := fs.volume.Store.Client.GetAccess(fs.volume.Store.Context)
	if err != nil {
		return fmt.Errorf("reach the cluster: %w", err)
	}
	if !strings.HasPrefix(fs.volume.Store.AccessPrefix, access.Prefix) || access.IsReadOnly && !fs.isReadOnly {
		return fmt.Errorf("the new credential (prefix %q, read-only %t) allows less than that of the mount (prefix %q): %w",
			access.Prefix, access.IsReadOnly, fs.volume.Store.AccessPrefix, unix.EACCES)
	}
	state := &stateCoder{fs: fs, formatVersion: min(max(handoverformat.Version(announcedVersion), handoverformat.V1), handoverformat.Newest)}
	err = predecessor.SendMessage(codec.Func(state.codeFormatVersion))
	if err == nil {
		err = predecessor.ReceiveMessage(state)
	}
	if err == nil {
		fs.volume.RecordState(fs.nodes)
	}
	var end handoverEnd
	err = errors.Join(err, predecessor.SendResult(err))
	if err == nil {
		err = predecessor.ReceiveMessage(&end)
	}
	if err != nil {
		return fmt.Errorf("take over from the previous worker: %w", err)
	}
	fs.handover.count, fs.handover.lastPause = end.handoverCount, clock.Now()-end.pausedAt
	fs.startWriteBehind()
	fs.lockEpochs.addInheritedDescriptors()
	for _, start := range state.starters {
		start()
	}
	fs.publishRestartRecords()
	fs.server.AdoptBacklog(&end.backlog)
	return nil
}
