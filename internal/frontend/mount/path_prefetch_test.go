package mount

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestIdleMountResolvesAPathInOneRoundTrip(t *testing.T) {
	a, b, _ := startMounts(t)
	check(t, os.MkdirAll(a.getPath("a/b/c"), 0o755))
	a.write("a/b/c/f", "old")
	// The minimum excludes the rounds that outlast the validity of the results.
	readCount := math.MaxInt
	for round := 0; round < 200 && readCount > 1; round++ {
		time.Sleep(2 * object.MaxValidity)
		before := b.getStatistics().Reads
		opened := b.open("a/b/c/f", os.O_RDONLY)
		expectRead(t, opened, 0, 100, "old")
		readCount = min(readCount, b.getStatistics().Reads-before)
		check(t, opened.Close())
	}
	require.Equal(t, 1, readCount, "round trips of an open and a read")
	check(t, os.Rename(a.getPath("a/b"), a.getPath("a/moved")))
	b.expectAbsent("a/b/c/f")
	b.expectContent("a/moved/c/f", "old")
}

func TestUnreadableFileDoesNotDropItsDirectory(t *testing.T) {
	skipWithoutRoot(t)
	cluster := clienttest.Start(t, clienttest.Options{})
	must(cluster.NewClient(t, 0).PutBytes(t.Context(), "d/f", make([]byte, 8<<20)))
	m := startMount(t, cluster.WriteConfig(0), "-timeout", "2s")
	source := t.TempDir()
	check(t, os.WriteFile(source+"/bound", []byte("text"), 0o644))
	check(t, os.Mkdir(m.getPath("d/target"), 0o755))
	check(t, unix.Mount(source, m.getPath("d/target"), "", unix.MS_BIND, ""))
	released := make(chan struct{})
	defer close(released)
	cluster.Storage.BeforeTransfer.Store(new(func(bool) error {
		<-released
		return t.Context().Err()
	}))
	time.Sleep(2 * object.MaxValidity)
	// The descriptor is not needed, and the open may succeed without the content.
	if opened, err := os.Open(m.getPath("d/f")); err == nil {
		check(t, opened.Close())
	}
	m.expectContent("d/target/bound", "text")
}
