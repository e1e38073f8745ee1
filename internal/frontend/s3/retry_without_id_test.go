package s3

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// No endpoint can pass both this and TestRepeatedRequestWithoutInvocationIDIsASecondWrite, which sends the same bytes.
func TestRetryWithoutInvocationIDKeepsLaterWrite(t *testing.T) {
	e := startEndpoint(t)
	sendAttempt := func() {
		requireResponse(t, e.newSignedRequest(http.MethodPut, "/bucket/key", payloadUnsigned, strings.NewReader("first")), http.StatusOK, "")
	}
	sendAttempt()
	_, err := e.store.PutBytes(t.Context(), "bucket/key", []byte("later"))
	require.NoError(t, err)
	sendAttempt()
	stored, err := e.store.Get(t.Context(), "bucket/key")
	require.NoError(t, err)
	expectedfailure.Run(t, "An S3 retry replaces a write that came between its attempts", func(t require.TestingT) {
		require.Equal(t, "later", string(stored.Data))
	})
}
