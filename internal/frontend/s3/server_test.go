package s3

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/polltest"
)

var waitUntil = polltest.Poller{Timeout: 30 * time.Second, Interval: time.Millisecond}.WaitUntil

func (e *endpoint) isIdle() bool {
	_, inUse := e.server.requests.GetUsage()
	return inUse == 0
}

func TestBurstAboveMaxRequestsIsDelayedAndServed(t *testing.T) {
	e := startEndpointWith(t, clienttest.Options{CommitDelay: 10 * time.Millisecond}, Config{MaxRequests: 2})
	var writers sync.WaitGroup
	for index := range 8 {
		request := e.newSignedRequest(http.MethodPut, fmt.Sprint("/bucket/", index), payloadUnsigned, strings.NewReader("content"))
		writers.Go(func() { requireResponse(t, request, http.StatusOK, "") })
	}
	writers.Wait()
}

func TestFullSlotsReturnSlowDownAndAbortedUploadStoresNothing(t *testing.T) {
	for limitName, settings := range map[string]Config{"max_requests": {MaxRequests: 1}, "max_transfers": {MaxTransfers: 1}} {
		t.Run(limitName, func(t *testing.T) {
			t.Parallel()
			e := startEndpointWith(t, clienttest.Options{}, settings)
			// The stalled upload stands for one that is making progress.
			e.server.suspensionDelay = time.Hour
			waitUntil(t, "the endpoint is idle", e.isIdle)
			reader, writer := io.Pipe()
			stalled := e.newSignedRequest(http.MethodPut, "/bucket/stalled", payloadUnsigned, reader)
			go func() {
				if response, err := new(http.Transport).RoundTrip(stalled); err == nil {
					response.Body.Close()
				}
			}()
			_, err := writer.Write([]byte("partial"))
			require.NoError(t, err)
			waitUntil(t, "the upload holds its slots", func() bool { return len(e.server.transferSlots) == 1 })
			unsizedBody := io.MultiReader(strings.NewReader("content"))
			requireResponse(t, e.newSignedRequest(http.MethodPut, "/bucket/rejected", payloadUnsigned, unsizedBody), http.StatusServiceUnavailable, "<Code>SlowDown")
			requireRefusalAfterWholeBody(t, e.newSignedRequest(http.MethodPut, "/bucket/large", payloadUnsigned, bytes.NewReader(make([]byte, 32<<20))))
			writer.CloseWithError(io.ErrUnexpectedEOF)
			waitUntil(t, "the slots are free", e.isIdle)
			e.putObjects("accepted")
			e.requireStoreKeys("bucket/", "accepted")
		})
	}
}

// requireRefusalAfterWholeBody reads the response only after it has written the
// body, as Python's HTTP clients do.
func requireRefusalAfterWholeBody(t *testing.T, request *http.Request) {
	t.Helper()
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("status = %d, expected 503", response.StatusCode)
	}
}

// failingMetadata fails every submission with err once that is set.
type failingMetadata struct {
	object.Metadata
	err *atomic.Pointer[error]
}

func (m failingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if err := m.err.Load(); err != nil {
		return object.Outcome{}, *err
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestStoreFailuresBecomeServerErrors(t *testing.T) {
	t.Parallel()
	var failure atomic.Pointer[error]
	e := startEndpointWith(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return failingMetadata{metadata, &failure}
	}}, Config{})
	e.putObjects("key")
	for sentinel, expectedCode := range map[error]string{object.ErrOverloaded: "SlowDown", object.ErrUnknownOutcome: "InternalError"} {
		failure.Store(new(fmt.Errorf("injected: %w", sentinel)))
		_, err := e.PutObject(t.Context(), newPutInput("key", "new"))
		requireErrorCode(t, err, expectedCode)
	}
	e.cluster.SetServing(0, false)
	_, err := e.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: aws.String("key")})
	requireErrorCode(t, err, "ServiceUnavailable")
}

func TestEmptyBodyGetsContinue(t *testing.T) {
	e := startEndpoint(t)
	var isContinued atomic.Bool
	request := e.newSignedRequest(http.MethodPut, "/bucket/empty", emptySHA256, nil, "Expect", "100-continue")
	request = request.WithContext(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		isContinued.Store(status == http.StatusContinue)
		return nil
	}}))
	requireResponse(t, request, http.StatusOK, "")
	if !isContinued.Load() {
		t.Error("the response was not preceded by 100 Continue")
	}
}

func TestVirtualHostedRequest(t *testing.T) {
	t.Parallel()
	e := startEndpointWith(t, clienttest.Options{}, Config{Domain: "s3.test"})
	e.putObjects("directory/key")
	request := e.newSignedRequest(http.MethodGet, "/directory/key", emptySHA256, nil)
	request.Host = "bucket.s3.test:9000"
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), getCredentials(e.key), request, emptySHA256, "s3", "us-east-1", time.Now()))
	requireResponse(t, request, http.StatusOK, "directory/key")
}
