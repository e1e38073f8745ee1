package clock

import (
	"testing"
	"time"
	"unsafe"
)

func TestNowFollowsBootTime(t *testing.T) {
	const tolerance = time.Millisecond
	before, now, after := readBootTime(), Now(), readBootTime()
	if now < before-tolerance || now > after {
		t.Fatalf("Now() = %v, expected CLOCK_BOOTTIME, which went from %v to %v", now, before, after)
	}
}

// A calibration from before a suspension of a second is a second behind both
// the wall clock and CLOCK_BOOTTIME.
func TestNowIncludesSuspension(t *testing.T) {
	stale := *current.Load()
	stale.bootTime -= time.Second
	// The first word of a time.Time holds the wall seconds above 30 bits of
	// nanoseconds. No method changes them and keeps the monotonic reading.
	*(*uint64)(unsafe.Pointer(&stale.origin)) -= 1 << 30
	current.Store(&stale)
	TestNowFollowsBootTime(t)
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}

func BenchmarkSystemCall(b *testing.B) {
	for b.Loop() {
		readBootTime()
	}
}
