package mount

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestNotificationsAndShortReadsExcludeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pages pageCache
		var isSent atomic.Bool
		check(t, pages.beginShrink())
		go pages.runNotification(func() {
			isSent.Store(true)
			expectErrno(t, "a short read during a notification", pages.beginShrink(), unix.ESTALE)
		})
		time.Sleep(time.Second)
		if isSent.Load() {
			t.Error("a notification was sent before the kernel had applied a short read")
		}
		pages.endShrink()
		time.Sleep(time.Second)
		expectErrno(t, "the first short read after a notification", pages.beginShrink(), unix.ESTALE)
		check(t, pages.beginShrink())
	})
}

func TestTransferResumesAtFormerKernelSize(t *testing.T) {
	var pages pageCache
	pages.recordGrowth(700)
	pages.recordGrowth(5000)
	position := cursor{end: 90_000, kernelSize: 90_000, isFromPages: true}
	for start, expected := range map[int64]bool{700: true, 701: false, 5000: true} {
		requested := byteRange{start, 1 << 20}
		read := transferRead{byteRange: requested, call: requested, isAtFormerSize: pages.hasGrownFrom(start)}
		if position.isResumedBy(&read) != expected {
			t.Errorf("isResumedBy(start=%d) = %t, expected %t", start, !expected, expected)
		}
	}
}
