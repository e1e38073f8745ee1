package mount

import (
	"time"

	"tierstore.example/tierstore/internal/clock"
)

const (
	// refreshLead is the remaining validity at which a result that lookups use is
	// read again. It covers a round trip to a node.
	refreshLead = 1200 * time.Microsecond
	// A refresh of a file pays off only if further lookups are likely. Every path
	// needs its directories, so one lookup is enough for those.
	minFileLookupCount, minDirectoryLookupCount = 3, 1
	maxRefreshBatch                             = 64
)

// refresher reads hot keys again before their validity ends, so that lookups
// wait for no node. An idle mount sends nothing.
type refresher struct {
	volume         *volume
	minLookupCount int32
	queue          chan string
}

func startRefresher(v *volume, minLookupCount int32) *refresher {
	f := &refresher{volume: v, minLookupCount: minLookupCount, queue: make(chan string, maxRefreshBatch)}
	go f.run()
	return f
}

// noteLookup counts a lookup that recent has answered.
func (f *refresher) noteLookup(recent *snapshot) {
	if recent.isRefreshing.Load() || recent.lookupCount.Add(1) < f.minLookupCount {
		return
	}
	if recent.ValidUntil-clock.Now() < refreshLead && recent.isRefreshing.CompareAndSwap(false, true) {
		select {
		case f.queue <- recent.Key:
		default:
		}
	}
}

func (f *refresher) run() {
	v := f.volume
	var keys []string
	for {
		select {
		case key := <-f.queue:
			keys = append(keys[:0], key)
		case <-v.ctx.Done():
			return
		}
		for len(f.queue) > 0 && len(keys) < maxRefreshBatch {
			keys = append(keys, <-f.queue)
		}
		// After a failure the results expire, and the next lookup reports the error.
		_, _ = v.prefetchAll(backgroundTask{v.ctx}, keys...)
	}
}
