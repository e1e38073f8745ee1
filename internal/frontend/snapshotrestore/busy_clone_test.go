package snapshotrestore_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

// hookedMetadata calls beforeCopy before each transaction that writes to copy/.
type hookedMetadata struct {
	object.Metadata
	beforeCopy func()
}

func (m hookedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if len(transaction.Mutations) > 0 && strings.HasPrefix(transaction.Mutations[0].Key, "copy/") {
		m.beforeCopy()
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestCloneOutlastsAChangeOfEachSource(t *testing.T) {
	const keyCount = 2 * conflict.MaxAttemptCount
	var f fixture
	var changeCount atomic.Int32
	changeNextSource := func() {
		if index := changeCount.Add(1) - 1; index < keyCount {
			f.applyMutations(newPut(fmt.Sprint("source/", index), "new", 0))
		}
	}
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return hookedMetadata{metadata, changeNextSource}
	}})
	f = fixture{t, cluster, cluster.NewClient(t, 0)}
	for index := range keyCount {
		f.applyMutations(newPut(fmt.Sprint("source/", index), "old", 0))
	}
	require.NoError(t, snapshotrestore.Clone(t.Context(), f.createSnapshot("s", "source/"), "source/", "copy/", clientcore.IfAbsent("guard")))
	for index := range keyCount {
		copied, err := f.store.Get(t.Context(), fmt.Sprint("copy/", index))
		require.NoError(t, err)
		require.Equal(t, "old", string(copied.Data))
	}
}
