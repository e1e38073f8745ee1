package mount

import (
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// caller implements kernelcache.Caller for a FUSE request.
type caller struct{ *request }

func (c caller) GetReadOffset() (int64, error) {
	call, err := callers.Inspect(c.request)
	if err != nil {
		return 0, err
	}
	return call.GetReadOffset()
}

func (c caller) GetReadLength() (int64, error) {
	call, err := callers.Inspect(c.request)
	if err != nil {
		return 0, err
	}
	return call.GetReadLength()
}

func (c caller) GetTransfer() (*readpass.Transfer, error) {
	call, err := callers.Inspect(c.request)
	transfer, isTransfer := call.GetTransfer()
	if err != nil || !isTransfer {
		return nil, err
	}
	return kernelcache.DescribeTransfer(&transfer), nil
}

func (c caller) GetCall() (callers.Call, error) { return callers.Inspect(c.request) }
