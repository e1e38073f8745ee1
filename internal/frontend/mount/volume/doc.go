// Package volume is the tree of committed objects that a mount shows, with the files that are open on it. It
// performs the I/O for the rules of package openfile.
package volume

import (
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

type (
	request = fusedevice.Request
	waiter  = fstree.Waiter
)
