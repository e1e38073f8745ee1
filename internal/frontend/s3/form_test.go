package s3

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"maps"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

// encodeForm returns the body of a form whose file is called photo.jpg.
func encodeForm(t *testing.T, fields map[string]string, content string) []byte {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	require.NoError(t, writer.SetBoundary("boundary"))
	for name, value := range fields {
		require.NoError(t, writer.WriteField(name, value))
	}
	_, err := writer.CreateFormFile("file", "photo.jpg")
	body.WriteString(content)
	require.NoError(t, cmp.Or(err, writer.WriteField("submit", "Upload"), writer.Close()))
	return body.Bytes()
}

func (e *endpoint) newFormRequest(body []byte) *http.Request {
	request := newHTTPRequest(e.t, http.MethodPost, e.server.GetURL()+"/bucket", bytes.NewReader(body))
	request.Header.Set("Content-Type", "multipart/form-data; boundary=boundary")
	return request
}

// signForm returns the fields of a form for the keys under uploads/, with further conditions in JSON.
func signForm(key AccessKey, expiration time.Time, conditions string) map[string]string {
	const date, scope = "20270101T000000Z", "20270101/eu/s3/aws4_request"
	policy := base64.StdEncoding.EncodeToString(fmt.Appendf(nil, `{"expiration": %q, "conditions": [{"bucket": "bucket"}, ["starts-with", "$key", "uploads/"],
		{"x-amz-algorithm": %q}, {"x-amz-credential": %q}, {"x-amz-date": %q}%s]}`,
		expiration.UTC().Format(time.RFC3339), signatureAlgorithm, key.ID+"/"+scope, date, conditions))
	return map[string]string{
		"key": "uploads/${filename}", "policy": policy, "x-amz-algorithm": signatureAlgorithm, "x-amz-credential": key.ID + "/" + scope,
		"x-amz-date": date, "x-amz-signature": hex.EncodeToString(computeHMAC(deriveSigningKey(key.Secret, scope), policy)),
	}
}

func TestFormOfTheSDKStoresItsFile(t *testing.T) {
	e := startEndpoint(t)
	const tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>1</Value></Tag></TagSet></Tagging>"
	fields := map[string]string{"Content-Type": "image/jpeg", "x-amz-meta-owner": "ada", "tagging": tags, "acl": "private", "success_action_status": "201"}
	presigned, err := awss3.NewPresignClient(e.Client).PresignPostObject(t.Context(), &awss3.PutObjectInput{Bucket: testBucket, Key: new("a b/é")},
		func(options *awss3.PresignPostOptions) {
			for name, value := range fields {
				options.Conditions = append(options.Conditions, map[string]string{name: value})
			}
		})
	require.NoError(t, err)
	maps.Copy(fields, presigned.Values)
	for _, content := range []string{"", "content\r\n--bound", strings.Repeat("x", 2*maxBufferedSize)} {
		requireResponse(t, e.newFormRequest(encodeForm(t, fields, content)), http.StatusCreated, computeETag([]byte(content)))
		output := e.requireContent(&awss3.GetObjectInput{Key: new("a b/é")}, []byte(content))
		require.Equal(t, "image/jpeg ada a=1", *output.ContentType+" "+output.Metadata["owner"]+" "+e.getTags("a b/é"))
	}
}

