package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// sendPresignedV2 sends query to bucket/key with the signature of an SDK for signedHeaders and signedParameters.
func (e *endpoint) sendPresignedV2(method, signedHeaders, signedParameters string, query url.Values) int {
	expires := fmt.Sprint(time.Now().Add(time.Hour).Unix())
	hash := hmac.New(sha1.New, []byte(e.key.Secret))
	fmt.Fprintf(hash, "%s\n\n\n%s\n%s/bucket/key%s", method, expires, signedHeaders, signedParameters)
	query.Set("AWSAccessKeyId", e.key.ID)
	query.Set("Expires", expires)
	query.Set("Signature", base64.StdEncoding.EncodeToString(hash.Sum(nil)))
	status, _ := sendRequest(e.t, newHTTPRequest(e.t, method, e.server.GetURL()+"/bucket/key?"+query.Encode(), nil))
	return status
}

func TestSignatureV2OfAnUploadAuthorizesNoCopy(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("secret")
	// The application has presigned an upload with an ACL that its user has chosen.
	const chosenACL = "private\nx-amz-copy-source:bucket/secret"
	split := url.Values{"x-amz-acl": {"private"}, "x-amz-copy-source": {"bucket/secret"}}
	require.Equal(t, http.StatusForbidden, e.sendPresignedV2(http.MethodPut, "x-amz-acl:"+chosenACL+"\n", "", split))
	e.requireStoreKeys("bucket/", "secret")

	intended := url.Values{"x-amz-copy-source": {"bucket/secret"}}
	require.Equal(t, http.StatusOK, e.sendPresignedV2(http.MethodPut, "x-amz-copy-source:bucket/secret\n", "", intended))
}

func TestSignatureV2OfOneValueAuthorizesNoSecondParameter(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	const chosenDisposition = "inline&response-content-type=text/html"
	split := url.Values{"response-content-disposition": {"inline"}, "response-content-type": {"text/html"}}
	status := e.sendPresignedV2(http.MethodGet, "", "?response-content-disposition="+chosenDisposition, split)
	expectedfailure.Run(t, "A V2 signature also authorizes other metadata or response headers", func(t require.TestingT) {
		require.Equal(t, http.StatusForbidden, status)
	})
}
