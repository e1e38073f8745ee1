package fusedevice

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

const testTimeout = 10 * time.Second

// pinToOneCPU chooses the same CPU in all threads. The thread exits with the goroutine.
func pinToOneCPU() error {
	runtime.LockOSThread()
	var cpus unix.CPUSet
	err := unix.SchedGetaffinity(0, &cpus)
	for index := 0; cpus.Count() > 1; index++ {
		cpus.Clear(index)
	}
	return errors.Join(err, unix.SchedSetaffinity(0, &cpus))
}

func lookUp(directory, name string) error {
	return unix.Statx(unix.AT_FDCWD, filepath.Join(directory, name), 0, 0, new(unix.Statx_t))
}

// startLookup returns the ID of a pinned thread once that waits for its request.
func startLookup(t *testing.T, directory, name string, results chan<- error) int {
	threadIDs := make(chan int, 1)
	go func() {
		assert.NoError(t, pinToOneCPU())
		threadIDs <- unix.Gettid()
		results <- lookUp(directory, name)
	}()
	threadID := <-threadIDs
	isWaiting := func() bool { return callers.IsBlockedIn(uint32(threadID), unix.SYS_STATX) }
	require.Eventually(t, isWaiting, testTimeout, time.Millisecond)
	return threadID
}

// startPausedServer receives no request from the CPU of startLookup until resume is called.
func startPausedServer(t *testing.T, handler Handler) (directory string, resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	pause := sync.OnceFunc(func() {
		close(paused)
		<-resumed
	})
	directory = startServer(t, testTimeout, func(r *Request) unix.Errno {
		if r.Opcode != OpLookup {
			return unix.ENOSYS
		}
		pause()
		return handler(r)
	})
	startLookup(t, directory, "first", make(chan error, 1))
	<-paused
	return directory, func() { close(resumed) }
}

func TestRequestsBehindBlockedOnesAreDelivered(t *testing.T) {
	const callCount = 96
	var arrivalCount atomic.Int32
	allArrived, results := make(chan struct{}), make(chan error, callCount)
	directory, resume := startPausedServer(t, func(r *Request) unix.Errno {
		if arrivalCount.Add(1) == 1+callCount {
			close(allArrived)
		}
		select {
		case <-allArrived:
			return unix.ENOENT
		case <-r.GetContext().Done():
			return unix.ETIMEDOUT
		}
	})
	for index := range callCount {
		startLookup(t, directory, strconv.Itoa(index), results)
	}
	resume()
	for range callCount {
		assert.ErrorIs(t, <-results, unix.ENOENT)
	}
}

func TestSignalBeforeDeliveryInterruptsSleep(t *testing.T) {
	directory, resume := startPausedServer(t, func(r *Request) unix.Errno {
		if string(GetPayload[fuse.InHeader](r)) == "signaled\x00" && errors.Is(r.Sleep(time.Hour, nil), unix.EINTR) {
			return unix.EINTR
		}
		return unix.ETIMEDOUT
	})
	results := make(chan error, 1)
	assert.NoError(t, unix.Tgkill(os.Getpid(), startLookup(t, directory, "signaled", results), unix.SIGURG))
	resume()
	require.ErrorIs(t, <-results, unix.EINTR)
}

func TestReleaseDataFollowsDeliveryOfReply(t *testing.T) {
	returned, isDelivered := make(chan struct{}, 1), make(chan bool, 1)
	directory := startServer(t, testTimeout, func(r *Request) unix.Errno {
		if string(GetPayload[fuse.InHeader](r)) == "blocking\x00" {
			r.GetContext()
		}
		r.ReleaseData = func() {
			select {
			case <-returned:
				isDelivered <- true
			case <-time.After(testTimeout):
				isDelivered <- false
			}
		}
		return unix.ENOENT
	})
	for _, name := range []string{"inline", "blocking"} {
		require.ErrorIs(t, lookUp(directory, name), unix.ENOENT)
		returned <- struct{}{}
		require.True(t, <-isDelivered, name)
	}
}

func TestStoppedServersLoseNoRequest(t *testing.T) {
	connection, directory := mountDirectory(t)
	var answerCount, callCount atomic.Int64
	handler := func(r *Request) unix.Errno {
		if answerCount.Add(1)%3 == 0 {
			r.GetContext()
		}
		return unix.ENOENT
	}
	var isDone atomic.Bool
	var group sync.WaitGroup
	for index := range 4 {
		group.Go(func() {
			for !isDone.Load() && assert.ErrorIs(t, lookUp(directory, strconv.Itoa(index)), unix.ENOENT) {
				callCount.Add(1)
				time.Sleep(time.Duration(index) * 100 * time.Microsecond)
			}
		})
	}
	for range 20 {
		stop := serveConnection(t, connection, testTimeout, handler)
		expected := callCount.Load() + 100
		hasServed := func() bool { return callCount.Load() > expected || t.Failed() }
		assert.Eventually(t, hasServed, testTimeout, time.Millisecond)
		stop()
	}
	serveConnection(t, connection, testTimeout, handler)
	isDone.Store(true)
	group.Wait()
	require.Equal(t, callCount.Load(), answerCount.Load())
}
