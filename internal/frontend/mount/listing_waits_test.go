package mount

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// keyGatedMetadata calls waitAtGate before each commit of key.
type keyGatedMetadata struct {
	object.Metadata
	key        string
	waitAtGate func()
}

func (m keyGatedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return mutation.Key == m.key }) {
		m.waitAtGate()
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestListingWaitsOnlyForNewFilesOfItsPage(t *testing.T) {
	const fileCount, newName = contendedPageLimit + 10, "new"
	arrival, gate := make(chan struct{}), make(chan struct{})
	noteArrival, openGate := sync.OnceFunc(func() { close(arrival) }), sync.OnceFunc(func() { close(gate) })
	defer openGate()
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return keyGatedMetadata{metadata, "d/" + newName, func() { noteArrival(); <-gate }}
	}})
	var puts []clientcore.Mutation
	for index := range fileCount {
		puts = append(puts, clientcore.Put(fmt.Sprintf("d/%04d", index), clientcore.Value{}))
	}
	must(cluster.NewClient(t, 0).Apply(t.Context(), puts...))
	m := startMount(t, cluster.WriteConfig(0))
	directory, writeResult := m.open("d", unix.O_RDONLY), make(chan error, 1)
	go func() { writeResult <- os.WriteFile(m.getPath("d/"+newName), nil, 0o644) }()
	select {
	case <-arrival:
	case err := <-writeResult:
		t.Fatalf("WriteFile = %v before its commit", err)
	}
	require.Equal(t, []string{"0000"}, must(directory.Readdirnames(1)))
	openGate()
	names := must(directory.Readdirnames(0))
	require.Len(t, names, fileCount)
	require.Equal(t, newName, names[fileCount-1])
	require.NoError(t, <-writeResult)
}
