package s3

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// largeObjectSize exceeds the buffers of a socket.
const largeObjectSize = 24 << 20

// An idle client is either paused or between two bursts of a rate-limited transfer. The endpoint cannot tell which.
func TestIdleClientFinishesWhileAnotherRequestWaits(t *testing.T) {
	for name, testCase := range map[string]struct {
		settings Config
		// uploadSize is zero for a download.
		uploadSize int
	}{
		"download with the request slot":  {Config{MaxRequests: 1}, 0},
		"download with the transfer slot": {Config{MaxTransfers: 1}, 0},
		"upload with the request slot":    {Config{MaxRequests: 1}, maxBufferedSize},
		"upload with the transfer slot":   {Config{MaxTransfers: 1}, 2 * maxBufferedSize},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := startEndpointWith(t, clienttest.Options{}, testCase.settings)
			e.server.bodyTimeout = time.Hour
			_, err := e.PutObject(t.Context(), newPutInput("large", strings.Repeat("x", largeObjectSize)))
			require.NoError(t, err)
			waitUntil(t, "the endpoint is idle", e.isIdle)
			request, omittedCount, expectedSize := e.newSignedRequest(http.MethodGet, "/bucket/large", payloadUnsigned, nil), 0, largeObjectSize
			if testCase.uploadSize > 0 {
				request = e.newSignedRequest(http.MethodPut, "/bucket/uploaded", payloadUnsigned, bytes.NewReader(make([]byte, testCase.uploadSize)))
				omittedCount, expectedSize = 1, 0
			}
			connection := sendPartialRequest(t, request, omittedCount)
			waitUntil(t, "the request holds its slots", func() bool {
				_, requestCount := e.server.requests.GetUsage()
				return requestCount == 1 && (testCase.uploadSize == maxBufferedSize || len(e.server.transferSlots) == 1)
			})

			otherStatus, _ := sendRequest(t, e.newSignedRequest(http.MethodGet, "/bucket/large", payloadUnsigned, nil))
			require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, otherStatus)

			_, err = connection.Write(make([]byte, omittedCount))
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), request)
			require.NoError(t, err)
			defer response.Body.Close()
			size, err := io.Copy(io.Discard, response.Body)
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.EqualValues(t, expectedSize, size)

			expectedfailure.Run(t, "Paused S3 clients make an endpoint refuse the others", func(t require.TestingT) {
				require.Equal(t, http.StatusOK, otherStatus)
			})
		})
	}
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
