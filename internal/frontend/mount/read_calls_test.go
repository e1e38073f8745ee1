package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// sendWithStall makes one sendfile call into a small socket, and runs onStall between two of its requests.
func sendWithStall(t *testing.T, input *os.File, length int, onStall func()) string {
	sockets := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	receiver := os.NewFile(uintptr(sockets[1]), "receiver")
	defer receiver.Close()
	check(t, unix.SetsockoptInt(sockets[0], unix.SOL_SOCKET, unix.SO_SNDBUF, 4096))
	result := make(chan error, 1)
	go func() {
		defer unix.Close(sockets[0])
		result <- callWithSignalsBlocked(func() error {
			return getError(unix.Sendfile(sockets[0], int(input.Fd()), new(int64), length))
		})
	}()
	firstByte := make([]byte, 1)
	must(receiver.Read(firstByte))
	onStall()
	rest := must(io.ReadAll(receiver))
	check(t, <-result)
	return string(firstByte) + string(rest)
}

func TestStalledTransferReturnsOneWholeVersion(t *testing.T) {
	a, b, _ := startMounts(t)
	expected := strings.Repeat("b", 400<<10)
	for name, change := range map[string]func(name string){
		"rewritten": func(name string) {
			a.write(name, strings.Repeat("c", 512))
			time.Sleep(readpass.MaxIdleTime)
		},
		"patched": func(name string) { a.patch(name, 0, strings.Repeat("c", len(expected))) },
	} {
		a.write(name, strings.Repeat("a", 512))
		opened := b.open(name, unix.O_RDWR)
		a.write(name, expected)
		actual := sendWithStall(t, opened, len(expected)+1, func() { change(name) })
		if actual != expected {
			t.Errorf("sendfile of the %s file sent %d bytes, %d of its version, expected %d",
				name, len(actual), strings.Count(actual, "b"), len(expected))
		}
	}
}

func TestSplitReadReturnsOneCommit(t *testing.T) {
	const size = 2 << 20
	a, b, store := startMounts(t)
	a.write("f", strings.Repeat("a", size))
	descriptor := int(b.open("f", unix.O_RDONLY).Fd())
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for _, vectorLength := range []int{size, size / 1024} {
		readers.Go(func() {
			buffer := make([]byte, size)
			for !isDone.Load() {
				count, err := unix.Preadv(descriptor, slices.Collect(slices.Chunk(buffer, vectorLength)), 0)
				if err != nil && !errors.Is(err, unix.EINTR) || count == size && buffer[0] != buffer[size-1] {
					t.Errorf("preadv with vectorLength=%d = %d, %v, from %q to %q", vectorLength, count, err, buffer[0], buffer[size-1])
					return
				}
			}
		})
	}
	for round := range 60 {
		marker, key := clientcore.Bytes([]byte{byte(round)}), a.prefix+"f"
		if _, err := store.Apply(t.Context(), clientcore.Patch(key, 0, marker), clientcore.Patch(key, size-1, marker)); err != nil {
			t.Error(err)
		}
	}
	isDone.Store(true)
	readers.Wait()
}

func TestSplitReadBesideLocalWriterReturnsOneCommit(t *testing.T) {
	const size = 4 << 20
	for name, flags := range map[string]int{"append": unix.O_APPEND, "patch": 0} {
		t.Run(name, func(t *testing.T) {
			a, b, store := startMounts(t)
			a.write("f", strings.Repeat("a", size))
			descriptor, writer, buffer := int(b.open("f", unix.O_RDONLY).Fd()), b.open("f", unix.O_WRONLY|flags), make([]byte, size)
			must(writer.Seek(size, io.SeekStart))
			stop := runUntilStopped(t, func() error {
				must(writer.WriteString("x"))
				time.Sleep(time.Millisecond)
				return writer.Sync()
			}, func() error {
				count, err := unix.Pread(descriptor, buffer, 0)
				if err != nil && !errors.Is(err, unix.EINTR) || count == size && buffer[0] != buffer[size-1] {
					t.Errorf("pread = %d, %v, from %q to %q", count, err, buffer[0], buffer[size-1])
				}
				return nil
			})
			defer stop()
			for round := range 150 {
				marker, key := clientcore.Bytes([]byte{byte(round)}), a.prefix+"f"
				must(store.Apply(t.Context(), clientcore.Patch(key, 0, marker), clientcore.Patch(key, size-1, marker)))
			}
		})
	}
}

