package s3

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func (e *endpoint) presignV4(method, path string) string {
	signedURL, _, err := v4.NewSigner().PresignHTTP(e.t.Context(), getCredentials(e.key),
		newHTTPRequest(e.t, method, e.server.GetURL()+path, nil), payloadUnsigned, "s3", "us-east-1", time.Now().Add(-time.Minute))
	require.NoError(e.t, err)
	return signedURL
}

func TestSignatureV4CoversOneRequest(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("a", "a  b")

	expired := newHTTPRequest(t, http.MethodGet, e.presignV4(http.MethodGet, "/bucket/a?X-Amz-Expires=1"), nil)
	query := expired.URL.Query()
	signedAt, err := time.Parse(signatureTimeFormat, query.Get("X-Amz-Date"))
	require.NoError(t, err)
	expired.Header.Set("Date", signedAt.Format(http.TimeFormat))
	expired.Header.Set("Authorization", fmt.Sprintf("%s Credential=%s, SignedHeaders=host, Signature=%s",
		signatureAlgorithm, query.Get("X-Amz-Credential"), query.Get("X-Amz-Signature")))
	requireResponse(t, expired, http.StatusBadRequest, "more than one")

	split := e.newSignedRequest(http.MethodPut, "/bucket/copy", emptySHA256, nil, copySourceHeader, "bucket/a,b")
	split.Header[copySourceHeader] = []string{"bucket/a", "b"}
	requireResponse(t, split, http.StatusNotFound, "a,b")

	widened := e.newSignedRequest(http.MethodPut, "/bucket/copy", emptySHA256, nil, copySourceHeader, "bucket/a b")
	widened.Header.Set(copySourceHeader, "bucket/a  b")
	requireResponse(t, widened, http.StatusForbidden, "whitespace")

	requireResponse(t, e.newSignedRequest(http.MethodGet, "/bucket?prefix=a&prefix=b", emptySHA256, nil), http.StatusBadRequest, "2 values")

	// The CRC32 of "content".
	signedURL := e.presignV4(http.MethodPut, "/bucket/a?X-Amz-Expires=3600&x-amz-checksum-crc32="+url.QueryEscape("/sUwqQ=="))
	requireResponse(t, newHTTPRequest(t, http.MethodPut, signedURL, strings.NewReader("other")), http.StatusBadRequest, "BadDigest")
	requireResponse(t, newHTTPRequest(t, http.MethodPut, signedURL, strings.NewReader("content")), http.StatusOK, "")
	e.requireStoreKeys("bucket/", "a", "a  b")
}

// receiveRequest sends outgoing over a connection that no server reads, as during a pause.
// It returns the client's side, and the request with a context that a disconnect does not end.
func receiveRequest(t *testing.T, outgoing *http.Request) (net.Conn, *request) {
	listener, err := listenTCP("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	require.NoError(t, outgoing.Write(client))
	incoming, err := http.ReadRequest(bufio.NewReader(accepted))
	require.NoError(t, err)
	return client, &request{Request: incoming.WithContext(context.WithValue(t.Context(), http.LocalAddrContextKey, accepted.LocalAddr()))}
}

func TestWriteOfDisconnectedClientIsNotApplied(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		client, r := receiveRequest(t, e.newSignedRequest(method, "/bucket/key", emptySHA256, nil))
		require.NoError(t, client.Close())
		require.Eventually(t, func() bool {
			_, err := r.getAge()
			return err != nil
		}, time.Minute, time.Millisecond)
		response := httptest.NewRecorder()
		e.server.serveHTTP(response, r.Request)
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		e.requireContent(&awss3.GetObjectInput{Key: aws.String("key")}, []byte("key"))
	}
}

func TestRequestAgeIncludesTimeInSocket(t *testing.T) {
	_, r := receiveRequest(t, newHTTPRequest(t, http.MethodPut, "http://localhost/bucket/key", nil))
	time.Sleep(200 * time.Millisecond)
	age, err := r.getAge()
	require.NoError(t, err)
	require.Greater(t, age, 100*time.Millisecond)
}

func TestUploadIsNeverTakenForCreateBucket(t *testing.T) {
	e := startEndpoint(t)
	for _, content := range []string{"a,b", "<html></html>", strings.Repeat("a", 100<<10)} {
		requireResponse(t, e.newSignedRequest(http.MethodPut, "/report.csv", payloadUnsigned, strings.NewReader(content)), http.StatusBadRequest, "path-style")
	}
	requireResponse(t, e.newSignedRequest(http.MethodPut, "/report.csv?x-id=PutObject", emptySHA256, nil), http.StatusBadRequest, "path-style")
	requireResponse(t, e.newSignedRequest(http.MethodPut, "/report.csv", emptySHA256, nil, "X-Amz-Checksum-Crc32", "AAAAAA=="), http.StatusBadRequest, "path-style")
	requireResponse(t, e.newSignedRequest(http.MethodPut, "/report.csv", emptySHA256, nil, copySourceHeader, "bucket/a"), http.StatusNotImplemented, "")
	requireResponse(t, e.newSignedRequest(http.MethodHead, "/report.csv", emptySHA256, nil), http.StatusNotFound, "")
	_, err := e.CreateBucket(t.Context(), &awss3.CreateBucketInput{
		Bucket: aws.String("located"), CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "eu-west-1"},
	})
	require.NoError(t, err)
}

func TestDomainIgnoresLetterCase(t *testing.T) {
	e := startEndpointWith(t, clienttest.Options{}, Config{Domain: "S3.Test"})
	r := &request{Request: httptest.NewRequest(http.MethodPut, "http://bucket.s3.TEST.:9000/key", nil), Server: e.server}
	require.NoError(t, r.parseTarget())
	require.Equal(t, "bucket/key", r.getStoreKey())
}

func TestWriteRefusesOptionsThatItWouldIgnore(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key", "source")
	const date = "Sat, 01 Jan 2000 00:00:00 GMT"
	for _, test := range []struct{ method, path, name, value string }{
		{http.MethodPut, "/bucket/key", "If-Unmodified-Since", date},
		{http.MethodPut, "/bucket/key", "Content-Range", "bytes 0-2/10"},
		{http.MethodPut, "/bucket/key", "If-Match", ""},
		{http.MethodPut, "/bucket/key", "X-Amz-If-Match-Size", "1"},
		{http.MethodPut, "/bucket/key", "X-Amz-Expected-Bucket-Owner", "123456789012"},
		{http.MethodPut, "/bucket/key", copySourceHeader, "bucket/source"},
		{http.MethodPut, "/bucket/key", copySourceHeader + "-Range", "bytes=0-1"},
		{http.MethodDelete, "/bucket/key", "If-Unmodified-Since", date},
		{http.MethodDelete, "/bucket/key", "If-None-Match", "*"},
		{http.MethodDelete, "/bucket/key?partNumber=1", "Accept", "*/*"},
		{http.MethodPost, "/bucket?delete", "If-Match", `"other"`},
	} {
		body := strings.NewReader("<Delete><Object><Key>key</Key></Object></Delete>")
		status, _ := sendRequest(t, e.newSignedRequest(test.method, test.path, payloadUnsigned, body, test.name, test.value))
		require.GreaterOrEqual(t, status, http.StatusBadRequest, "%+v", test)
		e.requireContent(&awss3.GetObjectInput{Key: aws.String("key")}, []byte("key"))
	}
}
