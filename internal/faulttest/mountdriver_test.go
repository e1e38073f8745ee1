package faulttest

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"syscall"
	"testing"
	"time"

	"tierstore.example/tierstore/client"
)

// mountHangTimeout bounds a request: a call that succeeds late, one that fails
// after the mount's 10 s timeout, and the close that follows it.
const mountHangTimeout = 30 * time.Second

// errnoSentinels follows the table of errors in docs/filesystem.md.
var errnoSentinels = map[syscall.Errno]error{
	syscall.EAGAIN: client.ErrConflict, syscall.ECANCELED: client.ErrConflict, syscall.ENOLCK: client.ErrConflict,
	syscall.EBUSY: client.ErrOverloaded, syscall.EHOSTUNREACH: client.ErrUnavailable, syscall.ESTALE: client.ErrExpired,
	syscall.EINTR: errInterrupted, syscall.ENOTCONN: client.ErrUnknownOutcome, syscall.ECONNABORTED: client.ErrUnknownOutcome,
}

// mountDriver makes its file calls in a child process. The test process forks
// nodes, and each fork would close copies of the open files, which commits them.
type mountDriver struct{ application *rpc.Client }

func startMountDriver(t *testing.T, root string) mountDriver {
	application, _ := startApplication(t, mountRootVariable, root)
	return mountDriver{application}
}

func (d mountDriver) execute(ctx context.Context, r request) (reply, error) {
	var result MountResult
	call := d.application.Go("MountApplication.Execute", ApplicationRequest(r), &result, nil)
	select {
	case <-ctx.Done():
		return reply{}, fmt.Errorf("%w: %w", client.ErrUnknownOutcome, ctx.Err())
	case <-time.After(mountHangTimeout):
		return reply{}, fmt.Errorf("%w: %w after %v", client.ErrUnknownOutcome, errHung, mountHangTimeout)
	case <-call.Done:
	}
	sentinel := errnoSentinels[result.Errno]
	switch {
	case call.Error != nil || result.Message == "":
		return result.Reply, call.Error
	case result.IsSkipped:
		return reply{}, errSkipped
	case result.Errno == syscall.EIO && (len(r.Writes) > 0 || r.Kind == kindSnapshot):
		sentinel = client.ErrUnknownOutcome
	case sentinel == nil:
		return reply{}, errors.New(result.Message)
	}
	// Reads in a view are consistent only if its commit succeeds.
	return reply{}, fmt.Errorf("%w: %s", sentinel, result.Message)
}
