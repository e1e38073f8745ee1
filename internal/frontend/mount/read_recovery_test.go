package mount

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

func isWaitingForSocket(threadID int) bool {
	channel, _ := os.ReadFile("/proc/" + strconv.Itoa(threadID) + "/wchan")
	return strings.Contains(string(channel), "sock") && callers.IsBlockedIn(uint32(threadID), unix.SYS_SENDFILE)
}

func TestCallAcrossWorkerCrashReadsOneVersion(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	const size = 4 << 20
	a.write("f", strings.Repeat("a", size))
	require.Equal(t, size, strings.Count(sendWithStall(t, b.open("f", unix.O_RDONLY), size, func() {
		// A request that is in flight fails, and so shortens the call.
		waitUntil(t, "the sender waits for its socket", func() bool {
			return slices.ContainsFunc(must(os.ReadDir("/proc/self/task")), func(task os.DirEntry) bool {
				return isWaitingForSocket(must(strconv.Atoi(task.Name())))
			})
		})
		b.crashWorker()
	}), "a"))
	actual := sendWithStall(t, b.open("f", unix.O_RDONLY), size, func() {
		a.patch("f", size-1, "b")
		b.crashWorker()
	})
	require.Zero(t, strings.Count(actual, "b"))
}

func TestReadOfOldSizeAcrossWorkerCrashReturnsNoPrefix(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.write("f", "fare=999")
	reader := b.open("f", unix.O_RDONLY)
	a.write("f", "fare=1250.00")
	expectRead(t, reader, 0, 5, "fare=")
	b.crashWorker()
	expectErrno(t, "read that ends at the old size", getError(readAt(reader, 5, 3)), unix.ESTALE)
}

const sharedFileSize = 256 << 10

// sendOnSharedPages makes two first transfers of a new file, the second of which waits for the pages of the first. While both wait for their
// sockets, it overwrites the file and calls onStall with a third descriptor. It returns the number of old bytes that each has sent.
func sendOnSharedPages(t *testing.T, a, b *testMount, onStall func(*os.File)) (oldCounts []int) {
	const size = sharedFileSize
	name := filepath.Base(must(os.MkdirTemp(a.directory, ""))) + "/f"
	a.write(name, strings.Repeat("a", size))
	inputs, third := []*os.File{b.open(name, unix.O_RDONLY), b.open(name, unix.O_RDONLY)}, b.open(name, unix.O_RDONLY)
	var receivers []*os.File
	var threadIDs []int
	b.pauseProcess()
	for _, input := range inputs {
		sockets, started := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)), make(chan int)
		for err := error(nil); err == nil; {
			err = unix.Send(sockets[0], make([]byte, size), unix.MSG_DONTWAIT)
		}
		go func() {
			defer unix.Close(sockets[0])
			must(0, callWithSignalsBlocked(func() error {
				started <- unix.Gettid()
				return getError(unix.Sendfile(sockets[0], int(input.Fd()), nil, size))
			}))
		}()
		threadID := <-started
		waitUntil(t, "the call has begun", func() bool { return callers.IsBlockedIn(uint32(threadID), unix.SYS_SENDFILE) })
		receivers, threadIDs = append(receivers, os.NewFile(uintptr(sockets[1]), "receiver")), append(threadIDs, threadID)
	}
	check(t, b.process.Signal(unix.SIGCONT))
	for _, threadID := range threadIDs {
		waitUntil(t, "the sender waits for its socket", func() bool { return isWaitingForSocket(threadID) })
	}
	a.patch(name, 0, strings.Repeat("b", size))
	onStall(third)
	for _, receiver := range receivers {
		received := string(must(io.ReadAll(receiver)))
		require.Zero(t, strings.Count(received, "b"), "bytes of the later version")
		oldCounts = append(oldCounts, strings.Count(received, "a"))
		check(t, receiver.Close())
	}
	return oldCounts
}

func TestTransferOnSharedPagesReturnsOneVersion(t *testing.T) {
	a, b, _ := startMounts(t)
	for range 5 {
		require.Equal(t, []int{sharedFileSize, sharedFileSize}, sendOnSharedPages(t, a, b, func(*os.File) {}))
	}
}

func TestTransferOnSharedPagesIgnoresPagesOfLaterVersion(t *testing.T) {
	a, b, _ := startMounts(t)
	output := must(os.Create(filepath.Join(t.TempDir(), "output")))
	defer output.Close()
	completeCount := 0
	// The second call asks for pages of its own if the first's are dropped before it runs.
	for range 100 {
		var requestCount int
		oldCounts := sendOnSharedPages(t, a, b, func(third *os.File) {
			must(unix.FcntlInt(third.Fd(), unix.F_SETFL, 0))
			before := b.getStatistics().Requests
			must(sendFile(int(output.Fd()), int(third.Fd()), new(int64(sharedFileSize-1)), 1))
			requestCount = b.getStatistics().Requests - before - 1
		})
		// If the third call has outlasted its page and asked again, the mount cannot exclude that the others use it, and ends them.
		if requestCount <= 1 {
			require.Equal(t, []int{sharedFileSize, sharedFileSize}, oldCounts)
			completeCount++
		}
	}
	require.GreaterOrEqual(t, completeCount, 90, "rounds in which the third call made one request")
}
