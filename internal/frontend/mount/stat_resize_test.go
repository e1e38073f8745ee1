package mount

import (
	"context"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// heldSubmitMetadata calls and removes hold, if that is set, before it submits a transaction that starts with kind.
type heldSubmitMetadata struct {
	object.Metadata
	kind object.MutationKind
	hold *atomic.Pointer[func()]
}

func (m heldSubmitMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if len(transaction.Mutations) > 0 && transaction.Mutations[0].Kind == m.kind {
		if hold := m.hold.Swap(nil); hold != nil {
			(*hold)()
		}
	}
	return m.Metadata.Submit(ctx, transaction)
}

func startMountsWithHold(t *testing.T, kind object.MutationKind, hold *atomic.Pointer[func()]) (first, second *testMount) {
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return heldSubmitMetadata{metadata, kind, hold}
	}})
	return startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(1))
}

// statDuringCommit holds the commit of changeLocally, calls changeRemotely, and then begins stat. It returns that size.
func statDuringCommit(hold *atomic.Pointer[func()], changeLocally, changeRemotely func(), stat func() (os.FileInfo, error)) (size int64) {
	held, resumed := make(chan struct{}), make(chan struct{})
	hold.Store(new(func() {
		close(held)
		<-resumed
	}))
	var group sync.WaitGroup
	defer group.Wait()
	defer close(resumed)
	group.Go(changeLocally)
	<-held
	changeRemotely()
	group.Go(func() { size = must(stat()).Size() })
	// The stat may wait for the commit. If it begins later than this, it merely lacks the trigger.
	time.Sleep(200 * time.Millisecond)
	return
}

func TestStatBesideLocalExtensionShowsNoOutdatedSize(t *testing.T) {
	var hold atomic.Pointer[func()]
	a, b := startMountsWithHold(t, object.Truncate, &hold)
	for name, extend := range map[string]func(path string) error{
		"truncate":  func(path string) error { return os.Truncate(path, 100) },
		"fallocate": func(path string) error { return exec.Command("fallocate", "-l", "100", path).Run() },
	} {
		b.write(name, "outdated")
		size := statDuringCommit(&hold, func() { must(0, extend(a.getPath(name))) }, func() { check(t, os.Truncate(b.getPath(name), 20)) },
			func() (os.FileInfo, error) { return os.Stat(a.getPath(name)) })
		require.Contains(t, []int64{20, 100}, size, name)
	}
}

func TestTransferReachesSizeOfFstatBesideLocalAppend(t *testing.T) {
	var hold atomic.Pointer[func()]
	a, b := startMountsWithHold(t, object.Append, &hold)
	a.write("log", "0000")
	appending, reader := a.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC), a.open("log", unix.O_RDONLY)
	size := statDuringCommit(&hold, func() { must(appending.WriteString("2")) }, func() { b.append("log", "1111") }, reader.Stat)
	require.GreaterOrEqual(t, size, int64(8))
	output := a.open("copy", unix.O_WRONLY|unix.O_CREAT)
	require.Equal(t, 2, must(unix.Sendfile(int(output.Fd()), int(reader.Fd()), new(int64(6)), 2)))
}

func TestSeekToEndFollowsOwnRewriteAfterTransfer(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "the old content")
	require.Equal(t, "3", m.runShell(`python3 -c '
import os
first = os.open("f", os.O_RDWR)
os.sendfile(os.memfd_create("output"), first, 0, 5)
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"new")
print(os.lseek(first, 0, os.SEEK_END))
os.write(first, b"+end")'`))
	m.expectContent("f", "new+end")
}
