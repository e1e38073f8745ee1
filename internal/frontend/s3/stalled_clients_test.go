package s3

import (
	"bytes"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// startStalledRequest sends request without its last omittedCount bytes, and reads nothing.
func startStalledRequest(t *testing.T, request *http.Request, omittedCount int) net.Conn {
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	var encoded bytes.Buffer
	require.NoError(t, request.Write(&encoded))
	_, err = connection.Write(encoded.Bytes()[:encoded.Len()-omittedCount])
	require.NoError(t, err)
	return connection
}

func (e *endpoint) getWaitingRequestCount() (count int) {
	e.server.stalls.mutex.Lock()
	defer e.server.stalls.mutex.Unlock()
	for r := range e.server.stalls.requests {
		if r.heldResources.Load() != 0 {
			count++
		}
	}
	return count
}

func TestStalledClientYieldsToAWaitingRequest(t *testing.T) {
	for name, testCase := range map[string]struct {
		settings   Config
		isDownload bool
	}{
		"upload with the request slot":    {Config{MaxRequests: 1}, false},
		"download with the transfer slot": {Config{MaxTransfers: 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := startEndpointWith(t, clienttest.Options{}, testCase.settings)
			e.server.bodyTimeout = time.Hour
			content := strings.Repeat("x", 24<<20)
			_, err := e.PutObject(t.Context(), newPutInput("large", content))
			require.NoError(t, err)
			waitUntil(t, "the endpoint is idle", e.isIdle)
			if testCase.isDownload {
				startStalledRequest(t, e.newSignedRequest(http.MethodGet, "/bucket/large", payloadUnsigned, nil), 0)
			} else {
				startStalledRequest(t, e.newSignedRequest(http.MethodPut, "/bucket/stalled", payloadUnsigned, strings.NewReader("content")), 1)
			}
			waitUntil(t, "the request waits for its client", func() bool { return e.getWaitingRequestCount() == 1 })

			// The poller gives up before stallTimeout.
			waitUntil(t, "another download succeeds", func() bool {
				status, body := sendRequest(t, e.newSignedRequest(http.MethodGet, "/bucket/large", payloadUnsigned, nil))
				return status == http.StatusOK && body == content
			})
			e.requireStoreKeys("bucket/", "large")
		})
	}
}

func TestStalledClientStaysWhileNoRequestWaits(t *testing.T) {
	t.Parallel()
	e := startEndpointWith(t, clienttest.Options{}, Config{MaxRequests: 1})
	e.server.stalls.maxChecks.Store(1)
	waitUntil(t, "the endpoint is idle", e.isIdle)
	connection := startStalledRequest(t, e.newSignedRequest(http.MethodPut, "/bucket/late", payloadUnsigned, strings.NewReader("content")), 1)
	waitUntil(t, "the request waits for its client", func() bool { return e.getWaitingRequestCount() == 1 })
	time.Sleep(10 * stallCheckInterval)
	_, err := connection.Write([]byte("t"))
	require.NoError(t, err)
	waitUntil(t, "the upload has ended", e.isIdle)
	e.requireStoreKeys("bucket/", "late")
}
