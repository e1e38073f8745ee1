package mount

import (
	"slices"
	"testing"
	"time"
)

func TestPermitsAreInOrderUntilACallerGivesUp(t *testing.T) {
	for hasGivenUp, expected := range map[bool][]uint32{false: {1, 2, 3, 4}, true: {1, 4, 3, 2}} {
		var queue permitQueue
		for index := range len(expected) {
			go queue.waitForPermit(t.Context(), uint32(index+1), time.Hour)
			waitUntil(t, "the caller has queued", func() bool {
				queue.mutex.Lock()
				defer queue.mutex.Unlock()
				return queue.current.Load() != nil && len(queue.waiting) == index
			})
		}
		if hasGivenUp && queue.waitForPermit(t.Context(), 9, 0) != nil {
			t.Fatal("a caller got its permit before the earlier ones")
		}
		if queue.shedding.until.Load() != 0 {
			queue.shedding.activate(time.Hour)
		}
		var actual []uint32
		for current := queue.current.Load(); current != nil; current = queue.current.Load() {
			actual = append(actual, current.threadID)
			queue.releasePermitOf(current.threadID)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("hasGivenUp=%t: the permits went to threads %v, expected %v", hasGivenUp, actual, expected)
		}
	}
}
