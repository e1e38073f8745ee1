package mount

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestDirectReadOfLargeFileReturnsOneVersion(t *testing.T) {
	// A commit repeats at most one pass, so fewer than 64 cannot exhaust the passes of ReadFile.
	const size, commitCount = 256 << 10, 60
	cluster := clienttest.Start(t, clienttest.Options{})
	m, store := startMount(t, cluster.WriteConfig(0)), cluster.NewClient(t, 0)
	m.write("f", string(make([]byte, size)))
	files := m.openDirect("")
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 4 {
		readers.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				content, err := files.ReadFile("f")
				if assert.NoError(t, err) {
					assert.Equal(t, int(content[0]), len(content)-size, "the first byte counts the appends")
				}
			}
		})
	}
	for number := range byte(commitCount) {
		value := clientcore.Bytes([]byte{number + 1})
		must(store.Apply(t.Context(), clientcore.Patch("f", 0, value), clientcore.Append("f", value)))
	}
}
