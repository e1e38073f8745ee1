package clientcore

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// refreshBatchInterval puts up to six batches in flight during the longest validity.
	refreshBatchInterval = object.MaxRemoteValidity / 6
	// A key stays in the batch for batchedKeyLifetime after a use.
	batchedKeyLifetime = 2 * object.MaxRemoteValidity
	// Further keys than maxBatchedKeyCount are refreshed one by one.
	maxBatchedKeyCount = 64
)

// refreshBatch keeps the keys that are in constant use valid in a slow site. A refresh that starts only
// after the previous reply arrives too late there, and every user of the key then sends a read. So the
// refreshes overlap, and all keys share them. See journal/mount-slow-site.md.
type refreshBatch struct {
	// dueAt is the clock time from which the next batch may be sent.
	dueAt atomic.Int64
	mutex sync.Mutex
	keys  map[string]batchedKey
	// replied is nil unless somebody waits for the next reply.
	replied chan struct{}
}

type batchedKey struct {
	request ReadRequest
	// usedAt is a clock time.
	usedAt time.Duration
}

// recordUse takes a hit of the record of state, and reports whether the batch has its key.
func (b *refreshBatch) recordUse(state *refreshState, now time.Duration) bool {
	if state.isInBatch.Load() {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, isKnown := b.keys[state.request.Key]; !isKnown && len(b.keys) >= maxBatchedKeyCount && int64(now) < b.dueAt.Load() {
		return false
	}
	if b.keys == nil {
		b.keys = make(map[string]batchedKey)
	}
	b.keys[state.request.Key] = batchedKey{state.request, now}
	state.isInBatch.Store(true)
	return true
}

// takeDueRequests returns the reads to send in one request, if any. Only uses call it, so an idle client sends nothing.
func (b *refreshBatch) takeDueRequests(now time.Duration) (requests []ReadRequest) {
	dueAt := b.dueAt.Load()
	if int64(now) < dueAt || !b.dueAt.CompareAndSwap(dueAt, int64(now+refreshBatchInterval)) {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for key, batched := range b.keys {
		if now-batched.usedAt > batchedKeyLifetime || len(requests) == maxBatchedKeyCount {
			delete(b.keys, key)
		} else {
			requests = append(requests, batched.request)
		}
	}
	// The last key selects the node, so one slow node delays only some of the batches.
	rand.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	return requests
}

func (b *refreshBatch) notifyWaiters() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.replied != nil {
		close(b.replied)
		b.replied = nil
	}
}

// GetRefreshSignal returns a channel that is closed when the next refresh of the keys in constant
// use has ended. There may never be one. It requires IsSiteSlow to have returned true.
func (c *Client) GetRefreshSignal() <-chan struct{} {
	b := &c.cache.refreshBatch
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.replied == nil {
		b.replied = make(chan struct{})
	}
	return b.replied
}
