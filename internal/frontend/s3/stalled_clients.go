package s3

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// A client has stalled after defaultMaxStalledChecks in which its request has waited for it and its connection has
// carried no data. Checks are counted rather than timed, so that a pause of this process closes no connection.
const stallCheckInterval, defaultMaxStalledChecks = 50 * time.Millisecond, 40

// resource is one of the limits that a request can wait for.
type resource uint8

const (
	resourceTransfer resource = iota
	resourceBuffer
	resourceRequestSlot
	resourceCount
)

// stalledClients disconnects a stalled client when another request waits for what it holds. Without
// such a request, bodyTimeout and stallTimeout apply. See journal/bug-paused-s3-clients-stop-endpoint.md.
type stalledClients struct {
	// acquiringCounts has the requests that are acquiring each resource.
	acquiringCounts [resourceCount]atomic.Int64
	maxChecks       atomic.Int64
	started         chan struct{}

	mutex sync.Mutex
	// requests has those with a request slot.
	requests map[*request]struct{}
}

// clientWait is the part of a request that stalledClients uses.
type clientWait struct {
	socket socketAddress
	// heldResources has a bit for each resource while the request waits for its client, and is otherwise zero.
	heldResources atomic.Uint32
	// stalledCount belongs to stalledClients.run.
	stalledCount int64
}

func (c *stalledClients) initialize() {
	c.started, c.requests = make(chan struct{}, 1), make(map[*request]struct{})
	c.maxChecks.Store(defaultMaxStalledChecks)
}

func (c *stalledClients) addRequest(r *request) {
	var hasSocket bool
	if r.socket, hasSocket = r.getSocket(); !hasSocket {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests[r] = struct{}{}
	select {
	case c.started <- struct{}{}:
	default:
	}
}

func (c *stalledClients) removeRequest(r *request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.requests, r)
}

// startClientWait precedes a read from the client or a write to it, and endClientWait follows it.
func (r *request) startClientWait() {
	held := uint32(1) << resourceRequestSlot
	if r.bufferedSize > 0 {
		held |= 1 << resourceBuffer
	}
	if r.hasTransferSlot {
		held |= 1 << resourceTransfer
	}
	r.heldResources.Store(held)
}

func (r *request) endClientWait() { r.heldResources.Store(0) }

// writeBody sends a part of the response.
func (r *request) writeBody(data []byte) (int, error) {
	r.startClientWait()
	defer r.endClientWait()
	return r.writer.Write(data)
}

// run checks the requests until ctx ends. isExhausted reports whether an acquisition of a resource has to wait.
func (c *stalledClients) run(ctx context.Context, isExhausted func(resource) bool) {
	for clock.Sleep(ctx, stallCheckInterval) == nil {
		c.mutex.Lock()
		requests := slices.Collect(maps.Keys(c.requests))
		c.mutex.Unlock()
		if len(requests) == 0 {
			select {
			case <-c.started:
			case <-ctx.Done():
			}
		}
		c.disconnectHolders(c.selectStalled(requests), isExhausted)
	}
}

// selectStalled runs one check, and returns the stalled ones of requests, the longest stalled first.
func (c *stalledClients) selectStalled(requests []*request) (stalled []*request) {
	for _, r := range requests {
		r.stalledCount++
		if r.heldResources.Load() == 0 || r.socket.getIdleTime() < stallCheckInterval {
			r.stalledCount = 0
		}
		if r.stalledCount >= c.maxChecks.Load() {
			stalled = append(stalled, r)
		}
	}
	slices.SortFunc(stalled, func(a, b *request) int { return cmp.Compare(b.stalledCount, a.stalledCount) })
	return stalled
}

// disconnectHolders disconnects one holder of a resource for each request that waits for it.
func (c *stalledClients) disconnectHolders(stalled []*request, isExhausted func(resource) bool) {
	for kind := resource(0); kind < resourceCount && len(stalled) > 0; kind++ {
		if !isExhausted(kind) {
			continue
		}
		waiterCount := c.acquiringCounts[kind].Load()
		stalled = slices.DeleteFunc(stalled, func(r *request) bool {
			if waiterCount == 0 || r.heldResources.Load()&(1<<kind) == 0 {
				return false
			}
			waiterCount--
			r.socket.reset()
			return true
		})
	}
}

func (s *Server) isExhausted(kind resource) bool {
	limit, inUse := s.requests.GetUsage()
	switch {
	case kind == resourceBuffer:
		limit, inUse = s.bufferMemory.GetUsage()
	case kind == resourceTransfer && len(s.transferSlots) == cap(s.transferSlots):
		return true
	case kind == resourceTransfer:
		limit, inUse = s.transferMemory.GetUsage()
	}
	return inUse >= limit
}
