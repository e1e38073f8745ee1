package transport

import (
	"errors"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// remoteError is an error that a handler passed to Request.Fail.
type remoteError struct {
	// sentinelBits has bit i set if the error matches object.SentinelErrors[i].
	sentinelBits uint64
	text         string
}

func newRemoteError(err error) *remoteError {
	remote := &remoteError{text: err.Error()}
	for index, sentinel := range object.SentinelErrors {
		if errors.Is(err, sentinel) {
			remote.sentinelBits |= 1 << index
		}
	}
	return remote
}

func (e *remoteError) Code(coder *codec.Coder) {
	codec.Uint(coder, &e.sentinelBits)
	codec.String(coder, &e.text)
}

func (e *remoteError) Error() string { return e.text }

func (e *remoteError) Is(target error) bool {
	for index, sentinel := range object.SentinelErrors {
		if target == sentinel {
			return e.sentinelBits&(1<<index) != 0
		}
	}
	return false
}
