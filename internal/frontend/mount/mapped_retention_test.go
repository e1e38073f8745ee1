package mount

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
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
	// The storage may have further blocks, because the client repeats a slow upload.
	var blockIDs []object.BlockID
	putVersion := func(letter string) {
		must(store.PutBytes(t.Context(), "f", []byte(strings.Repeat(letter, size))))
		for _, extent := range must(cluster.Metadata.Peek(t.Context(), "f")).Value {
			blockIDs = append(blockIDs, extent.Block)
		}
	}
	putVersion("a")
	opened := m.open("f", unix.O_RDONLY)
	copyMapping, _ := mapFile(t, opened)
	copyMapping(1)
	// The descriptor's own reader moves to the second version.
	putVersion("b")
	require.GreaterOrEqual(t, len(blockIDs), 2)
	must(opened.ReadAt(make([]byte, size), 0))
	poller := polltest.Poller{Timeout: 6 * timeouts.RetentionRenewal, Interval: 50 * time.Millisecond}
	poller.WaitUntil(t, "the mount retains the blocks of both versions", func() bool {
		return !slices.ContainsFunc(blockIDs, func(id object.BlockID) bool {
			_, isRetained := cluster.Storage.RetainedBlocks.Load(id)
			return !isRetained
		})
	})
}
