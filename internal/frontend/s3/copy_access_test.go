package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestPrivateCopyOntoSymbolicLinkStaysPrivate(t *testing.T) {
	e := startEndpoint(t)
	link, target := clientcore.Attributes{Mode: 0o120777}, clientcore.Bytes([]byte("target"))
	_, err := e.store.Apply(t.Context(),
		clientcore.Put("bucket/private/", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40700, UID: 7}, 0),
		clientcore.Put("bucket/private/secret", clientcore.Bytes([]byte("secret"))),
		clientcore.Put("bucket/s3", target).WithAttributes(link, 0), clientcore.Put("bucket/client", target).WithAttributes(link, 0))
	require.NoError(t, err)
	e.checkRequests(requestCase{http.MethodPut, "/bucket/s3", "", []string{copySourceHeader, "bucket/private/secret"}, http.StatusOK, ""})
	_, err = e.store.Copy(t.Context(), "bucket/private/secret", "bucket/client")
	require.NoError(t, err)
	for _, key := range []string{"bucket/s3", "bucket/client"} {
		info, err := e.store.Stat(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, clientcore.Attributes{Mode: 0o100600, UID: 7}, getAccess(&info), key)
	}
}

func TestCopyOfSymbolicLinkOntoItselfKeepsTheLink(t *testing.T) {
	e, link := startEndpoint(t), clientcore.Attributes{Mode: 0o120777, UID: 7, GID: 8}
	_, err := e.store.Apply(t.Context(), clientcore.Put("bucket/link", clientcore.Bytes([]byte("target"))).WithAttributes(link, 0))
	require.NoError(t, err)
	headers := []string{copySourceHeader, "bucket/link", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Mtime", "1"}
	e.checkRequests(requestCase{http.MethodPut, "/bucket/link", "", headers, http.StatusOK, ""})
	stored, err := e.store.Get(t.Context(), "bucket/link")
	require.NoError(t, err)
	require.Equal(t, link, getAccess(&stored.Info))
	require.Equal(t, "target", string(stored.Data))
	require.Equal(t, map[string]string{"mtime": "1"}, e.headObject("link").Metadata)
}
