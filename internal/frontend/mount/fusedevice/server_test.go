package fusedevice

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func mountDirectory(t *testing.T) (*Connection, string) {
	if err := CheckAvailable(); err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
	directory := t.TempDir()
	connection, err := Mount(directory, false)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(connection.Close(), Unmount(directory))) })
	return connection, directory
}

// serveConnection gives the server a clone of the device, as a supervisor does.
func serveConnection(t *testing.T, c *Connection, timeout time.Duration, handler Handler) (stop func()) {
	device, err := Clone(c.Device)
	require.NoError(t, err)
	server, err := NewServer(device, timeout, handler)
	require.NoError(t, err)
	done := make(chan error)
	go func() { done <- server.Serve() }()
	stop = sync.OnceFunc(func() {
		server.Stop()
		require.NoError(t, <-done)
	})
	t.Cleanup(stop)
	return stop
}

// startServer mounts a file system whose lookups call handler.
func startServer(t *testing.T, timeout time.Duration, handler Handler) string {
	connection, directory := mountDirectory(t)
	serveConnection(t, connection, timeout, handler)
	return directory
}

func TestSecondThreadInBacklogAddsReader(t *testing.T) {
	for name, testCase := range map[string]struct {
		threadIDs []uint32
		expected  []bool
	}{
		"two threads":            {[]uint32{1, 2, 3, 4}, []bool{false, true, false, true}},
		"one thread and a close": {[]uint32{1, 0, 1, 1}, []bool{false, false, false, true}},
	} {
		var current reader
		for index, threadID := range testCase.threadIDs {
			require.Equal(t, testCase.expected[index], current.recordRequest(threadID), "%s, request %d", name, index)
		}
	}
}

func TestRequestEndsAtTimeout(t *testing.T) {
	directory := startServer(t, 50*time.Millisecond, func(r *Request) unix.Errno {
		<-r.GetContext().Done()
		errno, _ := errors.AsType[unix.Errno](r.GetAbortCause())
		return errno
	})
	if _, err := os.Stat(filepath.Join(directory, "name")); !errors.Is(err, unix.ETIMEDOUT) {
		t.Errorf("stat error = %v, expected ETIMEDOUT", err)
	}
}

func TestRequestsAboveLimitAreRejected(t *testing.T) {
	const excessCount = 10
	release, results := make(chan struct{}), make(chan error, MaxBlockedRequests+excessCount)
	directory := startServer(t, time.Hour, func(r *Request) unix.Errno {
		select {
		case <-release:
			return unix.ENOENT
		case <-r.GetContext().Done():
			errno, _ := errors.AsType[unix.Errno](r.GetAbortCause())
			return errno
		}
	})
	var group sync.WaitGroup
	defer group.Wait()
	defer close(release)
	for index := range cap(results) {
		group.Go(func() {
			_, err := os.Stat(filepath.Join(directory, strconv.Itoa(index)))
			results <- err
		})
	}
	for range excessCount {
		if err := <-results; !errors.Is(err, unix.EBUSY) {
			t.Errorf("stat error = %v, expected EBUSY", err)
		}
	}
}

func TestCISkipsNoFUSETest(t *testing.T) {
	if os.Getenv("CI") == "" {
		t.Skip("the environment variable CI is not set")
	}
	require.NoError(t, CheckAvailable())
	require.Zero(t, os.Geteuid(), "the tests of other users, CSI and capabilities need root")
	_, err := exec.LookPath(fusermountName)
	require.NoError(t, err)
	mountDirectory(t)
}

func TestHelperAttachesAndMountDetachesDeadMount(t *testing.T) {
	if _, err := exec.LookPath(fusermountName); err != nil || CheckAvailable() != nil {
		t.Skipf("FUSE or %s is unavailable", fusermountName)
	}
	directory := t.TempDir()
	descriptor, err := attachWithHelper(directory, true)
	if err != nil {
		t.Fatal(err)
	}
	dead, err := newConnection(descriptor)
	if err != nil {
		t.Fatal(err)
	}
	_ = dead.Close()
	device, err := Mount(directory, false)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(Unmount(directory), device.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(directory); err != nil {
		t.Errorf("the dead mount is still in place: %v", err)
	}
}

// startDirectoryServer mounts the directory "d", which is returned. Its MKDIR
// requests call handler, and its other names are absent. Their lookups wait unless isCached.
func startDirectoryServer(t *testing.T, timeout time.Duration, isCached bool, handler Handler) string {
	return filepath.Join(startServer(t, timeout, func(r *Request) unix.Errno {
		switch {
		case r.Opcode == OpMkdir:
			return handler(r)
		case r.Opcode != OpLookup, r.NodeId != fuse.FUSE_ROOT_ID && isCached:
			return unix.ENOENT
		case r.NodeId != fuse.FUSE_ROOT_ID:
			// Like any lookup of a new name, this one has to wait for the store.
			r.GetContext()
			errno, _ := errors.AsType[unix.Errno](r.GetAbortCause())
			return cmp.Or(errno, unix.ENOENT)
		}
		*AddOutput[fuse.EntryOut](r) = fuse.EntryOut{NodeId: 2, Attr: fuse.Attr{Ino: 2, Mode: unix.S_IFDIR | 0o777}}
		return 0
	}), "d")
}

// countErrnos makes callCount directories at once, which the kernel serializes.
func countErrnos(directory string, callCount int) map[error]int {
	results, counts := make(chan error), make(map[error]int)
	for index := range callCount {
		go func() { results <- unix.Mkdir(filepath.Join(directory, strconv.Itoa(index)), 0o755) }()
	}
	for range callCount {
		counts[<-results]++
	}
	return counts
}

func TestCallsBehindTimedOutRequestFailAtOnce(t *testing.T) {
	const callCount = 50
	var waitCount atomic.Int32
	directory := startDirectoryServer(t, 200*time.Millisecond, false, func(r *Request) unix.Errno {
		if r.GetContext().Err() == nil {
			waitCount.Add(1)
		}
		<-r.GetContext().Done()
		return unix.ETIMEDOUT
	})
	if counts := countErrnos(directory, callCount); counts[unix.ETIMEDOUT]+counts[unix.EBUSY] != callCount || waitCount.Load() > callCount/5 {
		t.Errorf("errors = %v and %d of %d requests waited for a timeout, expected few", counts, waitCount.Load(), callCount)
	}
}

func TestCallThatWaitedForTimeoutInKernelIsRejected(t *testing.T) {
	t.Run("waiting lookup", func(t *testing.T) { checkRejectionAfterWait(t, false) })
	t.Run("cached lookup", func(t *testing.T) { checkRejectionAfterWait(t, true) })
}

func checkRejectionAfterWait(t *testing.T, isCached bool) {
	const timeout, serviceTime, callCount = time.Second, 50 * time.Millisecond, 100
	directory := startDirectoryServer(t, timeout, isCached, func(r *Request) unix.Errno {
		if r.GetContext().Err() != nil {
			errno, _ := errors.AsType[unix.Errno](r.GetAbortCause())
			return errno
		}
		time.Sleep(serviceTime)
		return unix.EEXIST
	})
	if counts := countErrnos(directory, callCount); counts[unix.EEXIST] == 0 || counts[unix.EBUSY] == 0 || len(counts) != 2 {
		t.Errorf("errors = %v, expected EEXIST for the served calls and EBUSY for the others", counts)
	}
}
