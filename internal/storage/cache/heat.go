package cache

import (
	"sync"
	"time"
)

const (
	// A segment is hot after hotRequestCount requests within hotWindow.
	hotRequestCount = 8
	hotWindow       = time.Second
	// minRedirectedLength is the length below which a segment costs its home about
	// as little to send as a redirect does.
	minRedirectedLength = 8 << 10
)

// heatTable counts recent requests per segment in fixed space. A collision resets
// a count, which at worst delays a redirect.
type heatTable struct {
	mutex sync.Mutex
	slots [1024]heatSlot
}

type heatSlot struct {
	hash        uint64
	count       int
	windowStart time.Time
}

// recordRequest reports whether the segment with hash is hot.
func (t *heatTable) recordRequest(hash uint64) bool {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := &t.slots[hash%uint64(len(t.slots))]
	if slot.hash != hash || now.Sub(slot.windowStart) > hotWindow {
		*slot = heatSlot{hash: hash, windowStart: now}
	}
	slot.count++
	return slot.count > hotRequestCount
}
