package faulttest

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"syscall"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// mountHangTimeout bounds a request: a call that succeeds late, one that fails
// after the mount's 10 s timeout, and the close that follows it.
const mountHangTimeout = 30 * time.Second

// errnoSentinels follows the table of errors in docs/filesystem.md.
var errnoSentinels = map[syscall.Errno]error{
	syscall.ECANCELED: clientcore.ErrConflict, syscall.ENOLCK: clientcore.ErrConflict,
	syscall.EBUSY: clientcore.ErrOverloaded, syscall.EHOSTUNREACH: clientcore.ErrUnavailable, syscall.ESTALE: clientcore.ErrExpired,
	syscall.EINTR: errInterrupted, syscall.ENOTCONN: clientcore.ErrUnknownOutcome, syscall.ECONNABORTED: clientcore.ErrUnknownOutcome,
}

// errDeleted is ESTALE for a file that the Go client or S3 may have deleted.
var errDeleted = fmt.Errorf("the open file may have been deleted: %w", clientcore.ErrExpired)

// mountDriver makes its file calls in a child process, so that no node inherits a
// descriptor of a paused mount, whose close would delay the node's start.
type mountDriver struct {
	application *rpc.Client
	isDirect    bool
}

func startMountDriver(t *testing.T, root string) mountDriver {
	application, _ := startApplication(t, mountRootVariable, root)
	return mountDriver{application: application}
}

func (d mountDriver) execute(ctx context.Context, r request) (reply, error) {
	var result MountResult
	r.IsDirect = d.isDirect
	call := d.application.Go("MountApplication.Execute", ApplicationRequest(r), &result, nil)
	select {
	case <-ctx.Done():
		return reply{}, fmt.Errorf("%w: %w", clientcore.ErrUnknownOutcome, ctx.Err())
	case <-time.After(mountHangTimeout):
		return reply{}, fmt.Errorf("%w: %w after %v", clientcore.ErrUnknownOutcome, errHung, mountHangTimeout)
	case <-call.Done:
	}
	sentinel := errnoSentinels[result.Errno]
	switch {
	case call.Error != nil || result.Message == "":
		return result.Reply, call.Error
	case result.IsSkipped:
		return reply{}, errSkipped
	case result.Errno == syscall.EIO && (len(r.Writes) > 0 || r.Kind == kindSnapshot):
		sentinel = clientcore.ErrUnknownOutcome
	case result.Errno == syscall.ESTALE && r.MayBeDeleted:
		sentinel = errDeleted
	case sentinel == nil:
		return reply{}, errors.New(result.Message)
	}
	// Reads in a view are consistent only if its commit succeeds.
	return reply{}, fmt.Errorf("%w: %s", sentinel, result.Message)
}
