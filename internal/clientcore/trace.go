package clientcore

import (
	"context"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func getTracedWait(method transport.Method) slowlog.Wait {
	switch method {
	case transport.MethodClientCommit:
		return slowlog.WaitCommit
	case transport.MethodClientUpload:
		return slowlog.WaitUpload
	case transport.MethodClientReadValue, transport.MethodClientReadLayout:
		return slowlog.WaitDownload
	case transport.MethodClientRead:
		return slowlog.WaitRead
	case transport.MethodClientList:
		return slowlog.WaitList
	}
	return slowlog.WaitOtherCall
}

// runTraced is run, and adds the call to the trace of ctx, if that has one.
func (v *invocation) runTraced(ctx context.Context) error {
	trace := slowlog.GetTrace(ctx)
	if trace == nil {
		return v.run(ctx)
	}
	wait := getTracedWait(v.method)
	startedAt := trace.BeginWait(wait, clock.Now())
	err := v.run(ctx)
	var node string
	if v.target != nil {
		node = v.target.Name
	} else if tried := v.attempts.GetTried(); len(tried) > 0 {
		node = tried[len(tried)-1].Name
	}
	trace.EndWait(wait, startedAt, clock.Now(), node, v.key)
	return err
}
