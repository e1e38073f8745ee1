package transport

import "testing"

func TestEachSizeClassHasOneCapacity(t *testing.T) {
	for size := minSmallPayloadBytes; size <= 1<<maxSmallPayloadBits; size++ {
		pool, capacity := getSizeClass(size)
		fullPool, fullCapacity := getSizeClass(capacity)
		nextPool, _ := getSizeClass(capacity + 1)
		if capacity < size || capacity > size*5/4 || fullPool != pool || fullCapacity != capacity || nextPool == pool {
			t.Fatalf("getSizeClass(%d) has capacity %d, and getSizeClass(%d) has %d", size, capacity, capacity, fullCapacity)
		}
	}
}
