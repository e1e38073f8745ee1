package router

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// maxEventWait is how long an executor waits for the log. A longer wait would delay the hedge that replaces a silent executor.
const maxEventWait = 150 * time.Millisecond

type eventRequest struct {
	Partition cluster.Partition
	object.EventRequest
}

func (m *eventRequest) Code(c *codec.Coder) {
	m.Partition.Code(c)
	m.EventRequest.Code(c)
}

// ReadEvents implements object.Metadata. It waits only until the log advances, because the
// events of one partition can be returned once all the others have passed them.
func (r *Router) ReadEvents(ctx context.Context, request object.EventRequest) (object.EventPage, error) {
	if version := r.config.Network.GetClusterVersion(); version < protocol.V6 {
		return object.EventPage{}, object.NewNotFinalizedError("a watch", protocol.V6, version)
	}
	if request.After == 0 {
		at, err := r.GetSnapshot(ctx)
		if err != nil {
			return object.EventPage{}, err
		}
		// The snapshot includes writes that are not stable yet, which a later read may lack.
		page, err := r.readEventRound(ctx, object.EventRequest{Prefix: object.ReservedPrefix, After: max(at, 1) - 1, Wait: maxEventWait})
		return object.EventPage{Through: max(min(at, page.Through), r.getFirstCursor())}, err
	}
	if err := r.checkSnapshot(request.After); err != nil {
		return object.EventPage{}, err
	} else if request.After < r.getFirstCursor() {
		return object.EventPage{}, fmt.Errorf("cursor %d is older than the cluster: %w", request.After, object.ErrExpired)
	}
	page, err := r.readEventRound(ctx, request)
	page.Through = max(page.Through, request.After)
	return page, err
}

// getFirstCursor returns a position before every version of this bootstrap.
func (r *Router) getFirstCursor() object.Timestamp {
	return object.NewTimestamp(max(r.GetMap().BootstrapLogTime-time.Microsecond, 0))
}

func (r *Router) readEventRound(ctx context.Context, request object.EventRequest) (object.EventPage, error) {
	request.Wait = min(request.Wait, maxEventWait)
	pages, err := callPartitions(ctx, r, func(partition cluster.Partition, page *object.EventPage) *call {
		c := newReadCall(transport.MethodMetadataReadEvents, partition.GetSlots(), &eventRequest{partition, request}, page)
		c.hedgeDelay += request.Wait
		if request.Wait == 0 {
			c.class, c.hedgeDelay = transport.ClassBulk, timeouts.SlowHedge
		}
		return c
	})
	if err != nil {
		return object.EventPage{}, err
	}
	return object.MergeEventPages(pages...), nil
}

func (r *Router) serveReadEvents(local *replica.Replica, request *transport.Request, message *eventRequest) error {
	e, _, err := local.GetPartitionExecutor(message.Partition)
	if err != nil {
		return err
	}
	go func() {
		err := awaitAdvance(e, message.After, min(message.Wait, maxEventWait))
		if err == nil {
			// Only an executor with a lease may say that nothing has happened.
			_, _, err = local.GetPartitionExecutor(message.Partition)
		}
		if err != nil {
			request.Fail(err)
			return
		}
		semaphore := r.readLimits.longReads
		if e.HasRecentEvents(message.After) {
			semaphore = r.readLimits.shortReads
		}
		runAdmitted(semaphore, request, func() {
			page, err := e.ReadEvents(message.Prefix, message.After)
			completeRequest(request, &page, err)
		})
	}()
	return nil
}

// awaitAdvance returns once e has events through a position above after, or after timeout.
func awaitAdvance(e *executor.Executor, after object.Timestamp, timeout time.Duration) error {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for advance := e.GetAdvance(after); advance != nil; advance = e.GetAdvance(after) {
		select {
		case <-timer.C:
			return nil
		case <-advance.Done:
			if advance.Err != nil {
				return advance.Err
			}
		}
	}
	return nil
}
