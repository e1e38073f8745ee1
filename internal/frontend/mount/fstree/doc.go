// Package fstree has the types that all layers of the mount share: the interfaces of a namespace
// and of an open file, their entries and addresses, and the errno of each error.
package fstree

import (
	"context"

	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

type request = fusedevice.Request

// Waiter is a request or a background task. GetContext must be called before
// blocking and only then, because it costs a request a goroutine handoff.
type Waiter = interface {
	GetContext() context.Context
}
