package objectserver

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// task is a request that is answered after its handler has returned. It waits
// for the metadata service in callbacks, and uses a worker only to block.
type task struct {
	server *Server
	// origin is a copy, because a transient request is reused.
	origin  transport.Request
	limiter *admission.Limiter
	size    int64
	// lookupCount is the task's share of Server.lookups.
	lookupCount int64
	trace       requestTrace
}

// admit reports whether the task may run until finish. Otherwise it has failed request.
func (t *task) admit(s *Server, request *transport.Request, limiter *admission.Limiter) bool {
	*t = task{server: s, origin: *request, limiter: limiter, size: int64(len(request.Payload)), trace: t.trace}
	t.origin.Payload = nil
	if err := limiter.Acquire(t.size); err != nil {
		s.failRequest(request, err)
		return false
	}
	// The check follows Acquire, so that Drain misses no request.
	err := s.checkServing()
	if err != nil {
		t.finish(nil, err)
	}
	return err == nil
}

func (t *task) finish(reply codec.Message, err error) {
	t.trace.finish(&t.origin, reply, err)
	if err != nil {
		t.server.failRequest(&t.origin, err)
	} else {
		t.origin.Reply(reply)
	}
	if t.lookupCount > 0 {
		t.server.lookups.Release(t.lookupCount)
	}
	t.limiter.Release(t.size)
}

// finishOnWorker finishes with the result of serve, or with closedErr if the server is closed.
func (t *task) finishOnWorker(closedErr error, serve func(context.Context) (codec.Message, error)) {
	stage := t.trace.enterStage(stageQueue)
	if !t.server.workers.Run(func() {
		t.trace.enterStage(stage)
		t.finish(serve(t.server.deadlines.getContext(t.origin.Deadline)))
	}) {
		t.finish(nil, closedErr)
	}
}

// newHandler returns a handler that decodes a T and serves it on a worker. operation is nil for a
// request that waits as long as its caller asks.
func newHandler[T any, P codec.MessagePointer[T]](
	s *Server, operation *slowlog.Operation, limiter *admission.Limiter, serve func(context.Context, *transport.Request, P) (codec.Message, error),
) transport.Handler {
	return newTaskHandler(s, operation, limiter, func(ctx context.Context, t *task, message P) (codec.Message, error) {
		reply, err := serve(ctx, &t.origin, message)
		if err == nil {
			t.noteQuery(message)
		}
		return reply, err
	})
}

// newTaskHandler is newHandler for a function that records its own stages and usage.
func newTaskHandler[T any, P codec.MessagePointer[T]](
	s *Server, operation *slowlog.Operation, limiter *admission.Limiter, serve func(context.Context, *task, P) (codec.Message, error),
) transport.Handler {
	return func(request *transport.Request) {
		if t := (&task{trace: startTrace(operation, stageQuery)}); t.admit(s, request, limiter) {
			t.finishOnWorker(errDraining, func(ctx context.Context) (codec.Message, error) {
				message := P(new(T))
				if err := decodePayload(request, message); err != nil {
					return nil, err
				}
				return serve(ctx, t, message)
			})
		}
	}
}

func decodePayload(request *transport.Request, message codec.Message) error {
	if err := codec.Decode(request.Payload, message); err != nil {
		return fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	return nil
}

// withYield keeps the Go scheduler's queues short under overload, so that leases
// and elections run on time. A reader goroutine with a backlog would otherwise
// make thousands of workers runnable. The backlog stays in the socket, where the
// client's probes measure it.
func (s *Server) withYield(handler transport.Handler) transport.Handler {
	const maxUnstartedTasks = 32
	return func(request *transport.Request) {
		handler(request)
		now := clock.GetUptime()
		if s.yielder.IsDue(now) || s.workers.GetUnstartedCount() > maxUnstartedTasks {
			request.Yield()
			s.yielder.RecordYield(now, clock.GetUptime())
		}
	}
}
