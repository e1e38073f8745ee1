package mount

import (
	"io"
	"os"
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

// The second call waits for the pages that the first has asked for, and then for its socket.
func TestTransferOnSharedPagesReturnsOneVersion(t *testing.T) {
	const size = 256 << 10
	a, b, _ := startMounts(t)
	for round := range 5 {
		name := strconv.Itoa(round) + "/f"
		check(t, os.Mkdir(a.getPath(strconv.Itoa(round)), 0o755))
		a.write(name, strings.Repeat("a", size))
		inputs := []*os.File{b.open(name, unix.O_RDONLY), b.open(name, unix.O_RDONLY)}
		var receivers []*os.File
		var threadIDs []int
		check(t, b.process.Signal(unix.SIGSTOP))
		must(unix.Wait4(b.process.Pid, nil, unix.WUNTRACED, nil))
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
		for _, receiver := range receivers {
			require.Equal(t, size, strings.Count(string(must(io.ReadAll(receiver))), "a"))
			check(t, receiver.Close())
		}
	}
}
