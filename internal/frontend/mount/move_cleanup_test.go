package mount

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestCleanupDeletesAllOrphanedDirectoryMoves(t *testing.T) {
	const liveCount, orphanCount = 20, 500
	client := clienttest.New(t)
	store := &backend.Store{Context: t.Context(), Client: &writebehind.Client{Client: client}}
	var records []clientcore.Mutation
	var expectedKeys, actualKeys []string
	for index := range liveCount + orphanCount {
		directory := fstree.Address{Key: fmt.Sprintf("job-%d/", index), FileID: uint64(index+1) << 52}
		if index < liveCount {
			must(client.PutBytes(t.Context(), directory.Key, nil))
			directory.FileID = must(client.Stat(t.Context(), directory.Key)).FileID
			expectedKeys = append(expectedKeys, store.GetMoveKey(directory))
		}
		records = append(records, store.RecordMove(directory))
	}
	must(client.Apply(t.Context(), records...))

	for hasMore := true; hasMore; {
		hasMore = must(store.DeleteOrphanedDirectoryMoves(fstree.BackgroundTask{Ctx: t.Context()}))
	}
	for _, entry := range must(client.List(t.Context(), clientcore.ListRequest{Prefix: clientwire.DirectoryMovePrefix})).Entries {
		if !fstree.IsDirectoryKey(entry.Key) {
			actualKeys = append(actualKeys, entry.Key)
		}
	}
	require.ElementsMatch(t, expectedKeys, actualKeys)
}
