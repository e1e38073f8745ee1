package s3

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeHeadersStayWithinTheMemoryLimit(t *testing.T) {
	e := startEndpoint(t)
	getUsage := func() int64 {
		_, inUse := e.server.headerMemory.GetUsage()
		return inUse
	}
	send := func(text string) net.Conn {
		connection, err := net.Dial("tcp", strings.TrimPrefix(e.server.GetURL(), "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, err = io.WriteString(connection, text)
		require.NoError(t, err)
		return connection
	}
	const lineCount = 2000
	header := "GET /bucket HTTP/1.1\r\nHost: localhost\r\n"
	for index := range lineCount {
		header += fmt.Sprintf("%d:\r\n", index)
	}
	unfinished := send(header)
	waitUntil(t, "the header has reserved its memory", func() bool { return getUsage() > lineCount*headerLineCost })
	_, err := io.WriteString(unfinished, "\r\n")
	require.NoError(t, err)
	waitUntil(t, "the answered request has released it", func() bool { return getUsage() == 0 })

	const formStart = "POST /bucket HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99999\r\nContent-Type: multipart/form-data; boundary=b\r\n\r\n--b\r\n\r\n"
	form := send(formStart + strings.Repeat("a", maxFormFieldsSize-1000))
	waitUntil(t, "the form has reserved its memory", func() bool { return getUsage() > maxFormFieldsSize })
	require.NoError(t, form.Close())
	waitUntil(t, "the closed connection has released it", func() bool { return getUsage() == 0 })

	limit, _ := e.server.headerMemory.GetUsage()
	require.NoError(t, e.server.headerMemory.Acquire(t.Context(), limit, 0))
	response, _ := io.ReadAll(send(header + "\r\n")) // The error is that of a reset, or none.
	require.Empty(t, response)
	e.checkRequests(requestCase{http.MethodPut, "/bucket/key", strings.Repeat("\n", 100_000), nil, http.StatusOK, ""})
	require.Equal(t, limit, getUsage())
}
