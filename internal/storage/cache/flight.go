package cache

import (
	"context"
	"sync"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// fill is a segment and the tier that supplied it.
type fill struct {
	segment
	tier object.Tier
}

// flightGroup coalesces concurrent misses. Segments are immutable, so a caller may
// share a fetch that began before it arrived (H14). The first caller fetches on
// its own goroutine; x/sync/singleflight would need another one for waiters to be
// cancellable. The callers' own limits bound the table.
type flightGroup struct {
	coalescedCount atomic.Int64

	mutex   sync.Mutex
	flights map[blockstore.Range]*flight
}

type flight struct {
	// done is created by the first waiter, under the group's mutex.
	done chan struct{}
	fill fill
	err  error
	// isAbandoned says that the fetch failed because its caller's context ended.
	isAbandoned bool
}

func (g *flightGroup) run(ctx context.Context, r blockstore.Range, fetch func() (fill, error)) (fill, error) {
	g.mutex.Lock()
	for current := g.flights[r]; current != nil; current = g.flights[r] {
		if current.done == nil {
			current.done = make(chan struct{})
		}
		g.mutex.Unlock()
		select {
		case <-current.done:
		case <-ctx.Done():
			return fill{}, ctx.Err()
		}
		if !current.isAbandoned {
			g.coalescedCount.Add(1)
			return current.fill, current.err
		}
		g.mutex.Lock()
	}
	own := g.addFlight(r)
	g.mutex.Unlock()
	own.fill, own.err = fetch()
	own.isAbandoned = own.err != nil && ctx.Err() != nil
	g.finish(r, own)
	return own.fill, own.err
}

// addFlight needs g.mutex.
func (g *flightGroup) addFlight(r blockstore.Range) *flight {
	if g.flights == nil {
		g.flights = make(map[blockstore.Range]*flight)
	}
	g.flights[r] = new(flight)
	return g.flights[r]
}

// tryStart returns a new flight that the caller must finish, or nil if r has one.
func (g *flightGroup) tryStart(r blockstore.Range) *flight {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.flights[r] != nil {
		return nil
	}
	return g.addFlight(r)
}

// finish passes the result that own holds to its waiters.
func (g *flightGroup) finish(r blockstore.Range, own *flight) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.flights, r)
	if own.done != nil {
		close(own.done)
	}
}

func (g *flightGroup) contains(r blockstore.Range) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.flights[r] != nil
}
