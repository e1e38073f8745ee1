package fstree

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
)

// errnoTable maps the client's errors; the first match applies. Every errno but
// EIO tells the caller that nothing was applied.
var errnoTable = []struct {
	err   error
	errno unix.Errno
}{
	{clientcore.ErrUnknownOutcome, unix.EIO},
	{clientcore.ErrNotFound, unix.ENOENT},
	// Runtimes take EAGAIN for "no data yet", and would hide the conflict.
	{clientcore.ErrConflict, unix.ECANCELED},
	{clientcore.ErrNoSpace, unix.ENOSPC},
	{clientcore.ErrOverloaded, unix.EBUSY},
	// A refused handshake also matches ErrUnavailable.
	{clientcore.ErrPermission, unix.EACCES},
	{clientcore.ErrUnavailable, unix.EHOSTUNREACH},
	{context.DeadlineExceeded, unix.EHOSTUNREACH},
	{context.Canceled, unix.EHOSTUNREACH},
	{clientcore.ErrInvalid, unix.EINVAL},
	{clientcore.ErrTooLarge, unix.EFBIG},
	{clientcore.ErrExpired, unix.ESTALE},
}

// ToErrno converts err. The table takes precedence over a wrapped errno, which
// may come from a socket.
func ToErrno(err error) unix.Errno {
	if err == nil {
		return 0
	}
	if errno, isErrno := err.(unix.Errno); isErrno { //nolint:errorlint // Only an unwrapped errno is meant for the caller.
		if errno == unix.ETIMEDOUT {
			return unix.EHOSTUNREACH
		}
		return errno
	}
	for _, row := range errnoTable {
		if errors.Is(err, row.err) {
			return row.errno
		}
	}
	return unix.EIO
}

// IsTransient reports whether err means that nothing was applied and that the
// same request may succeed later.
func IsTransient(err error) bool {
	errno := ToErrno(err)
	return errno == unix.EBUSY || errno == unix.EHOSTUNREACH || errno == unix.EINTR
}

// StaleIfAbsent is for a node whose name the kernel has cached: ESTALE makes it
// resolve the whole path again.
func StaleIfAbsent(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return unix.ESTALE
	}
	return err
}
