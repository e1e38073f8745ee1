package s3

import (
	"bytes"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/admission"
)

// resumeUploadWithoutFreeRequestSlot pauses an upload after sentCount of its size bytes, takes the only request slot, and sends the rest.
func resumeUploadWithoutFreeRequestSlot(t *testing.T, size, sentCount int) (*endpoint, net.Conn) {
	e, content := startEndpointWithLargeObject(t, Config{MaxRequests: 1})
	request := e.newSignedRequest(http.MethodPut, "/bucket/uploaded", payloadUnsigned, bytes.NewReader(content[:size]))
	connection := sendPartialRequest(t, request, size-sentCount)
	e.waitForSuspension()
	require.NoError(t, e.server.requests.Acquire(t.Context(), 1, admission.NoMaxWait))
	require.NoError(t, connection.SetDeadline(time.Now().Add(2*time.Minute)))
	_, err := connection.Write(content[sentCount:size])
	require.NoError(t, err)
	return e, connection
}

// The holder of the request slot may wait for what the upload holds.
func TestResumedUploadThatHoldsMemoryWaitsForNoRequestSlot(t *testing.T) {
	for name, size := range map[string]int{"buffer": maxBufferedSize, "transfer": 2 * maxBufferedSize} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, connection := resumeUploadWithoutFreeRequestSlot(t, size, 1000)
			requireResponseBody(t, connection, nil)
			e.server.requests.Release(1)
			waitUntil(t, "nothing is reserved", e.holdsNoSlot)
		})
	}
}

func TestResumedUploadHoldsNoMemoryWhileItWaitsForARequestSlot(t *testing.T) {
	t.Parallel()
	e, connection := resumeUploadWithoutFreeRequestSlot(t, 1000, 999)
	waitUntil(t, "the upload waits", func() bool { return e.server.resumingCount.Load() == 1 })
	_, bufferedSize := e.server.bufferMemory.GetUsage()
	e.server.requests.Release(1)
	require.Zero(t, bufferedSize)
	requireResponseBody(t, connection, nil)
	waitUntil(t, "nothing is reserved", e.holdsNoSlot)
}
