package mount

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// sendUpToFileSize makes one sendfile call whose write ends at maxFileSize. As after a signal, the kernel discards the rest of its last read.
func sendUpToFileSize(t *testing.T, output, input *os.File, offset *int64, maxFileSize uint64) {
	var limit unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	check(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileSize, Max: limit.Max}))
	err := callWithSignalsBlocked(func() error { return getError(unix.Sendfile(int(output.Fd()), int(input.Fd()), offset, 1<<20)) })
	check(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit))
	check(t, err)
}

func TestInterruptedCopyToFileKeepsItsVersion(t *testing.T) {
	a, b, _ := startMounts(t)
	const size = 300_000
	first, second := objecttest.GenerateBytes(1, size), objecttest.GenerateBytes(2, size)
	for flags, start := range map[int]int64{0: 3, unix.O_DIRECT: 0} {
		a.write("f", string(first))
		input, output, offset := b.open("f", unix.O_RDONLY|flags), must(os.Create(filepath.Join(t.TempDir(), "output"))), start
		sendUpToFileSize(t, output, input, &offset, 100_000)
		a.write("f", string(second))
		for count := 1; count > 0; {
			count = must(sendFile(int(output.Fd()), int(input.Fd()), &offset, 5000))
		}
		check(t, output.Close())
		require.True(t, bytes.Equal(first[start:], must(os.ReadFile(output.Name()))), "the copy with flags=%#x has mixed versions", flags)
	}
}

func TestTransferOnMappedPagesReturnsOneVersion(t *testing.T) {
	a, b, _ := startMounts(t)
	const size = 1 << 20
	a.write("f", strings.Repeat("a", size))
	mapped, input := b.open("f", unix.O_RDONLY), b.open("f", unix.O_RDONLY)
	copyMapping, _ := mapFile(t, mapped)
	copyMapping(1)
	// The call now finds the pages, like one that began just before the page fault set O_DIRECT.
	must(unix.FcntlInt(input.Fd(), unix.F_SETFL, 0))
	actual := sendWithStall(t, input, size, func() {
		a.write("f", strings.Repeat("b", size))
		must(unix.FcntlInt(input.Fd(), unix.F_SETFL, unix.O_DIRECT))
	})
	require.Equal(t, size, strings.Count(actual, "a"))
}

// The kernel ignores the size that a short read implies if another reply reaches the inode first.
func TestTransferBesideWriteSendsNoPaddingAfterTruncation(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, name := range []string{"first", "second", "third"} {
		check(t, os.Mkdir(a.getPath(name), 0o777))
		name += "/f"
		a.write(name, strings.Repeat("a", 5000))
		input, writer := b.open(name, unix.O_RDONLY), int(b.open(name, unix.O_WRONLY).Fd())
		resume := b.stopUntilTimeout(t)
		check(t, os.Truncate(a.getPath(name), 50))
		var actual string
		var calls sync.WaitGroup
		startCall := func(number int, call func() error) {
			threadIDs := make(chan int)
			calls.Go(func() {
				must(0, callWithSignalsBlocked(func() error {
					threadIDs <- unix.Gettid()
					return call()
				}))
			})
			threadID := <-threadIDs
			waitUntil(t, "the call has begun", func() bool { return callers.IsBlockedIn(uint32(threadID), number) })
		}
		startCall(unix.SYS_PWRITE64, func() error { return getError(unix.Pwrite(writer, []byte("a"), 0)) })
		startCall(unix.SYS_SENDFILE, func() (err error) {
			actual, err = readBySendfile(input, 0, 100)
			return err
		})
		resume()
		calls.Wait()
		require.Equal(t, strings.Repeat("a", 50), actual)
	}
}

func TestLargeReadIsNotShortenedByWorkerCrash(t *testing.T) {
	const size = 3<<20 + 5
	cluster := clienttest.Start(t, clienttest.Options{})
	store, m := cluster.NewClient(t, 0), startMount(t, cluster.WriteConfig(0), "-supervise")
	for index, change := range [][]clientcore.Mutation{
		nil, {clientcore.Patch("f", size-1, clientcore.Bytes([]byte("xy")))}, {clientcore.Put("f", clientcore.Bytes([]byte("short")))},
	} {
		expected, actual := objecttest.GenerateBytes(byte(index), size), make([]byte, size)
		must(store.PutBytes(t.Context(), "f", expected))
		hasFailed, repair := failLaterReads(cluster.Storage, expected)
		descriptor, counts := int(m.open("f", unix.O_RDONLY).Fd()), make(chan int, 1)
		go func() {
			count, _ := unix.Pread(descriptor, actual, 0)
			counts <- count
		}()
		// A read-ahead can fail before the first reply, and a crash before that aborts the call.
		waitUntil(t, "the first request has ended, and a later one has failed", func() bool {
			return hasFailed() && bytes.Equal(expected[:readpass.MaxRequestSize], actual[:readpass.MaxRequestSize])
		})
		if change != nil {
			must(store.Apply(t.Context(), change...))
		}
		m.crashWorker()
		m.getStatistics()
		repair()
		require.Equal(t, size, <-counts, "change %d", index)
		require.True(t, bytes.Equal(expected, actual), "the read across change %d has mixed versions", index)
	}
}
