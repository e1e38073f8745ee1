// Package filelock implements a mount's cluster-wide flock and fcntl locks, with table
// objects for each locked file and one session object per mount.
package filelock

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

type (
	request = fusedevice.Request
	waiter  = interface{ GetContext() context.Context }
)

// Volume is the store in which a Manager keeps its objects.
type Volume struct {
	// Context ends with the mount.
	Context context.Context
	Client  *clientcore.Client
	// Timeout bounds a non-blocking call.
	Timeout time.Duration
	// AccessPrefix is the prefix of the credential of Client.
	AccessPrefix    string
	Commit          func(waiter, clientcore.Transaction) (clientcore.CommitResult, error)
	RunInBackground func(operation string, task func(waiter) error)
	// WaitForReleases returns nil once each earlier last close has reached Manager.ReleaseDescriptor.
	WaitForReleases func(waiter) error
	// ReportLostLock must not block or call the Manager.
	ReportLostLock func(Locker)
	// IsReplaced reports whether a later mount has the path. That has read the records of this one, or is about to.
	IsReplaced func() bool
	// ReportUnrecordedLock gets the cause for which a lock is refused that the next mount would not find.
	ReportUnrecordedLock func(error)
}

// Release describes the freeing of a lock.
type Release struct {
	FileID uint64
	// ProcessID is the process that took the lock.
	ProcessID   uint32
	IsExclusive bool
	// StartedAt is a clock time.
	StartedAt time.Duration
	Relation  Relation
	// OnDrop, unless it is nil, is called if a Writer that is no OtherWriter drops its changes.
	OnDrop func()
}

// Relation says who has made the changes that a Writer buffers.
type Relation uint8

const (
	// OtherWriter is not known to be related to the lock. Only in-place writes must be committed, and none may be
	// dropped after a transient failure.
	OtherWriter Relation = iota
	// GroupWriter shares the holder's process group, as all jobs of a script do. A file that has had no commit since
	// its creation or truncation at open must stay private.
	GroupWriter
	// HolderWriter has opened, taken or freed the lock, or descends from a process that has. All changes must be committed.
	HolderWriter
)

// Writer buffers writes that must be committed before a lock passes on.
type Writer interface {
	// CommitWrites returns an error only if the writes may still be committed later.
	CommitWrites(w waiter, release Release) error
	// IsCreating reports whether the writes are those of a new file that has had no commit.
	IsCreating() bool
}

// Descriptor is an open file description through which locks are taken.
type Descriptor interface {
	// CommitWrites is that of the file's Writer.
	CommitWrites(w waiter, release Release) error
	IsReadOnly() bool
	GetOpenerThreadID() uint32
	// GetOpenedInode returns Locker.OpenedInode.
	GetOpenedInode() uint64
	// GetDirectory returns the key of the directory that the file is in now, unless it has been removed.
	GetDirectory(w waiter) (directory string, isLinked bool, _ error)
	// FindReadOnlyDescriptors returns those whose close frees the lock that r takes.
	FindReadOnlyDescriptors(r *request, processID uint32) ([]callers.Descriptor, error)
	// RecordLocks follows each change of the descriptor's locks. Its calls never overlap.
	RecordLocks(record *Record)
}
