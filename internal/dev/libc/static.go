//go:build !cgo

package libc

import "errors"

// GetPreloadedCalls fails, because a static executable loads no library.
func GetPreloadedCalls() (*Calls, error) {
	return nil, errors.New("this executable cannot load the preload library; build it with CGO_ENABLED=1")
}
