package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreatedBucketOutlastsTheLastKeyOfADeletedDirectory(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	_, err := e.store.Delete(t.Context(), "bucket/")
	require.NoError(t, err)
	e.checkRequests(requestCase{http.MethodPut, "/bucket", "", nil, http.StatusOK, ""})
	_, err = e.store.Delete(t.Context(), "bucket/key")
	require.NoError(t, err)
	e.checkRequests(requestCase{http.MethodHead, "/bucket", "", nil, http.StatusOK, ""})
}
