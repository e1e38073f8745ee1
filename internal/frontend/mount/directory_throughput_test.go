package mount

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// overlapMetadata delays each commit that writes destinationPrefix, and notes whether two were in progress at once.
type overlapMetadata struct {
	object.Metadata
	runningCount *atomic.Int64
	hasOverlap   *atomic.Bool
}

const destinationPrefix = "d/renamed-"

func (m overlapMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return strings.HasPrefix(mutation.Key, destinationPrefix) }) {
		if m.runningCount.Add(1) > 1 {
			m.hasOverlap.Store(true)
		}
		defer m.runningCount.Add(-1)
		time.Sleep(100 * time.Millisecond)
	}
	return m.Metadata.Submit(ctx, transaction)
}

// The kernel holds the directory's lock during a rename, so a backlog drains at one commit's time for each call.
func TestRenamesInOneDirectoryCommitConcurrently(t *testing.T) {
	const fileCount = 6
	var runningCount atomic.Int64
	var hasOverlap atomic.Bool
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return overlapMetadata{metadata, &runningCount, &hasOverlap}
	}})
	// A hedge would count as a second commit.
	m := startMount(t, cluster.WriteConfig(0), "-pin")
	m.runShell("mkdir d")
	for index := range fileCount {
		m.write(fmt.Sprint("d/", index), "content")
	}
	var renames sync.WaitGroup
	start := time.Now()
	for index := range fileCount {
		renames.Go(func() {
			assert.NoError(t, unix.Rename(m.getPath(fmt.Sprint("d/", index)), m.getPath(fmt.Sprint(destinationPrefix, index))))
		})
	}
	renames.Wait()
	require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond, "no commit was delayed")
	expectedfailure.Run(t, "File calls in one directory take many seconds", func(t require.TestingT) { require.True(t, hasOverlap.Load()) })
}
