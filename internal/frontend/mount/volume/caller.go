package volume

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// Caller implements kernelcache.Caller for a FUSE request.
type Caller struct{ *fusedevice.Request }

// GetReadOffset implements readpass.Caller.
func (c Caller) GetReadOffset() (int64, error) {
	call, err := callers.Inspect(c.Request)
	if err != nil {
		return 0, err
	} else if call.IsAsynchronous() && callers.IsKernelThread(c.Pid) {
		// A block device promises no atomicity across requests, so each counts as a call.
		return int64(fusedevice.GetInput[fuse.ReadIn](c.Request).Offset), nil
	}
	return call.GetReadOffset()
}

// GetReadLength implements readpass.Caller.
func (c Caller) GetReadLength() (int64, error) {
	call, err := callers.Inspect(c.Request)
	if err != nil {
		return 0, err
	}
	return call.GetReadLength()
}

// GetTransfer implements readpass.Caller.
func (c Caller) GetTransfer() (*readpass.Transfer, error) {
	call, err := callers.Inspect(c.Request)
	transfer, isTransfer := call.GetTransfer()
	if err != nil || !isTransfer {
		return nil, err
	}
	return kernelcache.DescribeTransfer(&transfer), nil
}

// GetCall returns the system call of the request.
func (c Caller) GetCall() (callers.Call, error) { return callers.Inspect(c.Request) }
