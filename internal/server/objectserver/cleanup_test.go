package objectserver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestCleanupDeletesEachAreaAfterItsLifetime(t *testing.T) {
	// The keys of one area do not fit one transaction.
	const keyCount = 300
	for prefix, lifetime := range lifetimes {
		metadata := objecttest.NewMetadata()
		server := &Server{config: Config{Metadata: metadata}}
		transaction := server.newTransaction()
		for index := range keyCount {
			transaction.Mutations = append(transaction.Mutations, object.Mutation{Key: fmt.Sprintf("%s%03000d", prefix, index)})
		}
		_, err := metadata.Submit(t.Context(), transaction)
		require.NoError(t, err)
		if prefix == object.RemovedPrefix {
			// No mount holds these files.
			lifetime = time.Minute
		}
		for _, expectedCount := range []int{keyCount, 0} {
			metadata.AdvanceLogTime(lifetime * 51 / 100)
			require.NoError(t, server.deleteAbandonedObjects(t.Context(), prefix))
			page, err := metadata.List(t.Context(), object.ListRequest{Prefix: prefix, After: prefix, Limit: keyCount})
			require.NoError(t, err)
			require.Equal(t, expectedCount, len(page.Entries), prefix)
		}
	}
}

func TestCleanupDeletesOnlyAbandonedUploads(t *testing.T) {
	metadata := objecttest.NewMetadata()
	keys := []string{"old", clientwire.StagingPrefix + "abandoned", clientwire.StagingPrefix + "active"}
	for _, key := range keys {
		metadata.AdvanceLogTime(2 * clientwire.StagingLifetime)
		transaction := object.Transaction{ID: object.NewTransactionID(), Deadline: metadata.GetLogTime().Add(time.Minute), Mutations: []object.Mutation{{Key: key}}}
		if _, err := metadata.Submit(t.Context(), &transaction); err != nil {
			t.Fatal(err)
		}
	}
	if err := (&Server{config: Config{Metadata: metadata}}).deleteAbandonedObjects(t.Context(), clientwire.StagingPrefix); err != nil {
		t.Fatal(err)
	}
	for index, expected := range []bool{true, false, true} {
		if record, _ := metadata.Peek(t.Context(), keys[index]); (record != nil) != expected {
			t.Errorf("key %q exists = %t, expected %t", keys[index], record != nil, expected)
		}
	}
}
