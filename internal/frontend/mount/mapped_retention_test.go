package mount

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/polltest"
)

func TestMappingRetainsTheBlocksOfItsVersion(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, clienttest.Options{})
	m := startMount(t, cluster.WriteConfig(0))
	store := cluster.NewClient(t, 0)
	const size = 3 << 20
	must(store.PutBytes(t.Context(), "f", []byte(strings.Repeat("a", size))))
	opened := m.open("f", unix.O_RDONLY)
	copyMapping, _ := mapFile(t, opened)
	copyMapping(1)
	// The descriptor's own reader moves to the second version.
	must(store.PutBytes(t.Context(), "f", []byte(strings.Repeat("b", size))))
	must(opened.ReadAt(make([]byte, size), 0))
	poller := polltest.Poller{Timeout: 6 * timeouts.RetentionRenewal, Interval: 50 * time.Millisecond}
	poller.WaitUntil(t, "the mount retains the blocks of both versions", func() bool {
		retainedCount := 0
		for range cluster.Storage.RetainedBlocks.Range {
			retainedCount++
		}
		return retainedCount == cluster.Storage.GetBlockCount()
	})
}
