package mount

import (
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSeekFindsEndDespiteNotifications(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	opened := b.open("f", unix.O_RDONLY)
	copyMapping, _ := mapFile(t, opened)
	copyMapping(1)
	// Each fstat of a file whose mapped content has been replaced sends a notification.
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	for range 4 {
		group.Go(func() {
			for !isDone.Load() {
				_, _ = opened.Stat()
			}
		})
	}
	for round := range 10 {
		// The file grows and shrinks in turn.
		expected := 10 + round + round%2*100
		a.write("f", strings.Repeat("x", expected))
		if actual := must(opened.Seek(0, io.SeekEnd)); actual != int64(expected) {
			t.Errorf("round %d: lseek(SEEK_END) = %d, expected %d", round, actual, expected)
		}
	}
}
