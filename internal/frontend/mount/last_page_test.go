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
