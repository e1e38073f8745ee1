package mount

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// heldReplyMetadata calls and removes hold, if that is set, between a lookup of key and its reply.
type heldReplyMetadata struct {
	object.Metadata
	key  string
	hold *atomic.Pointer[func()]
}

func (heldReplyMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m heldReplyMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	m.Metadata.StartLookup(request, func(result object.LookupResult, err error) {
		var hold *func()
		if request.Key == m.key {
			hold = m.hold.Swap(nil)
		}
		if hold == nil {
			done(result, err)
			return
		}
		go func() {
			(*hold)()
			done(result, err)
		}()
	})
}

func TestStatBesideCommitShowsEarlierWrite(t *testing.T) {
	var hold atomic.Pointer[func()]
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return heldReplyMetadata{metadata, "log", &hold}
	}})
	m := startMount(t, cluster.WriteConfig(0))
	m.write("log", "old")
	// The stat must use an inode without a descriptor. A rewrite beside a reader gives the name another.
	path, reader := m.open("log", unix.O_PATH), m.open("log", unix.O_RDONLY)
	must(cluster.NewClient(t, 1).PutBytes(t.Context(), "log", []byte("1")))
	must(os.Stat(m.getPath("log")))
	check(t, reader.Close())
	waitUntil(t, "the reader is released", func() bool { return m.getStatistics().OpenFiles == 0 })
	appending := m.open("log", unix.O_WRONLY|unix.O_APPEND)
	must(appending.WriteString("2"))
	var once sync.Once
	commit := func() { once.Do(func() { must(0, appending.Sync()) }) }
	hold.Store(&commit)
	require.EqualValues(t, 2, must(path.Stat()).Size())
	commit()
}

// heldLookupMetadata calls and removes hold, if that is set, before a lookup of key.
type heldLookupMetadata heldReplyMetadata

func (heldLookupMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m heldLookupMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	var hold *func()
	if request.Key == m.key {
		hold = m.hold.Swap(nil)
	}
	if hold == nil {
		m.Metadata.StartLookup(request, done)
		return
	}
	go func() {
		(*hold)()
		m.Metadata.StartLookup(request, done)
	}()
}

func TestStatAcrossTwoResizesShowsNoMixedState(t *testing.T) {
	var lookupHold, commitHold atomic.Pointer[func()]
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return heldLookupMetadata{heldSubmitMetadata{metadata, object.Truncate, &commitHold}, "f", &lookupHold}
	}})
	m, store := startMount(t, cluster.WriteConfig(0)), cluster.NewClient(t, 1)
	m.write("f", "old")
	opened := m.open("f", unix.O_WRONLY)
	var calls sync.WaitGroup
	defer calls.Wait()
	var remoteTime int64
	isHeld := make(chan struct{})
	resizeTwice := sync.OnceFunc(func() {
		must(0, opened.Truncate(5))
		must(store.Apply(t.Context(), clientcore.Truncate("f", 20)))
		remoteTime = must(store.Stat(t.Context(), "f")).ModifyTime
		commitHold.Store(new(func() {
			close(isHeld)
			// The stat may wait for the commit. If it ends later than this, it merely lacks the trigger.
			time.Sleep(300 * time.Millisecond)
		}))
		calls.Go(func() { must(0, opened.Truncate(100)) })
		<-isHeld
	})
	lookupHold.Store(&resizeTwice)
	info := must(opened.Stat())
	resizeTwice()
	if info.ModTime().UnixNano() == remoteTime {
		require.EqualValues(t, 20, info.Size())
	}
}
