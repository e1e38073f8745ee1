package mount

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// rejectingMetadata fails the lookups of the keys for which isRejected returns true. That function may block.
type rejectingMetadata struct {
	object.Metadata
	isRejected *atomic.Pointer[func(key string) bool]
}

func (m rejectingMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	key := request.Key
	m.Metadata.StartLookup(request, func(result object.LookupResult, err error) {
		if isRejected := m.isRejected.Load(); isRejected != nil && (*isRejected)(key) {
			result, err = object.LookupResult{}, object.ErrOverloaded
		}
		done(result, err)
	})
}

// Each rejection waits for a call that needs the directory's lock, so a read under that lock would never end.
func TestRejectedNameIsNotReadUnderTheLockOfItsDirectory(t *testing.T) {
	isRejected := new(atomic.Pointer[func(key string) bool])
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return rejectingMetadata{slowMetadata{metadata, new(atomic.Pointer[func(key string)])}, isRejected}
	}})
	must(cluster.NewClient(t, 1).PutBytes(t.Context(), "a/b/f", []byte("old")))
	m := mountSlowSite(t, cluster)
	for name, flags := range map[string]int{"a/b/f": unix.O_RDONLY, "a/b/new": unix.O_CREAT | unix.O_WRONLY} {
		isRejected.Store(new(func(key string) bool {
			if key == name {
				_ = unix.Unlink(m.getPath("a/b/" + strconv.FormatUint(rand.Uint64(), 36)))
			}
			return key == name
		}))
		_, err := unix.Open(m.getPath(name), flags, 0o644)
		require.Equal(t, unix.EBUSY, err, name)
	}
	isRejected.Store(nil)
	require.Eventually(t, func() bool { return unix.Access(m.getPath("a/b/f"), unix.R_OK) == nil }, time.Minute, time.Millisecond)
}
