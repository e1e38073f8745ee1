package mount

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// slowMetadata delays each lookup, and grants no validity.
type slowMetadata struct {
	object.Metadata
	// afterLookup, unless nil, runs between the lookup of a key and its reply.
	afterLookup *atomic.Pointer[func(key string)]
}

func (slowMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m slowMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	const delay = 12 * time.Millisecond
	key := request.Key
	request.RequestedValidity = 0
	m.Metadata.StartLookup(request, func(result object.LookupResult, err error) {
		time.AfterFunc(delay, func() {
			if hook := m.afterLookup.Load(); hook != nil {
				(*hook)(key)
			}
			done(result, err)
		})
	})
}

// startSlowMount returns a mount that has looked up a/b/f, and has measured that its site is slow.
func startSlowMount(t *testing.T) (_ *testMount, store *clientcore.Client, afterLookup *atomic.Pointer[func(key string)]) {
	afterLookup = new(atomic.Pointer[func(key string)])
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return slowMetadata{metadata, afterLookup}
	}})
	store = cluster.NewClient(t, 1)
	must(store.PutBytes(t.Context(), "a/b/f", []byte("old")))
	return mountSlowSite(t, cluster), store, afterLookup
}

// mountSlowSite takes a cluster with slowMetadata, in which a/b/f has the content "old".
func mountSlowSite(t *testing.T, cluster *clienttest.Cluster) *testMount {
	m := startMount(t, cluster.WriteConfig(0), "-timeout", "1m")
	opened := m.open("a/b/f", os.O_RDONLY)
	for range 50 {
		expectRead(t, opened, 0, 3, "old")
	}
	check(t, opened.Close())
	return m
}

func TestOpenInSlowSiteReadsItsFileOnce(t *testing.T) {
	m, _, afterLookup := startSlowMount(t)
	var fileCount, directoryCount atomic.Int64
	afterLookup.Store(new(func(key string) {
		switch key {
		case "a/b/f":
			fileCount.Add(1)
		case "a/b/":
			directoryCount.Add(1)
		}
	}))
	// The minimum excludes the rounds with a repeated attempt or a poll. The directory is read with the file and after it.
	minFileCount, minDirectoryCount := int64(math.MaxInt64), int64(math.MaxInt64)
	for round := 0; round < 100 && (minFileCount > 1 || minDirectoryCount > 2); round++ {
		fileCount.Store(0)
		directoryCount.Store(0)
		check(t, unix.Close(must(unix.Open(m.getPath("a/b/f"), unix.O_RDONLY, 0))))
		minFileCount, minDirectoryCount = min(minFileCount, fileCount.Load()), min(minDirectoryCount, directoryCount.Load())
	}
	require.EqualValues(t, 1, minFileCount, "lookups of the file")
	require.LessOrEqual(t, minDirectoryCount, int64(2), "lookups of its directory")
}

func TestSlowSiteIsNeverStale(t *testing.T) {
	m, store, _ := startSlowMount(t)
	for round := range 3 {
		content := fmt.Sprint("version ", round)
		must(store.PutBytes(t.Context(), "a/b/f", []byte(content)))
		m.expectContent("a/b/f", content)
		must(store.Delete(t.Context(), "a/b/f"))
		m.expectAbsent("a/b/f")
	}
	m.write("a/b/f", "own")
	m.expectContent("a/b/f", "own")
}

// A statx with an empty mask sends no request after its last lookup, so nothing ends its walk.
func TestLaterCallWithTheSamePathBufferIgnoresTheWalk(t *testing.T) {
	m, store, _ := startSlowMount(t)
	directory := m.open("a/b", unix.O_PATH).Fd()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	pathBuffer, output := make([]byte, unix.PathMax), new(unix.Statx_t)
	callStatx := func(path string) unix.Errno {
		copy(pathBuffer, path+"\x00")
		_, _, errno := unix.Syscall6(unix.SYS_STATX, directory, uintptr(unsafe.Pointer(&pathBuffer[0])), 0, 0, uintptr(unsafe.Pointer(output)), 0)
		return errno
	}
	for range 5 {
		must(store.PutBytes(t.Context(), "a/b/f", nil))
		for range 2 {
			require.Zero(t, callStatx(m.getPath("a/b/f")))
		}
		must(store.Delete(t.Context(), "a/b/f"))
		require.Equal(t, unix.ENOENT, callStatx("f"))
	}
}

func TestWalkInSlowSiteIgnoresTheNameOfAReplacedDirectory(t *testing.T) {
	m, store, afterLookup := startSlowMount(t)
	must(store.PutBytes(t.Context(), "a/b/deleted", nil))
	replaceDirectory := sync.OnceFunc(func() {
		_, err := store.Commit(t.Context(), clientcore.Transaction{Mutations: []clientcore.Mutation{
			clientcore.Delete("a/b/deleted"), clientcore.Delete("a/b/f"), clientcore.Delete("a/b/"),
		}})
		if err == nil {
			_, err = store.PutBytes(t.Context(), "a/b/created", []byte("new"))
		}
		if err != nil {
			t.Error(err)
		}
	})
	afterLookup.Store(new(func(key string) {
		if key == "a/b/deleted" {
			replaceDirectory()
		}
	}))
	// The directory is validated after the replacement, and the new one never had the file.
	m.expectAbsent("a/b/deleted")
	m.expectContent("a/b/created", "new")
}

func TestCreatingOpenInSlowSiteReadsOutsideTheLockOfItsDirectory(t *testing.T) {
	m, store, afterLookup := startSlowMount(t)
	must(store.PutBytes(t.Context(), "a/b/uncached", nil))
	reading, released := make(chan struct{}), make(chan struct{})
	reportRead := sync.OnceFunc(func() { close(reading) })
	afterLookup.Store(new(func(key string) {
		if key == "a/b/created" {
			reportRead()
			<-released
		}
	}))
	created := make(chan error, 1)
	go func() { created <- os.WriteFile(m.getPath("a/b/created"), []byte("new"), 0o644) }()
	<-reading
	_, err := os.Stat(m.getPath("a/b/uncached"))
	close(released)
	check(t, err)
	check(t, <-created)
}
