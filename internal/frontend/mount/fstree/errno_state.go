package fstree

import (
	"errors"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec"
)

// decodedError has the text and the errno of an error of the previous worker.
type decodedError struct {
	message string
	errno   unix.Errno
}

func (e *decodedError) Error() string { return e.message }

// CodeError codes the text and the errno of an error, which may be nil.
func CodeError(c *codec.Coder, err *error) {
	errno, message := uint32(ToErrno(*err)), ""
	if *err != nil {
		message = (*err).Error()
	}
	codec.Uint(c, &errno)
	codec.String(c, &message)
	switch {
	case !c.IsDecoding() || errno == 0:
	case message == unix.Errno(errno).Error():
		*err = unix.Errno(errno)
	default:
		*err = &decodedError{message, unix.Errno(errno)}
	}
}

// Is matches the first error of errnoTable that has e's errno.
func (e *decodedError) Is(target error) bool {
	for _, row := range errnoTable {
		if row.errno == e.errno {
			return errors.Is(row.err, target)
		}
	}
	return false
}