func TestFormIsRefusedUnlessItsPolicyAndAccessKeyAllowIt(t *testing.T) {
	e, future := startEndpoint(t), time.Now().Add(time.Hour)
	readOnly, _ := e.createKey(clientcore.Access{IsReadOnly: true})
	limited, _ := e.createKey(clientcore.Access{Prefix: "bucket/other/"})
	sign := func(conditions string) map[string]string { return signForm(e.key, future, conditions) }
	allow := func(name string) map[string]string { return sign(`, ["starts-with", "$` + name + `", ""]`) }
	for _, testCase := range []struct {
		fields                    map[string]string
		name, value, expectedCode string
	}{
		{sign(""), "key", "elsewhere", "AccessDenied"},
		{sign(""), "bucket", "other", "AccessDenied"},
		{sign(""), "x-amz-meta-uncovered", "1", "AccessDenied"},
		{sign(""), "policy", "", "AccessDenied"},
		{sign(""), "policy", allow("acl")["policy"], "SignatureDoesNotMatch"},
		{sign(""), "Key", "uploads/second", "InvalidArgument"},
		{sign(""), "x-ignore-large", strings.Repeat("x", maxFormFieldsSize), "MaxPostPreDataLengthExceeded"},
		{signForm(e.key, time.Now().Add(-time.Hour), ""), "x-ignore-a", "", "AccessDenied"},
		{signForm(readOnly, future, ""), "x-ignore-a", "", "AccessDenied"},
		{signForm(limited, future, ""), "x-ignore-a", "", "AccessDenied"},
		{sign(`, ["content-length-range", 0, 6]`), "x-ignore-a", "", "EntityTooLarge"},
		{sign(`, ["content-length-range", 8, 9]`), "x-ignore-a", "", "EntityTooSmall"},
		{sign(`, ["content-length-range", 0]`), "x-ignore-a", "", "InvalidPolicyDocument"},
		{sign(`, ["ends-with", "$key", ""]`), "x-ignore-a", "", "InvalidPolicyDocument"},
		{sign(`, {"x-amz-meta-required": "1"}`), "x-ignore-a", "", "AccessDenied"},
		{sign(`, ["starts-with", "$Content-Type", "image/"]`), "Content-Type", "image/png,text/html", "AccessDenied"},
		{allow("acl"), "acl", "public-read", "NotImplemented"},
		{allow("x-amz-copy-source"), "x-amz-copy-source", "bucket/private", "NotImplemented"},
		{allow("x-amz-meta-a"), "x-amz-meta-a", "1\r\nb: 2", "InvalidArgument"},
		{allow("x-amz-checksum-crc32"), "x-amz-checksum-crc32", "AAAAAQ==", "BadDigest"},
		{allow("x-amz-content-sha256"), "x-amz-content-sha256", strings.Repeat("0", 64), "XAmzContentSHA256Mismatch"},
		{allow("x-amz-content-sha256"), "x-amz-content-sha256", payloadUnsignedTrailer, "InvalidArgument"},
		{allow("redirect"), "redirect", "javascript:1", "InvalidArgument"},
	} {
		testCase.fields[testCase.name] = testCase.value
		_, body := sendRequest(t, e.newFormRequest(encodeForm(t, testCase.fields, "content")))
		require.Contains(t, body, "<Code>"+testCase.expectedCode+"<", "%s=%.40q", testCase.name, testCase.value)
	}
	valid := encodeForm(t, sign(""), "content")
	requireResponse(t, e.newFormRequest(valid[:bytes.LastIndex(valid, []byte("content"))+3]), http.StatusBadRequest, "IncompleteBody")
	requireResponse(t, e.newFormRequest([]byte("--boundary--\r\n")), http.StatusBadRequest, "MalformedPOSTRequest")
	e.requireStoreKeys("bucket/")

	fields := sign(`, ["content-length-range", 7, 7], {"success_action_redirect": "https://example.com/done?id=\$1"}`)
	fields["success_action_redirect"] = "https://example.com/done?id=$1"
	response, err := new(http.Transport).RoundTrip(e.newFormRequest(encodeForm(t, fields, "content")))
	require.NoError(t, cmp.Or(err, response.Body.Close()))
	require.Equal(t, http.StatusSeeOther, response.StatusCode)
	require.Equal(t, "https://example.com/done?id=$1&bucket=bucket&key=uploads%2Fphoto.jpg&etag=%22"+computeETag([]byte("content"))+"%22", response.Header.Get("Location"))

	_, err = e.store.Delete(t.Context(), accessKeyPrefix+e.key.ID)
	require.NoError(t, err)
	requireResponse(t, e.newFormRequest(valid), http.StatusForbidden, "InvalidAccessKeyId")
}

func FuzzFormPolicy(f *testing.F) {
	f.Add(`{"expiration": "2100-01-01T00:00:00Z", "conditions": [{"a": "\$"}, ["starts-with", "$key", ""], ["content-length-range", 0, "9"]]}`)
	f.Fuzz(func(t *testing.T, policy string) {
		upload := &form{fields: map[string]string{"policy": base64.StdEncoding.EncodeToString([]byte(policy)), "key": "k", "a": "$"}, maxSize: 100}
		if upload.checkPolicy(time.Unix(0, 0)) == nil {
			require.LessOrEqual(t, upload.maxSize, int64(100))
			require.GreaterOrEqual(t, upload.minSize, int64(0))
		}
	})
}
