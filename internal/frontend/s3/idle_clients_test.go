package s3

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// largeObjectSize exceeds the buffers of a socket.
const largeObjectSize = 24 << 20

// An idle client is either paused or between two bursts of a rate-limited transfer. The endpoint cannot tell which.
func TestIdleClientFinishesWhileAnotherRequestWaits(t *testing.T) {
	for name, testCase := range map[string]struct {
		settings Config
		// uploadSize is zero for a download. An upload pauses before its last omittedCount bytes.
		uploadSize, omittedCount int
	}{
		"download with the request slot":     {Config{MaxRequests: 1}, 0, 0},
		"download with the transfer slot":    {Config{MaxTransfers: 1}, 0, 0},
		"upload with the request slot":       {Config{MaxRequests: 1}, maxBufferedSize, 1},
		"upload with the transfer slot":      {Config{MaxTransfers: 1}, 2 * maxBufferedSize, 1},
		"upload of less than a piece":        {Config{MaxRequests: 1}, 1000, 1},
		"upload that keeps its start":        {Config{MaxRequests: 1}, maxBufferedSize, maxBufferedSize - 100_000},
		"transfer that keeps a part":         {Config{MaxTransfers: 1}, 9 << 20, 5<<20 - 100_000},
		"transfer that has filled its block": {Config{MaxRequests: 1, MaxTransfers: 1}, 9 << 20, 5 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, large := startEndpointWithLargeObject(t, testCase.settings)
			request, expected := e.newSignedRequest(http.MethodGet, "/bucket/large", payloadUnsigned, nil), large
			uploaded := objecttest.GenerateBytes(1, testCase.uploadSize)
			if testCase.uploadSize > 0 {
				request, expected = e.newSignedRequest(http.MethodPut, "/bucket/uploaded", payloadUnsigned, bytes.NewReader(uploaded)), []byte{}
			}
			connection := sendPartialRequest(t, request, testCase.omittedCount)
			e.waitForSuspension()
			require.Less(t, e.server.suspendedBytes.Load(), int64(maxSuspendedUploadSize+2*pieceSize))

			// The suspension may have preceded the client's last bytes.
			waitUntil(t, "another download succeeds", func() bool {
				status, body := sendRequest(t, e.newSignedRequest(http.MethodGet, "/bucket/large", payloadUnsigned, nil))
				require.True(t, status == http.StatusServiceUnavailable || status == http.StatusOK && body == string(large), "status %d with %d bytes", status, len(body))
				return status == http.StatusOK
			})
			if testCase.uploadSize == 0 {
				// The download finishes on its version.
				e.putObjects("large")
				e.cluster.Metadata.AdvanceLogTime(2 * objecttest.SnapshotRetention)
				e.putObjects("large")
			}

			_, err := connection.Write(uploaded[len(uploaded)-testCase.omittedCount:])
			require.NoError(t, err)
			requireResponseBody(t, connection, expected)
			if testCase.uploadSize > 0 {
				e.requireContent(&awss3.GetObjectInput{Key: aws.String("uploaded")}, uploaded)
			}
			waitUntil(t, "nothing is reserved", func() bool { return e.holdsNoSlot() && e.server.suspendedBytes.Load() == 0 })
		})
	}
}

func TestSuspendedRequestContinuesBesideALongTransfer(t *testing.T) {
	t.Parallel()
	e, large := startEndpointWithLargeObject(t, Config{MaxTransfers: 1})
	connection := sendPartialRequest(t, e.newSignedRequest(http.MethodGet, "/bucket/large", payloadUnsigned, nil), 0)
	e.waitForSuspension()
	// This transfer never waits for its client, and ends only after the download.
	long := &request{Server: e.server, Request: newHTTPRequest(t, http.MethodGet, "/", nil)}
	var release func()
	waitUntil(t, "the long transfer has the slot", func() bool {
		var err error
		release, err = long.acquireTransferSlot(uploadCost)
		return err == nil
	})
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	group.Go(func() {
		defer release()
		for !isDone.Load() && long.resume() == nil {
			time.Sleep(time.Millisecond)
			long.waitForClient(func() {})
		}
	})
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(2*time.Minute)))
	requireResponseBody(t, connection, large)
}

func TestIdleClientKeepsItsSlotWithoutMemoryForSuspendedRequests(t *testing.T) {
	t.Parallel()
	e, large := startEndpointWithLargeObject(t, Config{MaxTransfers: 1})
	e.server.suspendedBytes.Store(e.server.maxSuspendedBytes)
	connection := sendPartialRequest(t, e.newSignedRequest(http.MethodGet, "/bucket/large", payloadUnsigned, nil), 0)
	waitUntil(t, "the download holds its slot", func() bool { return len(e.server.transferSlots) == 1 })
	e.checkRequests(requestCase{http.MethodGet, "/bucket/large", "", nil, http.StatusServiceUnavailable, "SlowDown"})
	requireResponseBody(t, connection, large)
}

func startEndpointWithLargeObject(t *testing.T, settings Config) (_ *endpoint, content []byte) {
	e, content := startEndpointWith(t, clienttest.Options{}, settings), objecttest.GenerateBytes(0, largeObjectSize)
	e.server.bodyTimeout = time.Hour
	_, err := e.store.PutBytes(t.Context(), "bucket/large", content)
	require.NoError(t, err)
	waitUntil(t, "the endpoint is idle", e.isIdle)
	return e, content
}

func (e *endpoint) holdsNoSlot() bool {
	_, bufferedSize := e.server.bufferMemory.GetUsage()
	_, transferSize := e.server.transferMemory.GetUsage()
	return e.isIdle() && len(e.server.transferSlots) == 0 && bufferedSize == 0 && transferSize == 0
}

func (e *endpoint) waitForSuspension() {
	waitUntil(e.t, "the request is suspended", func() bool { return e.server.suspendedBytes.Load() > 0 && e.holdsNoSlot() })
}

func requireResponseBody(t *testing.T, connection net.Conn, expected []byte) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.True(t, bytes.Equal(expected, actual), "the body has %d bytes, expected %d", len(actual), len(expected))
}

// sendPartialRequest sends request without its last omittedCount bytes, and reads nothing.
func sendPartialRequest(t *testing.T, request *http.Request, omittedCount int) net.Conn {
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	var encoded bytes.Buffer
	require.NoError(t, request.Write(&encoded))
	_, err = connection.Write(encoded.Bytes()[:encoded.Len()-omittedCount])
	require.NoError(t, err)
	return connection
}
