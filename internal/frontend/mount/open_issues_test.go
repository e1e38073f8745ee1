package mount

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestViewDependsOnSizeOfStatxWithoutSync(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	view := a.begin("t")
	var status unix.Statx_t
	check(t, unix.Statx(unix.AT_FDCWD, view.getPath("f"), unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status))
	view.write("size", fmt.Sprint(status.Size))
	b.append("f", "new")
	err := view.commit()
	expectedfailure.Run(t, "A strict view commits on an outdated size or time", func(t require.TestingT) { require.ErrorIs(t, err, unix.ECANCELED) })
}

func TestBindMountThroughDescriptorSurvivesRewrite(t *testing.T) {
	skipWithoutRoot(t)
	a, b, _ := startMounts(t)
	b.write("config", "covered\n")
	source := t.TempDir() + "/config"
	check(t, os.WriteFile(source, []byte("bound\n"), 0o644))
	readConfig := a.startJob(`exec unshare --mount --propagation=slave python3 -uc '
import ctypes, os
assert ctypes.CDLL(None).mount(b"` + source + `", b"/proc/self/fd/%d" % os.open("config", os.O_RDONLY), None, 4096, None) == 0
print(); input()
print(open("config").read(), end="")'`)
	b.write("config", "rewritten\n")
	content := readConfig()
	expectedfailure.Run(t, "A bind mount on a file of the volume is detached", func(t require.TestingT) { require.Equal(t, "bound\n", content) })
}

func TestLargeReadIsWholeOrFailsIfMountIsKilled(t *testing.T) {
	const size = 64 << 20
	cluster := clienttest.Start(t, clienttest.Options{})
	m := startMount(t, cluster.WriteConfig(0))
	must(cluster.NewClient(t, 0).PutBytes(t.Context(), "f", []byte(strings.Repeat("a", size))))
	buffer := must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer func() { check(t, unix.Munmap(buffer)) }()
	var hasFailed atomic.Bool
	cluster.Storage.BeforeTransfer.Store(new(func(bool) error {
		// The store fails once the kernel has copied the first reply.
		if hasFailed.Load() || buffer[fusedevice.MaxTransferSize-1] != 0 {
			hasFailed.Store(true)
			return object.ErrUnavailable
		}
		return nil
	}))
	descriptor, counts := int(m.open("f", unix.O_RDONLY).Fd()), make(chan int, 1)
	go func() {
		count, _ := unix.Pread(descriptor, buffer, 0)
		counts <- count
	}()
	waitUntil(t, "a later request of the read has failed", hasFailed.Load)
	check(t, m.process.Kill())
	count := <-counts
	expectedfailure.Run(t, "A read above 1 MiB returns a short count", func(t require.TestingT) { require.Contains(t, []int{-1, size}, count) })
}

func TestLargeAsynchronousAppendSucceeds(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("log", "")
	err := asyncWriters["io_submit"].write(t, m.open("log", unix.O_WRONLY|unix.O_APPEND), 0, strings.Repeat("x", fusedevice.MaxTransferSize), 0)
	expectedfailure.Run(t, "An asynchronous append of 1 MiB or more gets EMSGSIZE", func(t require.TestingT) { require.NoError(t, err) })
}

func TestSlowCommitDelaysNoOtherCallInItsDirectory(t *testing.T) {
	var hold atomic.Pointer[func()]
	m, _ := startMountsWithHold(t, object.Put, &hold)
	var calls sync.WaitGroup
	defer calls.Wait()
	held, released, finished := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	defer close(released)
	hold.Store(new(func() {
		close(held)
		<-released
	}))
	calls.Go(func() { _ = os.Mkdir(m.getPath("slow"), 0o755) })
	<-held
	calls.Go(func() { finished <- os.Mkdir(m.getPath("other"), 0o755) })
	// The kernel holds the directory's lock until the first reply, so no time is long enough.
	var err error = unix.ETIMEDOUT
	select {
	case err = <-finished:
	case <-time.After(time.Second):
	}
	expectedfailure.Run(t, "File calls in one directory take many seconds", func(t require.TestingT) { require.NoError(t, err) })
}
