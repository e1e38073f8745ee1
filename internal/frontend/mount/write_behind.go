package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/direct"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

// Acknowledgment names the call that acknowledges a change. It is the value of a flag, and the zero value is AcknowledgeClose.
type Acknowledgment string

const (
	// AcknowledgeClose commits each change of a name, and each close, before the call returns.
	AcknowledgeClose Acknowledgment = "close"
	// AcknowledgeFsync queues those changes, which saves tools such as tar a WAN round trip for each. It is not the default, because a crash
	// then undoes calls that have succeeded, as on a local disk. Use it for build and scratch volumes. See journal/write-behind.md.
	AcknowledgeFsync Acknowledgment = "fsync"
)

// Set implements pflag.Value.
func (a *Acknowledgment) Set(text string) error {
	if value := Acknowledgment(text); value != AcknowledgeClose && value != AcknowledgeFsync {
		return fmt.Errorf("acknowledge is %q, expected %q or %q: %w", text, AcknowledgeClose, AcknowledgeFsync, clientcore.ErrInvalid)
	}
	*a = Acknowledgment(text)
	return nil
}

func (a *Acknowledgment) String() string { return string(cmp.Or(*a, AcknowledgeClose)) }

// Type implements pflag.Value.
func (*Acknowledgment) Type() string { return "call" }

// checkWriteBehind precedes a mount.
func checkWriteBehind(ctx context.Context, config *Config) error {
	if config.Acknowledgment != AcknowledgeFsync {
		return nil
	}
	version, err := config.Client.GetClusterVersion(ctx)
	if err != nil {
		return fmt.Errorf("reach the cluster: %w", err)
	} else if version < protocol.V6 {
		return object.NewNotFinalizedError("--acknowledge fsync", protocol.V6, version)
	}
	return nil
}

// enableWriteBehind gives the store a queue, and makes the requests that acknowledge changes wait for it. startWriteBehind must follow.
func (fs *fileSystem) enableWriteBehind() {
	store := fs.volume.Store
	store.IsAcknowledging = isAcknowledging
	store.Client.Queue = writebehind.NewQueue(writebehind.Config{
		Context: store.Context, Client: store.Client.Client, Logger: store.Logger, ChainKey: store.GetChainKey(), Timeout: store.Timeout,
	})
	locks := &lockEpochs{fs: fs}
	fs.lockEpochs = locks
	for opcode := range fs.operations {
		run := fs.operations[opcode].run
		switch uint32(opcode) {
		case fusedevice.OpForget, fusedevice.OpBatchForget, fusedevice.OpReleaseDir, fusedevice.OpFlush, fusedevice.OpStatfs:
		case fusedevice.OpRelease:
			fs.operations[opcode].run = func(r *request) error {
				locks.dropCounts.Delete(fusedevice.GetInput[fuse.ReleaseIn](r).Fh)
				return run(r)
			}
		case fusedevice.OpSetLock, fusedevice.OpSetLockWait:
			fs.operations[opcode].run = func(r *request) error { return locks.runLockCall(r, run) }
		case fusedevice.OpFsync, fusedevice.OpFsyncDir:
			fs.operations[opcode].run = func(r *request) error { return fs.runSync(r, run) }
		default:
			if run != nil {
				fs.operations[opcode].run = func(r *request) error { return fs.runBesideQueue(r, run) }
			}
		}
	}
}

// startWriteBehind continues the loss records of a supervised mount, once no previous worker uses them.
func (fs *fileSystem) startWriteBehind() {
	if queue := fs.volume.Store.Client.Queue; queue != nil {
		queue.Start(cmp.Or(fs.lossMemory, new(writebehind.LossMemory)))
	}
}

// mapLossMemory precedes startWriteBehind in a worker.
func (fs *fileSystem) mapLossMemory() (err error) {
	if fs.volume.Store.Client.Queue != nil {
		file := os.NewFile(supervisor.WorkerLossesDescriptor, "loss records")
		defer file.Close()
		fs.lossMemory, err = writebehind.MapLossMemory(file)
	}
	return err
}

// isAcknowledging reports whether the reply to r tells the caller that its changes are durable.
func isAcknowledging(r *request) bool {
	switch {
	case direct.IsRequest(r):
		return true
	case r.Opcode == fusedevice.OpWrite:
		return fusedevice.GetInput[fuse.WriteIn](r).Flags&unix.O_DSYNC != 0
	case r.Opcode == fusedevice.OpSetLock || r.Opcode == fusedevice.OpSetLockWait:
		return fusedevice.GetInput[fuse.LkIn](r).Lk.Typ == unix.F_UNLCK
	}
	return r.Opcode == fusedevice.OpFsync
}

// runSync serves an fsync.
func (fs *fileSystem) runSync(r *request, run func(*request) error) error {
	queue := fs.volume.Store.Client.Queue
	_, at, err := fs.nodes.GetNode(r.Pid, r.NodeId)
	if err == nil {
		// While a loss is unreported, the commit of the file's own buffer would fail and drop that too.
		err = queue.Sync(fstree.LazyContext{Waiter: r}, at.Key)
	}
	if err == nil {
		err = cmp.Or(run(r), queue.Sync(fstree.LazyContext{Waiter: r}, at.Key))
	}
	if err = cmp.Or(err, queue.CheckLoss(at.Key, at.FileID)); err != nil || r.Opcode != fusedevice.OpFsyncDir {
		return err
	}
	// Another mount may have moved a tree with a dropped change here.
	moved, err := fs.volume.Store.FindDirectoryMovedInto(r, at.Key, queue.ListLostIDs())
	if moved != "" {
		return fmt.Errorf("key %q: %w", moved, writebehind.ErrDropped)
	}
	return err
}

