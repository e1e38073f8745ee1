package filelock

import (
	"math"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUninspectableHolderIsFencedUntilItsExit(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	holder := exec.Command("cat")
	input, err := holder.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	// isFenced runs as a mount of another user would.
	isFenced := func(lock formerLock) bool {
		lock.removeFence = func() {}
		former := formerMount{locks: []*formerLock{&lock}}
		former.DeviceNumber = unix.Mkdev(0, math.MaxUint16)
		var group sync.WaitGroup
		group.Go(func() {
			// The thread ends with the goroutine.
			runtime.LockOSThread()
			const nobody = 65534
			_ = unix.Setfsuid(nobody)
			former.removeClosedLocks()
		})
		group.Wait()
		return len(former.locks) > 0
	}
	holderID := uint32(holder.Process.Pid)
	owned := formerLock{Locker: Locker{FileID: 1, ProcessID: holderID, IsProcessLock: true}, restoredAt: math.MaxInt64}
	inherited := formerLock{Locker: Locker{FileID: 1, OpenerProcessID: holderID}, restoredAt: math.MaxInt64}
	require.True(t, isFenced(owned))
	require.True(t, isFenced(inherited))
	require.False(t, isFenced(formerLock{Locker: owned.Locker, restoredAt: 1}), "a later process with the holder's ID")
	require.NoError(t, input.Close())
	require.NoError(t, unix.Waitid(unix.P_PID, holder.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil))
	require.False(t, isFenced(owned), "a zombie")
	require.NoError(t, holder.Wait())
	require.False(t, isFenced(owned))
	require.False(t, isFenced(inherited))
}
