package mount

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestNewFileLeavesFileThatWasRenamedToItsName(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir directory")
	for _, flags := range []int{unix.O_TRUNC, unix.O_APPEND, 0} {
		name := fmt.Sprint("directory/f", flags)
		creating := a.open(name, unix.O_WRONLY|unix.O_CREAT|flags)
		b.write("staged", "bookings")
		check(t, os.Rename(b.getPath("staged"), b.getPath(name)))
		must(creating.WriteString("a longer draft"))
		expectErrno(t, "close of "+name, creating.Close(), unix.ESTALE)
		b.expectContent(name, "bookings")
	}
}

func TestSecondRewriteLeavesAppendsThatFirstHasKept(t *testing.T) {
	mounts := startSiteMounts(t, 3)
	a, b := mounts[0], mounts[1]
	for _, record := range []string{"booking;", strings.Repeat("booking;", 1<<18)} {
		a.write("log", "old;")
		first, second := b.open("log", unix.O_WRONLY|unix.O_TRUNC), a.open("log", unix.O_WRONLY|unix.O_TRUNC)
		must(first.WriteString("first;"))
		mounts[2].append("log", record)
		check(t, first.Close())
		must(second.WriteString("a header that is longer than the log;"))
		expectErrno(t, "close of the second rewrite", second.Close(), unix.ESTALE)
		b.expectContent("log", "first;"+record)
	}
}

func TestReaderAtEndDoesNotContinueInRewriteAfterChangeOfAttributes(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, script := range []string{"chmod 600 f", "touch f", "mv f moved"} {
		a.write("f", "AAAA")
		reader := a.open("f", unix.O_RDONLY)
		expectRead(t, reader, 0, 100, "AAAA")
		expectRead(t, reader, 4, 100, "")
		b.write("f", "BBBBBBBB")
		b.runShell(script)
		expectErrno(t, "read after "+script, getError(readAt(reader, 4, 100)), unix.ESTALE)
	}
}

// delayedLookupMetadata passes the result of the next lookup of a key through the function that delays has for it.
type delayedLookupMetadata struct {
	object.Metadata
	delays *sync.Map
}

func (delayedLookupMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m delayedLookupMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	delay, isDelayed := m.delays.LoadAndDelete(request.Key)
	if !isDelayed {
		m.Metadata.StartLookup(request, done)
		return
	}
	m.Metadata.StartLookup(request, func(result object.LookupResult, err error) {
		go func() {
			delay.(func())()
			done(result, err)
		}()
	})
}

func TestOpenBesideRenameSharesWriteBuffer(t *testing.T) {
	var delays sync.Map
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return delayedLookupMetadata{metadata, &delays}
	}})
	m := startMount(t, cluster.WriteConfig(0))
	m.runShell("mkdir directory; printf ........ > directory/f")
	first := m.open("directory/f", unix.O_WRONLY)
	// The rename lies between the fetch of the open and its registration.
	renamed := make(chan error, 1)
	delays.Store("directory/f", func() { renamed <- unix.Rename(m.getPath("directory"), m.getPath("moved")) })
	second := must(os.OpenFile(fmt.Sprint("/proc/self/fd/", first.Fd()), os.O_RDWR, 0))
	require.Len(t, renamed, 1)
	check(t, <-renamed)
	writeAt(t, second, 0, "older")
	writeAt(t, first, 0, "newer")
	check(t, first.Sync())
	check(t, second.Close())
	m.expectContent("moved/f", "newer...")
}

func TestRewriteAfterFtruncateFailsIfTheOldTTLEndsBeforeItsCommit(t *testing.T) {
	a, _, store := startMounts(t)
	a.write("hold", "anna")
	check(t, a.setTTL("hold", "1h"))
	rewrite, later := a.open("hold", unix.O_WRONLY), a.open("hold", unix.O_RDWR)
	check(t, rewrite.Truncate(0))
	writeAt(t, rewrite, 0, "bert")
	// An expiry is such a delete.
	must(store.Delete(t.Context(), a.prefix+"hold"))
	expectErrno(t, "close of the rewrite", rewrite.Close(), unix.ESTALE)

	// A file that was deleted before its truncation stays writable.
	check(t, later.Truncate(0))
	writeAt(t, later, 0, "carl")
	check(t, later.Close())
}

func TestReaderAtEndDoesNotContinueInRewriteOfWriteBehind(t *testing.T) {
	f := startWriteBehind(t)
	f.queued.write("f", "AAAA")
	check(t, f.queued.syncPath("f"))
	reader := f.other.open("f", unix.O_RDONLY)
	expectRead(t, reader, 0, 100, "AAAA")
	expectRead(t, reader, 4, 100, "")
	f.queued.write("f", strings.Repeat("B", 8))
	check(t, f.queued.syncPath("f"))
	expectErrno(t, "read at the former end", getError(readAt(reader, 4, 100)), unix.ESTALE)
}
