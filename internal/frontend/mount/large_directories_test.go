package mount

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
)

// startMountWithFiles returns a mount that has the directory "big" with fileCount files. Its cluster does not pace large transactions.
func startMountWithFiles(t *testing.T, options clienttest.Options, fileCount int) (*testMount, *clientcore.Client) {
	cluster := clienttest.Start(t, options)
	var mutations []clientcore.Mutation
	for index := range fileCount {
		mutations = append(mutations, clientcore.Put(fmt.Sprint("big/", index), clientcore.Bytes(fmt.Append(nil, index))))
	}
	m, store := startMountWithLongTimeout(t, cluster)
	must(store.Commit(t.Context(), clientcore.Transaction{Mutations: mutations}))
	return m, store
}

// startMountWithLongTimeout returns a mount and a client whose large transactions do not time out on a busy machine.
func startMountWithLongTimeout(t *testing.T, cluster *clienttest.Cluster) (*testMount, *clientcore.Client) {
	config := cluster.GetConfig(0)
	config.Timeout = 2 * time.Minute
	return startMount(t, cluster.WriteConfig(0), "-timeout", config.Timeout.String()), clienttest.Connect(t, config)
}

func TestRenamesAndViewsExceedTheOrdinaryOperationLimit(t *testing.T) {
	m, store := startMountWithFiles(t, clienttest.Options{}, backend.MaxRenameEntries)
	expectErrno(t, "rename above the limit", unix.Rename(m.getPath("big"), m.getPath("moved")), unix.EXDEV)
	check(t, os.Remove(m.getPath("big/0")))
	m.expectCommits("rename at the limit", 1, func() { check(t, unix.Rename(m.getPath("big"), m.getPath("moved"))) })
	m.expectContent("moved/23999", "23999")

	// Each removal is a condition and a mutation.
	const removedCount = object.MaxOperationCount/2 + 1
	view := m.begin("t")
	directory := view.open("moved", unix.O_PATH)
	for index := range removedCount {
		check(t, unix.Unlinkat(int(directory.Fd()), fmt.Sprint(1+index), 0))
	}
	check(t, view.commit())
	page := must(store.List(t.Context(), clientcore.ListRequest{Prefix: "moved/", Limit: clientcore.MaxListLimit}))
	require.Len(t, page.Entries, backend.MaxRenameEntries-removedCount)
}

func TestRenameKeepsThePreviousLimitBeforeFinalization(t *testing.T) {
	m, _ := startMountWithFiles(t, clienttest.Options{ClusterVersion: protocol.V5}, object.MaxOperationCount/4)
	expectErrno(t, "rename", unix.Rename(m.getPath("big"), m.getPath("moved")), unix.EXDEV)
}

// pacingMetadata rejects large transactions while isBusy, as a coordinator does after another one.
type pacingMetadata struct {
	object.Metadata
	isBusy *atomic.Bool
}

func (m pacingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if m.isBusy.Load() && len(transaction.Mutations) > backend.MaxBusyRenameEntries {
		return object.Outcome{}, object.ErrOverloaded
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestRejectedRenameOfLargeDirectoryLetsMvCopy(t *testing.T) {
	var isBusy atomic.Bool
	m, _ := startMountWithFiles(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return pacingMetadata{metadata, &isBusy}
	}}, backend.MaxBusyRenameEntries)
	isBusy.Store(true)
	expectErrno(t, "rename above the limit", unix.Rename(m.getPath("big"), m.getPath("moved")), unix.EXDEV)
	check(t, os.Remove(m.getPath("big/0")))
	expectErrno(t, "rename at the limit", unix.Rename(m.getPath("big"), m.getPath("moved")), unix.EBUSY)
}

func TestListingOfViewOutlastsTheLifetimeOfItsCondition(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	m := startMount(t, cluster.WriteConfig(0))
	m.runShell("mkdir d; touch d/f")
	for index, testCase := range []struct{ change, expected string }{
		{"true", "^committed"},
		{"touch d/new", `^failed: conflict: "d"`},
		{"mv d/new d/f", `^failed: conflict: "d"`},
	} {
		view := m.begin(fmt.Sprint(index))
		must(view.open("d", unix.O_RDONLY|unix.O_DIRECTORY).Readdirnames(0))
		view.write("result", "")
		m.runShell(testCase.change)
		cluster.Metadata.AdvanceLogTime(2 * object.MaxTransactionLifetime)
		_ = os.WriteFile(view.getPath(controlName), []byte("commit"), 0)
		require.Regexp(t, testCase.expected, view.readState(), testCase.change)
	}
}
