package fusedevice

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// startServer mounts a file system whose lookups call handler.
func startServer(t *testing.T, timeout time.Duration, handler Handler) string {
	if err := CheckAvailable(); err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
	directory := t.TempDir()
	device, err := Mount(directory, false)
	if err != nil {
		t.Fatal(err)
	}
	server, err := NewServer(device, timeout, handler)
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error)
	go func() { done <- server.Serve() }()
	t.Cleanup(func() {
		if err := errors.Join(Unmount(directory), <-done); err != nil {
			t.Error(err)
		}
	})
	return directory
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

func TestHelperAttachesAndMountDetachesDeadMount(t *testing.T) {
	if _, err := exec.LookPath(fusermountName); err != nil || CheckAvailable() != nil {
		t.Skipf("FUSE or %s is unavailable", fusermountName)
	}
	directory := t.TempDir()
	descriptor, err := attachWithHelper(directory, true)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(negotiateProtocol(descriptor), unix.Close(descriptor)); err != nil {
		t.Error(err)
	}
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
