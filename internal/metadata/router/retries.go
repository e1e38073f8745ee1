package router

import (
	"math/bits"
	"sync"

	"tierstore.example/tierstore/internal/base/cluster"
)

// maxRepeatingLookupCount bounds the lookups of one slot group that go on after every replica
// has been tried. If all did, their retries would keep overloaded executors from regaining
// their leases. See journal/peak-run.md.
const maxRepeatingLookupCount = 4

// repeatPermits holds a semaphore for each slot group. The zero value is ready.
type repeatPermits struct {
	once       sync.Once
	semaphores [64]chan struct{}
}

// getSemaphore returns that of the first group in slots. A send acquires it, and a receive releases it.
func (p *repeatPermits) getSemaphore(slots cluster.SlotSet) chan struct{} {
	p.once.Do(func() {
		for index := range p.semaphores {
			p.semaphores[index] = make(chan struct{}, maxRepeatingLookupCount)
		}
	})
	return p.semaphores[bits.TrailingZeros64(uint64(slots))%len(p.semaphores)]
}