// runBesideQueue serves any other request.
func (fs *fileSystem) runBesideQueue(r *request, run func(*request) error) error {
	queue := fs.volume.Store.Client.Queue
	if r.State == nil && !fs.nodes.IsInVolume(r.NodeId) {
		// A view reads committed state, and a later release of a directory would conflict with it.
		if err := queue.Settle(fstree.LazyContext{Waiter: r}); err != nil {
			return err
		}
	}
	if !isAcknowledging(r) {
		return run(r)
	}
	return fs.runAndFlush(r, run)
}

// runAndFlush serves a request that acknowledges the earlier changes, other than an fsync.
func (fs *fileSystem) runAndFlush(r *request, run func(*request) error) error {
	queue := fs.volume.Store.Client.Queue
	_, at, err := fs.nodes.GetNode(r.Pid, r.NodeId)
	if err == nil {
		err = run(r)
	}
	if err == nil {
		err = queue.Flush(fstree.LazyContext{Waiter: r}, at.Key)
	}
	return cmp.Or(err, queue.CheckLoss(at.Key, at.FileID))
}

// lockEpochs lets an unlock fail only for a drop that has followed the descriptor's first lock. SQLite unlocks before
// every fsync, and could otherwise neither read nor report an earlier loss.
type lockEpochs struct {
	fs *fileSystem
	// dropCounts has, by handle ID, the result of Queue.GetDropCount at the first lock or the latest unlock.
	dropCounts sync.Map
	// mutex guards markedDropCount, the result of Queue.GetDropCount at the latest markLocks.
	mutex           sync.Mutex
	markedDropCount uint64
}

// markLocks precedes each lock call, so the locks that it finds after a drop were held during that.
func (e *lockEpochs) markLocks() {
	store := e.fs.volume.Store
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if dropCount := store.Client.Queue.GetDropCount(); dropCount != e.markedDropCount {
		e.markedDropCount = dropCount
		store.Locks.RecordUnattributedDrop()
	}
}

// addInheritedDescriptors counts each descriptor of the previous worker as locked before every drop. e may be nil.
func (e *lockEpochs) addInheritedDescriptors() {
	if e == nil {
		return
	}
	// Nothing says which locks were held at the earlier drops, and marking all would fail an unlock after each handover.
	e.mutex.Lock()
	e.markedDropCount = e.fs.volume.Store.Client.Queue.GetDropCount()
	e.mutex.Unlock()
	for _, open := range e.fs.nodes.GetOpenFiles() {
		e.dropCounts.Store(open.ID, uint64(0))
	}
}

func (e *lockEpochs) runLockCall(r *request, run func(*request) error) error {
	queue, handleID := e.fs.volume.Store.Client.Queue, fusedevice.GetInput[fuse.LkIn](r).Fh
	e.markLocks()
	if !isAcknowledging(r) {
		e.dropCounts.LoadOrStore(handleID, queue.GetDropCount())
		return run(r)
	}
	var unlockErr error
	err := e.fs.runAndFlush(r, func(r *request) error {
		unlockErr = run(r)
		return unlockErr
	})
	dropCount := queue.GetDropCount()
	if previous, _ := e.dropCounts.Swap(handleID, dropCount); previous == dropCount && errors.Is(err, writebehind.ErrDropped) {
		return unlockErr
	}
	return err
}

// drainBeforeDirectCall gives a direct call the committed versions of the earlier changes.
func (fs *fileSystem) drainBeforeDirectCall(r *request) error {
	queue := fs.volume.Store.Client.Queue
	if queue == nil || r.State != nil || r.Opcode == fusedevice.OpRelease || r.Opcode == fusedevice.OpForget {
		return nil
	}
	return queue.Drain(fstree.LazyContext{Waiter: r})
}

// suspendWriteBehind precedes a handover, which passes no pending change. resume is also due after an error.
func (fs *fileSystem) suspendWriteBehind() (resume func(), _ error) {
	store := fs.volume.Store
	if store.Client.Queue == nil {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(store.Context, store.Timeout)
	defer cancel()
	resume, err := store.Client.Queue.Suspend(ctx)
	if err != nil {
		err = fmt.Errorf("commit the pending changes: %w", err)
	}
	return resume, err
}

// shutDown follows the last request. It returns an error if changes that the mount has accepted may be lost.
func (fs *fileSystem) shutDown() (err error) {
	store := fs.volume.Store
	if store.Client.Queue != nil {
		store.RunInBackground("commit the pending changes", func(w waiter) error {
			err = store.Client.Queue.Close(w.GetContext())
			return err
		})
	}
	store.RunInBackground("shut down", fs.volume.ShutDown)
	return err
}

// collectQueueStatistics returns nil without write-behind.
func collectQueueStatistics(store *backend.Store) *writebehind.Statistics {
	if store.Client.Queue == nil {
		return nil
	}
	return new(store.Client.Queue.GetStatistics())
}

// FlushChanges returns once the mount at directory has no pending change, even if some were dropped.
func FlushChanges(directory string) error {
	root, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	syncErr := root.Sync()
	if syncErr == nil {
		return nil
	}
	statistics, err := ReadStatistics(directory)
	if err != nil || statistics.WriteBehind != nil && statistics.WriteBehind.PendingChanges > 0 {
		return errors.Join(syncErr, err)
	}
	return nil
}
