package mount

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestChangeTimeDoesNotFallWhenAnOldRewriteCommits(t *testing.T) {
	a, _, store := startMounts(t)
	a.write("f", "old")
	writer, key := a.open("f", unix.O_WRONLY|unix.O_TRUNC), a.prefix+"f"
	must(writer.WriteString("slow"))
	time.Sleep(maxChangeTimeAge)
	must(store.PutBytes(t.Context(), key, []byte("fast")))
	previous := must(store.Stat(t.Context(), key))
	check(t, writer.Close())
	if current := must(store.Stat(t.Context(), key)); current.Version != previous.Version && current.ChangeTime < previous.ChangeTime {
		t.Errorf("ChangeTime fell from %d to %d", previous.ChangeTime, current.ChangeTime)
	}
}
