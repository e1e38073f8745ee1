// Package watermark provides a rising timestamp that callers can wait for.
package watermark

import (
	"container/heap"
	"fmt"
	"sync"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/object"
)

// maxWaiterCount bounds the callbacks of one Watermark (I8).
const maxWaiterCount = 1 << 17

type waiter struct {
	timestamp object.Timestamp
	callback  func(error)
}

type waiterHeap []waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].timestamp < h[j].timestamp }
func (h waiterHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }

// Push and Pop only resize: their callers move the element, which avoids boxing it.
func (h *waiterHeap) Push(any) {}

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last] = waiter{}
	*h = (*h)[:last]
	return nil
}

// Watermark is a timestamp that never decreases. The zero value is ready, and
// it is safe for concurrent use. Callbacks must not block.
type Watermark struct {
	value   atomic.Uint64
	mutex   sync.Mutex
	waiters waiterHeap
	closed  error
}

// Get returns the current value.
func (w *Watermark) Get() object.Timestamp { return object.Timestamp(w.value.Load()) }

// Wait calls callback once: with nil when the value has reached timestamp, or
// with the reason why it stopped waiting.
func (w *Watermark) Wait(timestamp object.Timestamp, callback func(error)) {
	if w.Get() >= timestamp {
		callback(nil)
		return
	}
	w.mutex.Lock()
	var err error
	switch {
	case w.Get() >= timestamp:
	case w.closed != nil:
		err = w.closed
	case len(w.waiters) >= maxWaiterCount:
		err = fmt.Errorf("%d requests are waiting for the log: %w", len(w.waiters), object.ErrOverloaded)
	default:
		w.waiters = append(w.waiters, waiter{timestamp, callback})
		heap.Push(&w.waiters, nil)
		w.mutex.Unlock()
		return
	}
	w.mutex.Unlock()
	callback(err)
}

// Advance raises the value to timestamp and runs the callbacks that it reaches.
func (w *Watermark) Advance(timestamp object.Timestamp) {
	if w.Get() >= timestamp {
		return
	}
	w.mutex.Lock()
	w.value.Store(uint64(max(timestamp, w.Get())))
	var reached []func(error)
	for len(w.waiters) > 0 && w.waiters[0].timestamp <= timestamp {
		reached = append(reached, w.waiters[0].callback)
		heap.Pop(&w.waiters)
	}
	w.mutex.Unlock()
	for _, callback := range reached {
		callback(nil)
	}
}

// Cancel fails the current waiters with err.
func (w *Watermark) Cancel(err error) {
	w.mutex.Lock()
	waiters := w.waiters
	w.waiters = nil
	w.mutex.Unlock()
	for _, waiter := range waiters {
		waiter.callback(err)
	}
}

// Close fails the current and future waiters with err.
func (w *Watermark) Close(err error) {
	w.mutex.Lock()
	w.closed = err
	w.mutex.Unlock()
	w.Cancel(err)
}
