package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileOfAnotherInterfaceGetsTheTypeOfItsExtension(t *testing.T) {
	e := startEndpoint(t)
	for _, key := range []string{"photo.JPG", "photo.unknown", "site.html/index"} {
		_, err := e.store.PutBytes(t.Context(), "bucket/"+key, []byte("content"))
		require.NoError(t, err)
	}
	e.checkRequests(
		requestCase{http.MethodPut, "/bucket/untyped.jpg", "content", nil, 200, ""},
		requestCase{http.MethodPut, "/bucket/typed.jpg", "content", []string{"Content-Type", "text/plain"}, 200, ""},
		requestCase{http.MethodPut, "/bucket/copy", "", []string{copySourceHeader, "bucket/photo.JPG"}, 200, ""},
	)
	const binary = "application/octet-stream"
	for path, expected := range map[string]string{
		"photo.JPG": "image/jpeg", "copy": "image/jpeg", "photo.JPG?response-content-type=a%2Fb": "a/b",
		"photo.unknown": binary, "site.html/index": binary, "untyped.jpg": binary, "typed.jpg": "text/plain",
	} {
		response, _ := e.sendSigned(http.MethodGet, "/bucket/"+path, "")
		require.Equal(t, expected, response.Header.Get("Content-Type"), path)
	}
}
