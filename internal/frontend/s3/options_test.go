package s3

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	pastDate = "Sat, 01 Jan 2000 00:00:00 GMT"
	// contentCRC32 is the checksum of "content".
	contentCRC32 = "/sUwqQ=="
)

// requestCase is a signed request, whose headers alternate names and values, with its expected status or error code.
type requestCase struct {
	method, path, body string
	headers            []string
	expectedStatus     int
	expectedCode       string
}

type responseHead struct {
	StatusCode int
	Header     http.Header
}

func (e *endpoint) sendSigned(method, path, body string, headers ...string) (_ responseHead, responseBody string) {
	e.t.Helper()
	response, err := new(http.Transport).RoundTrip(e.newSignedRequest(method, path, payloadUnsigned, strings.NewReader(body), headers...))
	require.NoError(e.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(e.t, err)
	return responseHead{response.StatusCode, response.Header}, string(data)
}

func (e *endpoint) checkRequests(cases ...requestCase) {
	e.t.Helper()
	for _, c := range cases {
		response, body := e.sendSigned(c.method, c.path, c.body, c.headers...)
		if response.StatusCode != c.expectedStatus || c.expectedCode != "" && !strings.Contains(body, "<Code>"+c.expectedCode+"<") {
			e.t.Errorf("%+v: status = %d, body = %q", c, response.StatusCode, body)
		}
	}
}

func TestIgnoredOptionsAreRefused(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key", "source")
	const put, get, post = http.MethodPut, http.MethodGet, http.MethodPost
	newCopy := func(headers ...string) []string { return append(headers, copySourceHeader, "bucket/source") }
	newDelete := func(elements string) string {
		return "<Delete><Object><Key>key</Key>" + elements + "</Object></Delete>"
	}
	e.checkRequests([]requestCase{
		{put, "/bucket/key", "", []string{storageClassHeader, "GLACIER"}, 501, ""},
		{put, "/bucket/key", "", newCopy(storageClassHeader, "NO_SUCH_CLASS"), 501, ""},
		{post, "/bucket/key?uploads", "", []string{storageClassHeader, "STANDARD_IA"}, 501, ""},
		{put, "/bucket/key", "", []string{"X-Amz-Future-Feature", "on"}, 501, ""},
		{put, "/bucket/key", "", []string{"X-Amz-Website-Redirect-Location", "false"}, 501, ""},
		{put, "/bucket/key", "", []string{checksumTypeHeader, "COMPOSITE"}, 501, ""},
		{put, "/bucket/key", "", newCopy("X-Amz-Tagging-Directive", "MERGE"), 501, ""},
		{put, "/bucket/key", "", newCopy("X-Amz-Checksum-Crc32", contentCRC32), 501, ""},
		{post, "/bucket/key?uploads", "", []string{"X-Amz-Checksum-Crc32", contentCRC32}, 501, ""},
		{put, "/bucket/key", "", newCopy(copySourceHeader+"-If-Unmodified-Since", "yesterday"), 400, "InvalidArgument"},
		{put, "/bucket/key", "", newCopy(copySourceHeader+"-If-None-Match", `"open`), 400, "InvalidArgument"},
		{put, "/bucket/key?versionId=null", "", nil, 400, "InvalidArgument"},
		{http.MethodDelete, "/bucket/key?prefix=other", "", nil, 400, "InvalidArgument"},
		{post, "/bucket?delete", newDelete("<Etag>other</Etag>"), nil, 400, "MalformedXML"},
		{post, "/bucket?delete", newDelete("<ETag></ETag>"), nil, 400, "MalformedXML"},
		{post, "/bucket?delete", newDelete("<Key>source</Key>"), nil, 400, "MalformedXML"},
		{post, "/bucket?delete", newDelete("</Object><DryRun/><Object><Key>key</Key>"), nil, 400, "MalformedXML"},
		{put, "/other", "<CreateBucketConfiguration><Bucket><Type>Directory</Type></Bucket></CreateBucketConfiguration>", nil, 501, ""},

		{get, "/bucket/key", "", []string{"X-Amz-Expected-Bucket-Owner", "123456789012"}, 403, "AccessDenied"},
		{get, "/bucket/key?response-location=x", "", nil, 501, ""},
		{get, "/bucket/key?attributes", "", []string{"X-Amz-Object-Attributes", "ETag", "If-Match", `"other"`}, 412, ""},
		{get, "/bucket", "", []string{"If-Match", `"other"`}, 501, ""},
		{get, "/bucket?start-after=key", "", nil, 400, "InvalidArgument"},
		{get, "/bucket?list-type=2&marker=key", "", nil, 400, "InvalidArgument"},
		{get, "/bucket?list-type=3", "", nil, 400, "InvalidArgument"},
		{get, "/bucket?versions&key-marker=key&version-id-marker=7", "", nil, 400, "InvalidArgument"},
		{get, "/?max-buckets=0", "", nil, 400, "InvalidArgument"},
	}...)
	e.requireContent(&awss3.GetObjectInput{Key: aws.String("key")}, []byte("key"))
	e.requireStoreKeys("bucket/", "key", "source")
	e.requireStoreKeys(uploadPrefix)
}

func TestNeutralOptionsAreAccepted(t *testing.T) {
	e := startEndpoint(t)
	e.checkRequests([]requestCase{
		{http.MethodPut, "/bucket/key?x-id=PutObject", "content", []string{
			storageClassHeader, "STANDARD", "X-Amz-Acl", "private", "X-Amz-User-Agent", "sdk", "X-Amz-Request-Payer", "requester",
			"X-Amz-Server-Side-Encryption-Bucket-Key-Enabled", "false", "X-Amz-Tagging", "", "X-Amz-Expected-Bucket-Owner", ownerName,
		}, 200, ""},
		{http.MethodPut, "/bucket/key", "", []string{copySourceHeader, "bucket/key", storageClassHeader, "STANDARD"}, 200, ""},
		{http.MethodGet, "/bucket?list-type=2&marker=", "", []string{"If-Modified-Since", pastDate, "Range", "bytes=0-"}, 200, ""},
	}...)
	// The SDK for JavaScript presigns the checksum of an empty body for any content.
	signedURL := e.presignV4(http.MethodPut, "/bucket/key?X-Amz-Expires=3600&x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32="+
		url.QueryEscape("AAAAAA=="))
	requireResponse(t, newHTTPRequest(t, http.MethodPut, signedURL, strings.NewReader("content")), http.StatusOK, "")
}

func TestETagConditionsFollowRFC9110(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	etag := quoteETag(computeETag([]byte("key")))
	for _, c := range []struct {
		name, value          string
		getStatus, putStatus int
	}{
		{"If-None-Match", "W/" + etag, 304, 412},
		{"If-None-Match", `"a,b", ` + etag + ",", 304, 412},
		{"If-None-Match", strings.Trim(etag, `"`), 304, 412},
		{"If-None-Match", `"*"`, 200, 412},
		{"If-None-Match", `"other" ` + etag, 200, 400},
		{"If-None-Match", `"a,*,b"`, 200, 200},
		{"If-Match", "W/" + etag, 412, 412},
		{"If-Match", `"*"`, 412, 412},
		{"If-Match", `"other", ` + etag, 200, 200},
		{"If-Match", "*", 200, 200},
	} {
		e.checkRequests(requestCase{http.MethodGet, "/bucket/key", "", []string{c.name, c.value}, c.getStatus, ""},
			requestCase{http.MethodPut, "/bucket/key", "key", []string{c.name, c.value}, c.putStatus, ""})
	}
}

func FuzzETagList(f *testing.F) {
	f.Add(`W/"a", "b,c", d, *`)
	f.Fuzz(func(t *testing.T, text string) {
		list, isValid := parseETagList(text)
		if !isValid {
			require.Zero(t, list)
		}
		for _, etag := range list.strong {
			require.Contains(t, text, etag)
			require.True(t, matchETagStrongly(text, etag) && matchETagWeakly(text, etag))
		}
	})
}

func TestNotModifiedHasCacheHeaders(t *testing.T) {
	e := startEndpoint(t)
	stored, _ := e.sendSigned(http.MethodPut, "/bucket/key", "", "Cache-Control", "no-cache", "Expires", pastDate, "Content-Language", "de")
	for query, expected := range map[string]string{"": "no-cache", "?response-cache-control=private": "private"} {
		response, _ := e.sendSigned(http.MethodGet, "/bucket/key"+query, "", "If-None-Match", stored.Header.Get("ETag"))
		require.Equal(t, http.StatusNotModified, response.StatusCode)
		require.Equal(t, expected, response.Header.Get("Cache-Control"))
		require.Equal(t, pastDate, response.Header.Get("Expires"))
		require.Empty(t, response.Header.Get("Content-Language"))
	}
}

func TestRangesFollowRFC9110(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("content")
	e.checkRequests(requestCase{http.MethodPut, "/bucket/empty", "", nil, 200, ""})
	const huge = "99999999999999999999"
	for _, c := range []struct {
		key, value, expectedBody string
		expectedStatus           int
	}{
		{"content", "Bytes=1-2", "on", 206},
		{"content", "bytes= 1-2,", "on", 206},
		{"content", "bytes=4-" + huge, "ent", 206},
		{"content", "bytes=-" + huge, "content", 206},
		{"content", "bytes=0-" + huge + ",5-6", "content", 200},
		{"content", "bytes=" + huge + "-", "", 416},
		{"content", "bytes=-0", "", 416},
		{"empty", "bytes=-5", "", 200},
		{"empty", "bytes=0-", "", 416},
	} {
		response, body := e.sendSigned(http.MethodGet, "/bucket/"+c.key, "", "Range", c.value)
		if assert.Equal(t, c.expectedStatus, response.StatusCode, "%+v", c) && c.expectedStatus != http.StatusRequestedRangeNotSatisfiable {
			assert.Equal(t, c.expectedBody, body, "%+v", c)
		}
	}
}

func TestResponseNeverNamesAnotherKey(t *testing.T) {
	e := startEndpoint(t)
	_, err := e.store.PutBytes(t.Context(), "control\x01/file", nil)
	require.NoError(t, err)
	u := e.createUpload("a\x01", "", "")
	require.Nil(t, u.Key)
	u.Key = aws.String("a\x01")
	completed, err := e.CompleteMultipartUpload(t.Context(), newCompleteInput(u, e.uploadPart(u, 1, nil)))
	require.NoError(t, err)
	require.Nil(t, completed.Key)
	for _, path := range []string{"/", "/bucket?encoding-type=url&prefix=a%01"} {
		response, body := e.sendSigned(http.MethodGet, path, "")
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.NotContains(t, body, "\uFFFD")
	}
	listed, err := e.ListObjectVersions(t.Context(), &awss3.ListObjectVersionsInput{Bucket: testBucket, EncodingType: types.EncodingTypeUrl})
	require.NoError(t, err)
	require.NotNil(t, listed.VersionIdMarker)
}
