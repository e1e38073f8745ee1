package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func (e *endpoint) newRequestForHost(method, host, path, body string) *http.Request {
	request := e.newSignedRequest(method, path, payloadUnsigned, strings.NewReader(body))
	request.Host = host
	require.NoError(e.t, v4.NewSigner().SignHTTP(e.t.Context(), getCredentials(e.key), request, payloadUnsigned, "s3", "us-east-1", time.Now()))
	return request
}

func TestVirtualHostedRequestForAnExistingObjectIsNotTakenAsPathStyle(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	for _, storeKey := range []string{"reports/bucket/key", "reports/bucket/new", "eu.reports/bucket/key", "eu.reports/bucket/new"} {
		_, err := e.store.PutBytes(t.Context(), storeKey, nil)
		require.NoError(t, err)
	}
	for _, host := range []string{"reports.s3.test", "Reports.s3.test.:9000", "eu.reports.s3.test"} {
		for _, c := range []struct{ method, path, body string }{
			{http.MethodPut, "/bucket/new", "content"}, {http.MethodGet, "/bucket/key", ""}, {http.MethodDelete, "/bucket/key", ""},
		} {
			requireResponse(t, e.newRequestForHost(c.method, host, c.path, c.body), http.StatusBadRequest, "domain")
		}
	}
	e.requireStoreKeys("bucket/", "key")

	// An object outside its prefix does not concern an access key.
	e.key, _ = e.createKey(clientcore.Access{Prefix: "bucket/"})
	requireResponse(t, e.newRequestForHost(http.MethodGet, "reports.s3.test", "/bucket/key", ""), http.StatusOK, "key")
}

func TestDirectoryWithTheNameOfTheHostStopsNoRequest(t *testing.T) {
	e := startEndpoint(t)
	requireResponse(t, e.newRequestForHost(http.MethodPut, "store.test", "/store", ""), http.StatusOK, "")
	for _, storeKey := range []string{"store/bucket/key/", "store/bucket/directory/", "store/bucket/unrelated"} {
		_, err := e.store.PutBytes(t.Context(), storeKey, nil)
		require.NoError(t, err)
	}
	for _, path := range []string{"/bucket/key", "/bucket/directory/", "/store/key"} {
		requireResponse(t, e.newRequestForHost(http.MethodPut, "store.test", path, ""), http.StatusOK, "")
		requireResponse(t, e.newRequestForHost(http.MethodGet, "store.test", path, ""), http.StatusOK, "")
		requireResponse(t, e.newRequestForHost(http.MethodDelete, "store.test", path, ""), http.StatusNoContent, "")
	}
	longestPath := "/bucket/" + strings.Repeat("k", object.MaxKeyLength-len("bucket/"))
	requireResponse(t, e.newRequestForHost(http.MethodGet, "store.test", longestPath, ""), http.StatusNotFound, "NoSuchKey")
	for _, path := range []string{"/", "/bucket", "/bucket/"} {
		requireResponse(t, e.newRequestForHost(http.MethodGet, "store.test", path, ""), http.StatusOK, "bucket")
	}
}

func TestVirtualHostedUploadOfANewKeyReachesNoOtherBucket(t *testing.T) {
	e := startEndpoint(t)
	e.checkRequests(requestCase{http.MethodPut, "/reports", "", nil, http.StatusOK, ""})
	sendRequest(t, e.newRequestForHost(http.MethodPut, "reports.s3.test", "/bucket/new", "content"))
	_, err := e.store.Stat(t.Context(), "bucket/new")
	expectedfailure.Run(t, "A virtual-hosted S3 request reaches another bucket", func(t require.TestingT) {
		require.ErrorIs(t, err, clientcore.ErrNotFound)
	})
}

func TestCopyInBucketOfTheHostLeavesItsSourceReadable(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	_, err := e.store.PutBytes(t.Context(), "backup/bucket/key", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(e.newRequestForHost(http.MethodGet, "backup.test", "/bucket/key", ""))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Contains(t, []int{http.StatusOK, http.StatusBadRequest}, response.StatusCode)
	expectedfailure.Run(t, "An S3 request for an existing object gets 400", func(t require.TestingT) { require.Equal(t, http.StatusOK, response.StatusCode) })
}

func TestDomainMayStartWithTheNameOfABucket(t *testing.T) {
	t.Parallel()
	e := startEndpointWith(t, clienttest.Options{}, Config{Domain: "bucket.test"})
	requireResponse(t, e.newRequestForHost(http.MethodPut, "bucket.test", "/bucket/key", "content"), http.StatusOK, "")
	requireResponse(t, e.newRequestForHost(http.MethodGet, "bucket.bucket.test", "/key", ""), http.StatusOK, "content")
}
