package mount

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// latePatch keeps the first transaction that begins with a mutation of kind, and each copy of it, out of the log until apply is called.
type latePatch struct {
	kind        object.MutationKind
	once        sync.Once
	transaction *object.Transaction
	metadata    object.Metadata
	isSubmitted chan struct{}
}

type latePatchMetadata struct {
	object.Metadata
	patch *latePatch
}

func (m latePatchMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if p := m.patch; len(transaction.Mutations) > 0 && transaction.Mutations[0].Kind == p.kind {
		p.once.Do(func() {
			p.transaction, p.metadata = transaction, m.Metadata
			close(p.isSubmitted)
		})
		if transaction.ID == p.transaction.ID {
			return object.Outcome{}, object.ErrUnknownOutcome
		}
	}
	return m.Metadata.Submit(ctx, transaction)
}

func (p *latePatch) apply() { must(p.metadata.Submit(context.Background(), p.transaction)) }

// startLateWrite returns once the commit of "Ada" through the descriptor is in flight. It ends with apply.
func startLateWrite(t *testing.T, flags ...string) (_ *clienttest.Cluster, _ *testMount, _ *os.File, apply func()) {
	patch := &latePatch{kind: object.Patch, isSubmitted: make(chan struct{})}
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return latePatchMetadata{metadata, patch}
	}})
	m := startMount(t, cluster.WriteConfig(0), append(flags, "-timeout", "1m")...)
	m.write("f", "old")
	writing := m.open("f", unix.O_WRONLY)
	writeAt(t, writing, 0, "Ada")
	<-patch.isSubmitted
	return cluster, m, writing, patch.apply
}

func TestCommitOfCrashedWorkerDoesNotOverwriteWriteOfOtherSite(t *testing.T) {
	cluster, m, writing, apply := startLateWrite(t, "-supervise")
	// The start of a second mount would close a copy of the descriptor, and so wait for the commit.
	store := cluster.NewClient(t, 1)
	m.crashWorker()
	expectErrno(t, "close after the crash", writing.Close(), unix.EIO)
	must(store.Apply(t.Context(), clientcore.Patch("f", 0, clientcore.Bytes([]byte("Bob")))))
	apply()
	require.Equal(t, "Bob", string(must(store.Get(t.Context(), "f")).Data))
}

func TestCommitOfCrashedWorkerDoesNotOverwriteWriteOfNextWorker(t *testing.T) {
	_, m, _, apply := startLateWrite(t, "-supervise")
	m.crashWorker()
	m.crashWorker()
	m.patch("f", 0, "Bob")
	apply()
	m.expectContent("f", "Bob")
}

func TestCommitOfKilledMountDoesNotOverwriteLaterWrite(t *testing.T) {
	cluster, m, writing, apply := startLateWrite(t)
	store := cluster.NewClient(t, 1)
	check(t, m.process.Kill())
	require.Error(t, writing.Close())
	must(store.Apply(t.Context(), clientcore.Patch("f", 0, clientcore.Bytes([]byte("Bob")))))
	apply()
	content := string(must(store.Get(t.Context(), "f")).Data)
	expectedfailure.Run(t, "A write of a killed mount overwrites a later one", func(t require.TestingT) { require.Equal(t, "Bob", content) })
}

func TestCallInFlightAtCrashDoesNotOverwriteLaterChange(t *testing.T) {
	for name, testCase := range map[string]struct {
		kind object.MutationKind
		call func(descriptor int) error
	}{
		"fsync": {object.Patch, func(descriptor int) error {
			return errors.Join(getError(unix.Pwrite(descriptor, []byte("Ada"), 0)), unix.Fsync(descriptor))
		}},
		"fchmod": {object.SetAttributes, func(descriptor int) error { return unix.Fchmod(descriptor, 0o666) }},
	} {
		t.Run(name, func(t *testing.T) {
			late := &latePatch{kind: testCase.kind, isSubmitted: make(chan struct{})}
			cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
				return latePatchMetadata{metadata, late}
			}})
			m, store := startMount(t, cluster.WriteConfig(0), "-supervise", "-timeout", "1m"), cluster.NewClient(t, 1)
			m.write("f", "old")
			descriptor, result := int(m.open("f", unix.O_WRONLY).Fd()), make(chan error, 1)
			go func() { result <- callWithSignalsBlocked(func() error { return testCase.call(descriptor) }) }()
			<-late.isSubmitted
			m.crashWorker()
			require.Error(t, <-result)
			later := must(store.Apply(t.Context(), clientcore.Patch("f", 0, clientcore.Bytes([]byte("Bob")))))
			late.apply()
			require.Equal(t, later.Version, must(store.Stat(t.Context(), "f")).Version)
		})
	}
}
