package mount

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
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
