// Package backend reads and commits the objects of a mounted volume, and buffers their changes. It knows neither
// open files nor the kernel's inodes.
package backend

import (
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

type (
	request = fusedevice.Request
	waiter  = fstree.Waiter
)
