package mount

import (
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

type request = fusedevice.Request

type waiter = fstree.Waiter
