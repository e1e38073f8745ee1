package mount

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// startChanges makes directories in "d" on threadCount threads until the test ends. It returns
// their IDs once each has finished a call.
func startChanges(t *testing.T, m *testMount, threadCount int) (threadIDs []uint32) {
	ctx, stop := context.WithCancel(t.Context())
	var running, started sync.WaitGroup
	t.Cleanup(running.Wait)
	t.Cleanup(stop)
	threadIDs = make([]uint32, threadCount)
	started.Add(threadCount)
	for index := range threadCount {
		running.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadIDs[index] = uint32(unix.Gettid())
			for count := 0; ctx.Err() == nil; count++ {
				err := unix.Mkdir(m.getPath(fmt.Sprintf("d/%d-%d", index, count)), 0o755)
				if err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.EBUSY) {
					t.Errorf("mkdir: %v", err)
				}
				if count == 0 {
					started.Done()
				}
			}
		})
	}
	started.Wait()
	return threadIDs
}

func TestQueuedChangesSleepInterruptibly(t *testing.T) {
	const threadCount = 16
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkdir d")
	threadIDs := startChanges(t, m, threadCount)
	waitUntil(t, "most of the threads wait outside the kernel's lock", func() bool {
		interruptibleCount := 0
		for _, threadID := range threadIDs {
			if callers.ReadStatus(threadID).GetText("State")[0] == 'S' && callers.IsBlockedIn(threadID, unix.SYS_MKDIRAT) {
				interruptibleCount++
			}
		}
		return interruptibleCount >= threadCount*3/4
	})
}

func TestContendedDirectoryIsNeverStale(t *testing.T) {
	m, _, store := startMounts(t)
	m.runShell("mkdir d")
	startChanges(t, m, 8)
	for round := range 10 {
		name := fmt.Sprint("d/f", round%3)
		m.expectAbsent(name)
		for _, content := range []string{"created", "rewritten by the client"} {
			must(store.PutBytes(t.Context(), m.prefix+name, []byte(content)))
			m.expectContent(name, content)
		}
		m.write(name, "own")
		m.expectContent(name, "own")
		must(store.Commit(t.Context(), clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Delete(m.prefix + name)}}))
	}
}
