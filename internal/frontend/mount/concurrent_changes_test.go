package mount

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/mountfs"
)

// interceptedMetadata grants no cache lease, and calls the function in onLookup before each lookup.
type interceptedMetadata struct {
	object.Metadata
	onLookup *atomic.Pointer[func(key string)]
}

func (interceptedMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m interceptedMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	request.RequestedValidity = 0
	go func() {
		if onLookup := m.onLookup.Load(); onLookup != nil {
			(*onLookup)(request.Key)
		}
		m.Metadata.StartLookup(request, done)
	}()
}

func startInterceptedCluster(t *testing.T) (*clienttest.Cluster, *atomic.Pointer[func(string)]) {
	onLookup := new(atomic.Pointer[func(string)])
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return interceptedMetadata{metadata, onLookup}
	}})
	return cluster, onLookup
}

// startMountWithChange returns a mount that has the file f, and runs change on another mount before the second lookup of f.
func startMountWithChange(t *testing.T, content string, change func(*testMount)) *testMount {
	cluster, onLookup := startInterceptedCluster(t)
	other := startMount(t, cluster.WriteConfig(0))
	check(t, other.openDirect("").WriteFile("f", []byte(content), 0o644))
	// A hedge would be counted, or would overtake the lookup that waits for change.
	m := startMount(t, cluster.WriteConfig(0), "-pin")
	var lookupCount atomic.Int32
	onLookup.Store(new(func(key string) {
		if key == "f" && lookupCount.Add(1) == 2 {
			change(other)
		}
	}))
	return m
}

func TestDirectUpdateRetriesAfterConflictThatAttemptHides(t *testing.T) {
	m := startMountWithChange(t, strings.Repeat("old", 20_000), func(other *testMount) { other.write("f", "new") })
	attemptCount := 0
	check(t, m.openDirect("").Update(t.Context(), func(tx *mountfs.Tx) error {
		attemptCount++
		content, err := tx.ReadFile("f")
		if err != nil {
			return errors.New(err.Error())
		}
		tx.WriteFile("copy", content, 0o644)
		return nil
	}))
	require.Equal(t, 2, attemptCount)
	m.expectContent("copy", "new")
}

func TestStatOfPathIgnoresLaterChangeOfRenamedFile(t *testing.T) {
	m := startMountWithChange(t, "free", func(other *testMount) {
		view := other.begin("t")
		view.runShell("mv f archive; printf ' closed' >> archive; printf free > f")
		check(t, view.commit())
	})
	size := must(os.Stat(m.getPath("f"))).Size()
	require.EqualValues(t, 4, size)
}

// observedMetadata calls onCommit before it answers a transaction.
type observedMetadata struct {
	object.Metadata
	onCommit func()
}

func (m observedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	defer m.onCommit()
	return m.Metadata.Submit(ctx, transaction)
}

func TestFailedLookupAfterTruncationDoesNotDenyIt(t *testing.T) {
	var rejectedPrefix, nextPrefix atomic.Pointer[string]
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		metadata = overloadedMetadata{interceptedMetadata{metadata, new(atomic.Pointer[func(string)])}, &rejectedPrefix}
		return observedMetadata{metadata, func() { rejectedPrefix.Store(nextPrefix.Load()) }}
	}})
	store := must(clientcore.Open(cluster.WriteConfig(0)))
	defer store.Close()
	must(store.PutBytes(t.Context(), "d/f", []byte("content")))
	m := startMount(t, cluster.WriteConfig(0))
	nextPrefix.Store(new("d/"))
	expectErrno(t, "truncate", os.Truncate(m.getPath("d/f"), 3), unix.EIO)
	nextPrefix.Store(nil)
	rejectedPrefix.Store(nil)
	m.expectContent("d/f", "con")
}

// If a crash fails the read-ahead of a first transfer, the kernel asks for its pages in several requests.
func TestFirstTransferAcrossWorkerCrashReturnsOneVersion(t *testing.T) {
	const size = 64 << 10
	cluster, onLookup := startInterceptedCluster(t)
	m, store := startMount(t, cluster.WriteConfig(0), "-supervise"), must(clientcore.Open(cluster.WriteConfig(0)))
	defer store.Close()
	must(store.PutBytes(t.Context(), "f", make([]byte, size)))
	input := m.open("f", unix.O_RDONLY)
	receiver, sender, err := os.Pipe()
	check(t, err)
	defer receiver.Close()
	check(t, callWithSignalsBlocked(func() error {
		var lookupCount atomic.Int32
		threadID, workerID := uint32(unix.Gettid()), m.getStatistics().PID
		onLookup.Store(new(func(key string) {
			if key != "f" || !callers.IsBlockedIn(threadID, unix.SYS_SPLICE) {
				return
			}
			if count := lookupCount.Add(1); count == 1 {
				must(0, unix.Kill(workerID, unix.SIGKILL))
			} else if count < 5 {
				// The lookup of a size poll may outlast the test and its client.
				_, _ = store.Apply(t.Context(), clientcore.Patch("f", 0, clientcore.Bytes(bytes.Repeat([]byte{byte(count)}, size))))
			}
		}))
		return getError(unix.Splice(int(input.Fd()), nil, int(sender.Fd()), nil, size, 0))
	}))
	check(t, sender.Close())
	content := must(io.ReadAll(receiver))
	require.NotZero(t, content[0])
	require.Equal(t, size, bytes.Count(content, content[:1]))
}
