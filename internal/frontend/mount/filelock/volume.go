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
	// ListOpenerThreads returns the thread that opened each description of a file, including those that a crash has lost.
	ListOpenerThreads func(fileID uint64) []uint32
}

// Release describes the freeing of a lock.
type Release struct {
	FileID uint64
	// ProcessID is the process that took the lock.
	ProcessID   uint32
	IsExclusive bool
	// StartedAt is a clock time.
	StartedAt time.Duration
}

// Locker describes the process that has locked a descriptor. The zero value means that it is unknown.
type Locker struct {
	ProcessID uint32
	// HasOnlyProcessLocks says that each lock of the descriptor belongs to ProcessID, and cannot be inherited.
	HasOnlyProcessLocks bool
}

// Writer buffers writes that must be committed before a lock passes on.
type Writer interface {
	// CommitWrites returns an error only if the writes may still be committed later.
	CommitWrites(w waiter, release Release) error
}

// Descriptor is an open file description through which locks are taken.
type Descriptor interface {
	Writer
	IsReadOnly() bool
	GetOpenerThreadID() uint32
	// GetDirectory returns the key of the directory that the file is in now, unless it has been removed.
	GetDirectory(w waiter) (directory string, isLinked bool, _ error)
	// TakesProcessLock reports whether r is known to take a lock that no other process can inherit.
	TakesProcessLock(r *request) bool
	// FindReadOnlyDescriptors returns those whose close frees the lock that r takes.
	FindReadOnlyDescriptors(r *request, processID uint32) ([]callers.Descriptor, error)
	// AddLockCount records that a process group has gained or lost locks. Its calls never overlap.
	AddLockCount(delta, groupID int, locker Locker)
}
