package s3

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

func TestRetryAppliesOnceAndRepeatsItsResponse(t *testing.T) {
	e := startEndpoint(t)
	const keyETag = "3c6e0b8a9c15224a8228b9a98ca1531d"
	for name, test := range map[string]struct {
		method, path, body string
		headers            []string
	}{
		"put":                   {http.MethodPut, "/bucket/key", "first", nil},
		"conditional put":       {http.MethodPut, "/bucket/key", "first", []string{"If-Match", keyETag}},
		"large conditional put": {http.MethodPut, "/bucket/key", strings.Repeat("a", 2<<20), []string{"If-Match", keyETag}},
		"copy":                  {http.MethodPut, "/bucket/key", "", []string{copySourceHeader, "bucket/source"}},
		"delete":                {http.MethodDelete, "/bucket/key", "", nil},
		"conditional delete":    {http.MethodDelete, "/bucket/key", "", []string{"If-Match", keyETag}},
		"batch delete":          {http.MethodPost, "/bucket?delete", "<Delete><Object><Key>key</Key></Object></Delete>", nil},
		"create upload":         {http.MethodPost, "/bucket/key?uploads", "", nil},
	} {
		sendAttempt := func() (int, string) {
			return sendRequest(t, e.newSignedRequest(test.method, test.path, payloadUnsigned, strings.NewReader(test.body), append(test.headers, invocationHeader, name)...))
		}
		e.putObjects("key", "source")
		expectedStatus, expectedBody := sendAttempt()
		require.Less(t, expectedStatus, http.StatusMultipleChoices, name)
		_, err := e.PutObject(t.Context(), newPutInput("key", "later"))
		require.NoError(t, err)
		status, body := sendAttempt()
		require.Equal(t, expectedStatus, status, name)
		require.Equal(t, expectedBody, body, name)
		e.requireContent(&awss3.GetObjectInput{Key: aws.String("key")}, []byte("later"))
	}
	reused := e.newSignedRequest(http.MethodPut, "/bucket/key", payloadUnsigned, strings.NewReader("other"), invocationHeader, "put")
	requireResponse(t, reused, http.StatusBadRequest, "other content")
}

func TestRetryOfCreateBucketKeepsItDeleted(t *testing.T) {
	e := startEndpoint(t)
	sendAttempt := func() {
		requireResponse(t, e.newSignedRequest(http.MethodPut, "/other", emptySHA256, nil, invocationHeader, "id"), http.StatusOK, "")
	}
	sendAttempt()
	requireResponse(t, e.newSignedRequest(http.MethodDelete, "/other", emptySHA256, nil), http.StatusNoContent, "")
	sendAttempt()
	requireResponse(t, e.newSignedRequest(http.MethodHead, "/other", emptySHA256, nil), http.StatusNotFound, "")
}

func TestRetryOfPartKeepsLaterPart(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("source")
	for body, headers := range map[string][]string{"first": nil, "": {copySourceHeader, "bucket/source"}} {
		u := e.createUpload("key", "", "")
		sendAttempt := func() string {
			path := "/bucket/key?partNumber=1&uploadId=" + *u.UploadId
			status, response := sendRequest(t, e.newSignedRequest(http.MethodPut, path, payloadUnsigned, strings.NewReader(body), append(headers, invocationHeader, "id")...))
			require.Equal(t, http.StatusOK, status)
			return response
		}
		expected := sendAttempt()
		later := e.uploadPart(u, 1, []byte("later"))
		require.Equal(t, expected, sendAttempt())
		_, err := e.CompleteMultipartUpload(t.Context(), newCompleteInput(u, later))
		require.NoError(t, err)
		e.requireContent(&awss3.GetObjectInput{Key: aws.String("key")}, []byte("later"))
	}
}

// Without an invocation ID, a retry has the same bytes as a deliberate second request. Amazon applies both too.
func TestRepeatedRequestWithoutInvocationIDIsASecondWrite(t *testing.T) {
	e := startEndpoint(t)
	first := e.newSignedRequest(http.MethodPut, "/bucket/key", payloadUnsigned, strings.NewReader("first"))
	retry := first.Clone(t.Context())
	retry.Body = io.NopCloser(strings.NewReader("first"))
	requireResponse(t, first, http.StatusOK, "")
	_, err := e.store.PutBytes(t.Context(), "bucket/key", []byte("later"))
	require.NoError(t, err)
	requireResponse(t, retry, http.StatusOK, "")
	stored, err := e.store.Get(t.Context(), "bucket/key")
	require.NoError(t, err)
	require.Equal(t, "first", string(stored.Data))
}

func TestRetryIsANewCallAfterItsReceiptHasExpired(t *testing.T) {
	e := startEndpoint(t)
	deleteBucket := func(expectedStatus int) {
		requireResponse(t, e.newSignedRequest(http.MethodDelete, "/bucket", emptySHA256, nil, invocationHeader, "id"), expectedStatus, "")
	}
	deleteBucket(http.StatusNoContent)
	deleteBucket(http.StatusNoContent)
	// The nodes delete what is under this prefix.
	for entry, err := range e.store.ListAll(t.Context(), clientcore.ListRequest{Prefix: receiptPrefix, After: receiptPrefix}) {
		require.NoError(t, err)
		_, err = e.store.Delete(t.Context(), entry.Key)
		require.NoError(t, err)
	}
	e.requireStoreKeys(receiptPrefix)
	deleteBucket(http.StatusNotFound)
}

func FuzzReceipt(f *testing.F) {
	codectest.FuzzMessage(f, receipt{Record: s3record.Record{ETag: "etag"}, failures: []deletionFailure{{1, codeNoSuchKey}}})
}