func TestSplitReadOfBufferedWritesIsNotShort(t *testing.T) {
	const size = 512 << 10
	m := startSiteMounts(t, 1)[0]
	m.write("f", strings.Repeat("a", size))
	reader, writer := int(m.open("f", unix.O_RDONLY).Fd()), m.open("f", unix.O_WRONLY)
	defer runUntilStopped(t, func() error {
		must(writer.WriteAt([]byte("b"), 0))
		time.Sleep(time.Millisecond)
		return writer.Sync()
	})()
	// A signal may shorten a read.
	check(t, callWithSignalsBlocked(func() error {
		vector := slices.Collect(slices.Chunk(make([]byte, size), size/1024))
		for range 200 {
			if count, err := unix.Preadv(reader, vector, 0); count != size {
				return errors.Join(fmt.Errorf("preadv = %d, expected %d", count, size), err)
			}
		}
		return nil
	}))
}

func TestUncommittedAppendDoesNotTearPass(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, name := range []string{"before", "after"} {
		a.write(name, "aaaaaaaa")
		reader, appender := b.open(name, unix.O_RDONLY), b.open(name, unix.O_WRONLY|unix.O_APPEND)
		if name == "before" {
			must(appender.WriteString("x"))
		}
		expectRead(t, reader, 0, 3, "aaa")
		check(t, appender.Sync())
		a.write(name, "bbbbbbbb")
		if name == "after" {
			must(appender.WriteString("x"))
		}
		actual, err := readAt(reader, 3, 3)
		if actual != "aaa" && !errors.Is(err, unix.ESTALE) {
			t.Errorf("with an append %s the rewrite the second read = %q, %v, expected aaa or ESTALE", name, actual, err)
		}
	}
}

func TestLockCallCausesNoFalseEndOfFile(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "fare=1250.00")
	reader := b.open("f", unix.O_RDONLY)
	expectRead(t, reader, 0, 8, "fare=125")
	check(t, flock(reader, unix.LOCK_SH))
	a.write("f", "fare=99")
	expectErrno(t, "read that continues the pass", getError(readAt(reader, 8, 8)), unix.ESTALE)
}

func TestOutageDoesNotEndPass(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	a, b := startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(0))
	setServing := func(isServing bool) {
		for node := range 3 {
			cluster.SetServing(node, isServing)
		}
	}
	a.write("f", strings.Repeat("a", 10_000))
	opened, rewritten := b.open("f", unix.O_RDONLY), make(chan error, 1)
	expectRead(t, opened, 0, 1, "a")
	go func() {
		err := os.WriteFile(a.getPath("f"), []byte("b"), 0o644)
		setServing(false)
		time.Sleep(readpass.MaxIdleTime + 2*object.MaxValidity)
		setServing(true)
		rewritten <- err
	}()
	check(t, callWithSignalsBlocked(func() error {
		for offset := int64(1); len(rewritten) == 0 && !t.Failed(); offset++ {
			expectRead(t, opened, offset, 1, "a")
			time.Sleep(10 * time.Millisecond)
		}
		return <-rewritten
	}))
}

// runOnOtherThread requires a caller that is locked to its thread.
func runOnOtherThread(run func()) {
	var group sync.WaitGroup
	group.Go(run)
	group.Wait()
}

func TestSizeCheckFollowsDescriptorOfFstat(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b, _ := startMounts(t)
	a.write("f", "short")
	opened, other := b.open("f", unix.O_RDONLY), b.open("f", unix.O_RDONLY)
	a.write("f", "much longer")
	must(other.Stat())
	expectErrno(t, "read after fstat of another descriptor", getError(readAt(opened, 0, 5)), unix.ESTALE)
	expectRead(t, other, 0, 5, "much ")

	expectRead(t, opened, 0, 100, "much longer")
	runOnOtherThread(func() { must(opened.Stat()) })
	a.write("f", "the longest of all")
	expectErrno(t, "read after fstat on another thread", getError(readAt(opened, 0, 11)), unix.ESTALE)
}

