package s3

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

// deleteAndRecreateBucket returns a function that sends another attempt of the deletion.
func deleteAndRecreateBucket(t *testing.T, e *endpoint) (sendAttempt func()) {
	sendAttempt = func() {
		requireResponse(t, e.newSignedRequest(http.MethodDelete, "/bucket", emptySHA256, nil, invocationHeader, "id"), http.StatusNoContent, "")
	}
	sendAttempt()
	requireResponse(t, e.newSignedRequest(http.MethodPut, "/bucket", emptySHA256, nil), http.StatusOK, "")
	return sendAttempt
}

func TestRetryOfDeleteBucketKeepsUploadsOfNewBucket(t *testing.T) {
	e := startEndpoint(t)
	sendAttempt := deleteAndRecreateBucket(t, e)
	e.putObjects("other")
	u := e.createUpload("key", "", "")
	part := e.uploadPart(u, 1, []byte("content"))
	sendAttempt()
	_, err := e.CompleteMultipartUpload(t.Context(), newCompleteInput(u, part))
	require.NoError(t, err)
}

func TestRetryOfDeleteBucketKeepsDirectoriesOfNewBucket(t *testing.T) {
	e := startEndpoint(t)
	sendAttempt := deleteAndRecreateBucket(t, e)
	// Only the last of several transactions deletes the bucket.
	var puts, deletions []clientcore.Mutation
	for index := range maxBatchKeyCount + 1 {
		key := fmt.Sprintf("bucket/%04d/key", index)
		puts, deletions = append(puts, clientcore.Put(key, clientcore.Value{})), append(deletions, clientcore.Delete(key))
	}
	for _, mutations := range [][]clientcore.Mutation{puts, deletions} {
		_, err := e.store.Commit(t.Context(), clientcore.Transaction{Mutations: mutations})
		require.NoError(t, err)
	}
	sendAttempt()
	_, err := e.store.Stat(t.Context(), fmt.Sprintf("bucket/%04d/", maxBatchKeyCount))
	require.NoError(t, err)
}
