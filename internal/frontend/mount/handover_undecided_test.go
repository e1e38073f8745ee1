package mount

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// readAfterLateCommit fails a write of "Ada" with an unknown outcome, and writes "Bob" through the result of getWriter.
// It returns the content after the commit of "Ada" has reached the log.
func readAfterLateCommit(t *testing.T, getWriter func(m *testMount, cluster *clienttest.Cluster) *testMount) string {
	isDelaying, delayed := new(atomic.Bool), new(atomic.Pointer[func()])
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return delayingMetadata{metadata, isDelaying, delayed}
	}})
	m := startMount(t, cluster.WriteConfig(0), "-supervise", "-timeout", "3s")
	m.write("f", "old")
	failing := m.open("f", unix.O_WRONLY)
	isDelaying.Store(true)
	writeAt(t, failing, 0, "Ada")
	expectErrno(t, "close with an unknown outcome", failing.Close(), unix.EIO)
	isDelaying.Store(false)
	applyLateCommit := *delayed.Load()
	getWriter(m, cluster).patch("f", 0, "Bob")
	applyLateCommit()
	return string(must(cluster.NewClient(t, 0).Get(t.Context(), "f")).Data)
}

func TestLateCommitDoesNotOverwriteWriteAfterHandover(t *testing.T) {
	require.Equal(t, "Bob", readAfterLateCommit(t, func(m *testMount, _ *clienttest.Cluster) *testMount {
		m.handOver()
		return m
	}))
}

func TestLateCommitDoesNotOverwriteWriteOfOtherMount(t *testing.T) {
	content := readAfterLateCommit(t, func(_ *testMount, cluster *clienttest.Cluster) *testMount {
		return startMount(t, cluster.WriteConfig(1))
	})
	require.Equal(t, "Bob", content)
}