func TestAttributeCallsOnOtherThreadUseTheirDescriptor(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	first, second := m.open("f", unix.O_WRONLY|unix.O_TRUNC), m.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, first, 0, "the first")
	writeAt(t, second, 0, "second")
	runOnOtherThread(func() {
		sizes := []int64{must(first.Stat()).Size(), must(second.Stat()).Size()}
		if !slices.Equal(sizes, []int64{9, 6}) {
			t.Errorf("fstat sizes of two rewrites = %v, expected [9 6]", sizes)
		}
	})
}

func TestConditionalAttributeChangeOfOpenFileHasOneWinner(t *testing.T) {
	mounts := startSiteMounts(t, 3)
	for round := range 5 {
		name := fmt.Sprint(round)
		mounts[0].write(name, "content")
		for _, change := range []struct {
			apply   func(descriptor int) error
			refusal unix.Errno
		}{
			{func(descriptor int) error {
				return unix.Fsetxattr(descriptor, "user.owner", []byte("x"), unix.XATTR_CREATE)
			}, unix.EEXIST},
			{func(descriptor int) error { return unix.Fremovexattr(descriptor, "user.owner") }, unix.ENODATA},
		} {
			var group sync.WaitGroup
			var successCount atomic.Int64
			start := make(chan struct{})
			for _, m := range mounts {
				descriptor := int(m.open(name, unix.O_RDONLY).Fd())
				group.Go(func() {
					<-start
					if err := change.apply(descriptor); err == nil {
						successCount.Add(1)
					} else {
						expectErrno(t, "a later change", err, change.refusal)
					}
				})
			}
			close(start)
			group.Wait()
			if successCount.Load() != 1 {
				t.Errorf("%d sites succeeded, expected 1 and %v for the others", successCount.Load(), change.refusal)
			}
		}
	}
}

// failLaterReads fails each read of blocks but that of the first request for content, which a read-ahead may overtake.
// That lasts until repair is called, and hasFailed reports whether a read has failed.
func failLaterReads(storage *clienttest.Storage, content []byte) (hasFailed func() bool, repair func()) {
	var hasRefused atomic.Bool
	storage.AfterRead.Store(new(func(data []byte) error {
		if bytes.HasPrefix(content[:readpass.MaxRequestSize], data) {
			return nil
		}
		hasRefused.Store(true)
		return object.ErrUnavailable
	}))
	return hasRefused.Load, func() { storage.AfterRead.Store(nil) }
}

// startMountWithFailingBlocks returns a mount whose file f has size bytes, and the results of failLaterReads for it.
func startMountWithFailingBlocks(t *testing.T, size int, timeout string) (m *testMount, hasFailed func() bool, repair func()) {
	cluster, content := clienttest.Start(t, clienttest.Options{}), objecttest.GenerateBytes(0, size)
	must(cluster.NewClient(t, 0).PutBytes(t.Context(), "f", content))
	hasFailed, repair = failLaterReads(cluster.Storage, content)
	return startMount(t, cluster.WriteConfig(0), "-timeout", timeout), hasFailed, repair
}

func TestLargeReadIsNotShortenedBySignalOrOutage(t *testing.T) {
	const size = 3 << 20
	for _, timeout := range []string{"1s", "30s"} {
		m, hasFailed, repair := startMountWithFailingBlocks(t, size, timeout)
		descriptor, threadIDs, counts := int(m.open("f", unix.O_RDONLY).Fd()), make(chan int), make(chan int, 1)
		actual, firstPart := make([]byte, size), objecttest.GenerateBytes(0, readpass.MaxRequestSize)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadIDs <- unix.Gettid()
			count, _ := unix.Pread(descriptor, actual, 0)
			counts <- count
		}()
		threadID := <-threadIDs
		waitUntil(t, "the first request has ended, and a later one has failed", func() bool { return hasFailed() && bytes.HasPrefix(actual, firstPart) })
		check(t, unix.Tgkill(os.Getpid(), threadID, unix.SIGUSR1))
		time.Sleep(fusedevice.InterruptDelay * 3 / 2)
		repair()
		require.Equal(t, size, <-counts)
	}
}

func TestKilledCallerOfLargeReadExitsDuringOutage(t *testing.T) {
	m, hasFailed, _ := startMountWithFailingBlocks(t, 3<<20, "30s")
	reader := m.newShell("exec dd if=f of=/dev/null bs=3M count=1")
	check(t, reader.Start())
	waitUntil(t, "a later request of the read has failed", hasFailed)
	check(t, reader.Process.Kill())
	require.ErrorContains(t, reader.Wait(), "killed")
}
