package backend

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

// Store reads and commits the objects under a prefix.
type Store struct {
	// Context ends when the mount does.
	Context context.Context
	Client  *writebehind.Client
	// IsAcknowledging selects the requests whose changes write-behind commits directly.
	IsAcknowledging func(*request) bool
	Logger          *slog.Logger
	// Prefix confines the volume; AccessPrefix confines the credential.
	Prefix, AccessPrefix string
	// HasSeenRoot says that the directory of prefix has existed since the mount started, and last met IsLastingRoot.
	HasSeenRoot atomic.Bool
	lastRoot    rootObservation
	// HolderID names this mount in the files that it holds.
	HolderID    uint64
	Timeout     time.Duration
	Locks       *filelock.Manager
	sharedReads sharedReadTable
	Limits      MemoryLimits
	DirtyMemory atomic.Int64
	// UnbufferedUploads is a semaphore.
	UnbufferedUploads fstree.WaitMutex
	// ReadCount counts the round trips of lookups and small reads.
	ReadCount, CommitCount atomic.Uint64
	CommitHistory          openfile.CommitHistory
	Undecided              undecidedCommits
	attempts               attemptRecords
	// Background tasks hold BackgroundMutex for reading. A handover only tries to lock it, so they may nest.
	BackgroundMutex sync.RWMutex
	removalMutex    sync.Mutex
	// RemovalVersions holds, by age in check intervals, the latest commit that
	// left a file in the removed area without a hold.
	RemovalVersions [graceCheckCount + 1]clientcore.Version
}

func (s *Store) getInternalKey(area, name string) string {
	return clientcore.ReservedPrefix + area + "/" + s.AccessPrefix + name
}

// RunInBackground calls task under the mount's timeout and logs its failure.
func (s *Store) RunInBackground(operation string, task func(waiter) error) {
	s.BackgroundMutex.RLock()
	defer s.BackgroundMutex.RUnlock()
	ctx, cancel := context.WithTimeout(s.Context, s.Timeout)
	defer cancel()
	if err := task(fstree.BackgroundTask{Ctx: ctx}); err != nil && s.Context.Err() == nil {
		s.Logger.Warn("background operation failed", "operation", operation, "error", err)
	}
}

// Commit sends transaction as it is.
func (s *Store) Commit(w waiter, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	s.CommitCount.Add(1)
	startedAt := clock.Now()
	result, err := s.Client.Commit(w.GetContext(), transaction)
	if err == nil && len(transaction.Mutations) > 0 {
		s.CommitHistory.RecordCommit(clock.Now() - startedAt)
	}
	return result, err
}

// FollowParent updates at, the address of a name, after a rename of its directory.
func (s *Store) FollowParent(w waiter, at *fstree.Address) error {
	if at.Ancestors == nil {
		return nil
	}
	parent := at.GetParent()
	_, err := fstree.RequireExisting(s.Resolve(w, &parent, s.Fetch))
	*at, _ = at.ApplyMove(at.GetParent(), parent)
	return err
}

// CommitForCaller commits a change of the namespace under the caller's locks.
func (s *Store) CommitForCaller(r *request, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	return s.CommitFenced(r, transaction, s.Locks.GetFence(r))
}

// CommitFenced commits transaction under the lock session of fence, which may be nil, and after any undecided commit of its keys.
func (s *Store) CommitFenced(w waiter, transaction clientcore.Transaction, fence *filelock.Fence) (clientcore.CommitResult, error) {
	return s.CommitFile(w, transaction, fence, 0)
}

// CommitFile is CommitFenced with the fileID of BeginChange.
func (s *Store) CommitFile(w waiter, transaction clientcore.Transaction, fence *filelock.Fence, fileID uint64) (clientcore.CommitResult, error) {
	targets := GetCommitTargets(transaction.Mutations)
	if err := s.CancelUndecidedCommits(w, targets...); err != nil {
		return clientcore.CommitResult{}, err
	}
	transaction.Conditions = append(slices.Clip(transaction.Conditions), s.RequireRoot(transaction.Mutations)...)
	result, err := s.Locks.CommitFenced(w, fence, transaction, func(transaction clientcore.Transaction) (clientcore.CommitResult, error) {
		return s.commitChange(w, transaction, fileID)
	})
	s.Undecided.RecordCommit(err, targets...)
	return result, s.ExplainRootConflict(w, err)
}

// GetConflictKey returns the key of the condition that failed, or "".
func GetConflictKey(err error) string {
	if conflict, isConflict := errors.AsType[*clientcore.ConflictError](err); isConflict {
		return conflict.Key
	}
	return ""
}

// RequireFreeName returns the conditions for creating the name at, apart from its own
// absence. That of the directory is first, so a conflict names it whenever it fails.
func RequireFreeName(at fstree.Address) []clientcore.Condition {
	return append(at.RequireParent(), clientcore.IfAbsent(fstree.GetOtherTypeKey(at.Key)))
}

// RetryConflicts repeats attempt while it finds its reads outdated. It gives up before the
// timeout could leave the outcome of a commit unknown.
func (s *Store) RetryConflicts(attempt func() error) error {
	deadline := clock.Now() + s.Timeout*3/4
	for clock.Now() < deadline {
		err := attempt()
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
	return unix.EBUSY
}

// CheckDirtyMemory returns EBUSY while DirtyMemory exceeds limit.
func (s *Store) CheckDirtyMemory(limit int64) error {
	if s.DirtyMemory.Load() > limit {
		return unix.EBUSY
	}
	return nil
}

// MemoryLimits divides Config.MemoryLimit. See journal/overload-recovery.md.
type MemoryLimits struct {
	// Heap is the garbage collector's limit. It includes all others but segments.
	Heap int64
	// Dirty bounds the write buffers and the payloads of write requests in progress. Transactions,
	// which cannot commit a part, stop at ViewDirty and leave the rest to other writes.
	Dirty, ViewDirty int64
	// Above LowDirty, a write buffer uploads or commits from ReducedWriteBufferMemory on.
	LowDirty int64
	// Read bounds the content and read-ahead that all descriptors hold, and separately the content of all views.
	Read int64
	// Segments bounds the files in shared memory.
	Segments int64
	// Nodes bounds the records of the inodes that the kernel has cached and nobody uses.
	Nodes int64
}

// DivideMemory returns the shares of the mount's memory limit.
func DivideMemory(limit int64) MemoryLimits {
	return MemoryLimits{
		Heap:  limit / 4 * 3,
		Dirty: limit / 8 * 3, ViewDirty: limit / 4, LowDirty: min(limit/8, 192<<20),
		Read:     min(limit/16, 128<<20),
		Segments: min(limit/16, 256<<20),
		Nodes:    limit / 8,
	}
}
