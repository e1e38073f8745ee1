package clientcore_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// precededMetadata runs *beforeSubmit, if it is set, before the next transaction.
type precededMetadata struct {
	object.Metadata
	beforeSubmit *atomic.Pointer[func()]
}

func (m precededMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if run := m.beforeSubmit.Swap(nil); run != nil {
		(*run)()
	}
	return m.Metadata.Submit(ctx, transaction)
}

// moveDirectory records only the directory's move, as a mount does.
func moveDirectory(t *testing.T, c *clientcore.Client, source, destination, name string) {
	directory, err := c.Stat(t.Context(), source)
	require.NoError(t, err)
	file, err := c.Stat(t.Context(), source+name)
	require.NoError(t, err)
	mutations := append(clientcore.Move(source, destination, directory), clientcore.Move(source+name, destination+name, file)...)
	applyMutations(t, c, append(mutations, c.RecordMove(clientcore.FileAddress{Key: destination, FileID: directory.FileID}))...)
}

func TestMoveRecordNamesDirectoryThatAnotherClientCreates(t *testing.T) {
	var beforeSubmit atomic.Pointer[func()]
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return precededMetadata{metadata, &beforeSubmit}
	}})
	c, other := cluster.NewClient(t, 0), cluster.NewClient(t, 1)
	file := putFile(t, c, "f")
	beforeSubmit.Store(new(func() {
		_, err := other.PutBytes(t.Context(), "batch/", nil)
		assert.NoError(t, err)
	}))
	_, err := c.Rename(t.Context(), "f", "batch/f")
	require.NoError(t, err)
	moveDirectory(t, c, "batch/", "done/", "f")
	require.Equal(t, "done/f", findKey(t, c, file))
}

func TestMoveRecordNamesDirectoryThatMovesWithIt(t *testing.T) {
	c := clienttest.New(t)
	request := putFile(t, c, "new/f")
	directory, err := c.Stat(t.Context(), "new/")
	require.NoError(t, err)
	file, err := c.Stat(t.Context(), "new/f")
	require.NoError(t, err)
	applyMutations(t, c, append(clientcore.Move("new/", "batch/", directory), clientcore.Move("new/f", "batch/f", file)...)...)
	moveDirectory(t, c, "batch/", "done/", "f")
	require.Equal(t, "done/f", findKey(t, c, request))
}
