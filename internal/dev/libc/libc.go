// Package libc makes file calls through the C library, where the preload library can intercept them.
package libc

import "golang.org/x/sys/unix"

// Calls is a set of file calls with the signatures of package unix.
type Calls struct {
	Open          func(path string, flags int, mode uint32) (int, error)
	Pread, Pwrite func(descriptor int, buffer []byte, offset int64) (int, error)
	Fstat         func(descriptor int, status *unix.Stat_t) error
	Fsync, Close  func(descriptor int) error
}

// SystemCalls bypasses the C library.
var SystemCalls = &Calls{unix.Open, unix.Pread, unix.Pwrite, unix.Fstat, unix.Fsync, unix.Close}
