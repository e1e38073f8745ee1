package callers

import (
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/polltest"
)

// Two consecutive checks see the same CPU time, as they do for a process that waits for a CPU.
func TestRunnableProcessIsNotIdle(t *testing.T) {
	startProcess := func(script string) uint32 {
		command := exec.Command("sh", "-c", script)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
		return uint32(command.Process.Pid)
	}
	poller := polltest.Poller{Timeout: time.Minute, Interval: time.Millisecond}
	var busy, sleeping ProcessActivity
	busyID, sleepingID := startProcess("while :; do :; done"), startProcess("exec sleep 600")
	poller.WaitUntil(t, "the loop has begun", func() bool {
		_, tickCount := ReadActivity(strconv.Itoa(int(busyID)))
		return tickCount >= 10
	})
	for range 20 {
		require.False(t, busy.IsIdle(busyID))
	}
	poller.WaitUntil(t, "the sleeping process is idle", func() bool { return sleeping.IsIdle(sleepingID) })
}
