package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryOfLifecycleChangeKeepsLaterChange(t *testing.T) {
	e := startEndpoint(t)
	const path = "/bucket?lifecycle"
	const rules = "<LifecycleConfiguration><Rule><ID>all</ID><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
	put := requestCase{http.MethodPut, path, rules, []string{invocationHeader, "put"}, 200, ""}
	deletion := requestCase{http.MethodDelete, path, "", []string{invocationHeader, "delete"}, 204, ""}
	e.checkRequests(put, deletion, put, requestCase{http.MethodGet, path, "", nil, 404, "NoSuchLifecycleConfiguration"})
	e.checkRequests(requestCase{http.MethodPut, path, rules, nil, 200, ""}, deletion)
	stored, err := e.getLifecycle()
	require.NoError(t, err)
	require.Len(t, stored, 1)
}
