package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func (e *endpoint) newRequestForHost(method, host, path, body string) *http.Request {
	request := e.newSignedRequest(method, path, payloadUnsigned, strings.NewReader(body))
	request.Host = host
	require.NoError(e.t, v4.NewSigner().SignHTTP(e.t.Context(), getCredentials(e.key), request, payloadUnsigned, "s3", "us-east-1", time.Now()))
	return request
}

func TestHostThatNamesABucketIsNotTakenAsPathStyle(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	for _, bucket := range []string{"/reports", "/eu.reports"} {
		e.checkRequests(requestCase{http.MethodPut, bucket, "", nil, http.StatusOK, ""})
	}
	for _, host := range []string{"reports.s3.test", "Reports.s3.test.:9000", "eu.reports.s3.test"} {
		for _, c := range []struct{ method, path, body string }{
			{http.MethodPut, "/bucket/new", "content"}, {http.MethodPut, "/empty", ""}, {http.MethodGet, "/bucket/key", ""}, {http.MethodDelete, "/bucket/key", ""},
		} {
			requireResponse(t, e.newRequestForHost(c.method, host, c.path, c.body), http.StatusBadRequest, "domain")
		}
	}
	e.requireStoreKeys("bucket/", "key")
	e.checkRequests(requestCase{http.MethodHead, "/empty", "", nil, http.StatusNotFound, ""})

	requireResponse(t, e.newRequestForHost(http.MethodPut, "store.test", "/store", ""), http.StatusBadRequest, "domain")
	requireResponse(t, e.newRequestForHost(http.MethodGet, "store.test", "/bucket/key", ""), http.StatusOK, "key")
	// A bucket outside its prefix does not concern an access key.
	e.key, _ = e.createKey(clientcore.Access{Prefix: "bucket/"})
	requireResponse(t, e.newRequestForHost(http.MethodGet, "reports.s3.test", "/bucket/key", ""), http.StatusOK, "key")
}

func TestDomainMayStartWithTheNameOfABucket(t *testing.T) {
	t.Parallel()
	e := startEndpointWith(t, clienttest.Options{}, Config{Domain: "bucket.test"})
	requireResponse(t, e.newRequestForHost(http.MethodPut, "bucket.test", "/bucket/key", "content"), http.StatusOK, "")
	requireResponse(t, e.newRequestForHost(http.MethodGet, "bucket.bucket.test", "/key", ""), http.StatusOK, "content")
}
