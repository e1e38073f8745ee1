package mount

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

func TestOldRewriteCommitsWithCurrentChangeTime(t *testing.T) {
	a, _, store := startMounts(t)
	a.write("f", "old")
	writer := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	must(writer.WriteString("new"))
	time.Sleep(volume.MaxChangeTimeAge)
	closeTime := time.Now().UnixNano()
	check(t, writer.Close())
	if info := must(store.Stat(t.Context(), a.prefix+"f")); info.ChangeTime < closeTime || info.ModifyTime >= closeTime {
		t.Errorf("ModifyTime = %d and ChangeTime = %d, expected the close at %d between them", info.ModifyTime, info.ChangeTime, closeTime)
	}
}
