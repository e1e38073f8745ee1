package s3

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/polltest"
)

func TestDrainWaitsForSlowUpload(t *testing.T) {
	e := startEndpoint(t)
	body, writer := io.Pipe()
	request := e.newSignedRequest(http.MethodPut, "/bucket/slow", "UNSIGNED-PAYLOAD", body)
	request.ContentLength = 4
	go func() {
		polltest.Poller{Timeout: time.Minute, Interval: time.Millisecond}.WaitUntil(t, "the upload is in progress", func() bool { return !e.isIdle() })
		go func() {
			e.server.Drain(t.Context())
			assert.NoError(t, e.server.Close())
		}()
		time.Sleep(shutdownTimeout + time.Second)
		_, _ = io.WriteString(writer, "sold") // The response shows a failure.
		writer.Close()
	}()
	status, _ := sendRequest(t, request)
	require.Equal(t, http.StatusOK, status)
}
