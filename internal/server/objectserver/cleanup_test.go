package objectserver

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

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
