package mount

import (
	"time"

	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

const (
	// A request that takes slowRequestTime shows an overload for overloadTime.
	slowRequestTime, overloadTime = time.Second, 2 * time.Second
	// readMemoryPerLargeRequest is the share of memoryLimits.Read for each request that LargeFileLimiter admits.
	readMemoryPerLargeRequest = 2 << 20
)

// noteRequestEnd precedes the reply to r.
func noteRequestEnd(r *request, v *volume.Volume) {
	switch r.Opcode {
	case fusedevice.OpLookup, fusedevice.OpRead, fusedevice.OpWrite:
		// These never wait for another program.
		if r.GetWaitTime() > slowRequestTime {
			v.Overload.Activate(overloadTime)
		}
	}
}
