package s3

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/hotspot"
)

func TestClientsAreCountedByTheNameOfTheirAccessKey(t *testing.T) {
	server, tracker := new(Server), hotspot.NewTracker(0)
	server.CountClients(tracker)
	for _, exchange := range []struct {
		method string
		status int
	}{{http.MethodGet, 200}, {http.MethodHead, 200}, {http.MethodPut, 200}, {http.MethodPut, 503}} {
		r := &request{
			Server: server, Request: httptest.NewRequest(exchange.method, "/bucket/key", strings.NewReader("12345")),
			writer: httptest.NewRecorder(), status: exchange.status, clientName: "reports",
		}
		r.RemoteAddr = "127.0.0.1:1234"
		r.writer.Header().Set("Content-Length", "100")
		r.sampleUsage()
	}
	expected := hotspot.Item{Name: "s3:reports@127.0.0.1", Usage: hotspot.Usage{Reads: 2, Writes: 1, Failures: 1, Bytes: 105}}
	require.Equal(t, []hotspot.Item{expected}, tracker.GetReport(time.Second, 5).Clients)
}
