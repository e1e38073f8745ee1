package s3

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

var testBucket = aws.String("bucket")

// endpoint is a server with one bucket, and the AWS SDK as its client.
type endpoint struct {
	*awss3.Client
	t       *testing.T
	cluster *clienttest.Cluster
	store   *clientcore.Client
	server  *Server
	key     AccessKey
}

func startEndpoint(t *testing.T) *endpoint {
	t.Parallel()
	return startEndpointWith(t, clienttest.Options{}, Config{})
}

func startEndpointWith(t *testing.T, options clienttest.Options, settings Config) *endpoint {
	t.Helper()
	e := &endpoint{t: t, cluster: clienttest.Start(t, options)}
	// A node's endpoint is pinned to that node.
	clientConfig := e.cluster.GetConfig(0)
	clientConfig.PinnedNodes = []string{clientConfig.Nodes[0].Name}
	e.store, settings.Listen = clienttest.Connect(t, clientConfig), "127.0.0.1:0"
	var err error
	e.server, err = Start(e.store, settings, slog.New(slog.DiscardHandler), nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(e.server.httpServer.Close(), e.server.Close())) })
	e.key, e.Client = e.createKey(clientcore.Access{})
	_, err = e.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: testBucket})
	require.NoError(t, err)
	return e
}

func (e *endpoint) createKey(access clientcore.Access) (AccessKey, *awss3.Client) {
	key, err := CreateAccessKey(e.t.Context(), e.store, "test", access)
	require.NoError(e.t, err)
	return key, e.newSDKClient(key)
}

func getCredentials(key AccessKey) aws.Credentials {
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

// newSDKClient reads no configuration from the environment and never retries.
func (e *endpoint) newSDKClient(key AccessKey) *awss3.Client {
	return awss3.New(awss3.Options{
		BaseEndpoint: aws.String(e.server.GetURL()), Region: "eu-test-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		HTTPClient:                 &http.Client{Transport: &http.Transport{DisableCompression: true}},
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return getCredentials(key), nil }),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

// newSignedRequest signs a request with the SDK's signer after setting headers,
// which alternate names and values.
func (e *endpoint) newSignedRequest(method, path, payloadHash string, body io.Reader, headers ...string) *http.Request {
	request := newHTTPRequest(e.t, method, e.server.GetURL()+path, body)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	require.NoError(e.t, v4.NewSigner().SignHTTP(e.t.Context(), getCredentials(e.key), request, payloadHash, "s3", "us-east-1", time.Now()))
	return request
}

func newPutInput(key, content string) *awss3.PutObjectInput {
	return &awss3.PutObjectInput{Bucket: testBucket, Key: &key, Body: strings.NewReader(content)}
}

// putObjects stores each key with itself as its content.
func (e *endpoint) putObjects(keys ...string) {
	e.t.Helper()
	for _, key := range keys {
		_, err := e.PutObject(e.t.Context(), newPutInput(key, key))
		require.NoError(e.t, err)
	}
}

func (e *endpoint) deleteObject(key string) {
	e.t.Helper()
	_, err := e.DeleteObject(e.t.Context(), &awss3.DeleteObjectInput{Bucket: testBucket, Key: &key})
	require.NoError(e.t, err)
}

func (e *endpoint) headObject(key string) *awss3.HeadObjectOutput {
	e.t.Helper()
	output, err := e.HeadObject(e.t.Context(), &awss3.HeadObjectInput{Bucket: testBucket, Key: &key})
	require.NoError(e.t, err)
	return output
}

func (e *endpoint) requireContent(input *awss3.GetObjectInput, expected []byte) *awss3.GetObjectOutput {
	e.t.Helper()
	input.Bucket = testBucket
	output, err := e.GetObject(e.t.Context(), input)
	require.NoError(e.t, err)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	if err != nil || !bytes.Equal(actual, expected) {
		e.t.Fatalf("GetObject(%q, range=%q) = %d bytes %.20q, %v, expected %d bytes %.20q",
			*input.Key, aws.ToString(input.Range), len(actual), actual, err, len(expected), expected)
	}
	return output
}

// requireStoreKeys compares the keys under prefix as the client package lists them.
func (e *endpoint) requireStoreKeys(prefix string, expected ...string) {
	e.t.Helper()
	var actual []string
	for entry, err := range e.store.ListAll(e.t.Context(), clientcore.ListRequest{Prefix: prefix, After: prefix}) {
		require.NoError(e.t, err)
		actual = append(actual, strings.TrimPrefix(entry.Key, prefix))
	}
	if !slices.Equal(actual, expected) {
		e.t.Fatalf("keys under %q = %q, expected %q", prefix, actual, expected)
	}
}

func getErrorCode(err error) string {
	if apiErr, ok := errors.AsType[smithy.APIError](err); ok {
		return apiErr.ErrorCode()
	}
	return ""
}

func requireErrorCode(t *testing.T, err error, expected string) {
	t.Helper()
	if getErrorCode(err) != expected {
		t.Fatalf("error = %v, expected code %s", err, expected)
	}
}

// sendRequest returns the status and the body of the response.
func sendRequest(t *testing.T, request *http.Request) (int, string) {
	t.Helper()
	response, err := new(http.Transport).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func newHTTPRequest(t *testing.T, method, url string, body io.Reader) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	request.Close = true
	return request
}
