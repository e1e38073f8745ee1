package s3

import (
	"net/http"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

var testCORSInput = &awss3.PutBucketCorsInput{Bucket: testBucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: []types.CORSRule{
	{
		ID: new("uploads"), AllowedOrigins: []string{"https://*.example.com"}, AllowedMethods: []string{"PUT", "POST"},
		AllowedHeaders: []string{"Content-Type", "x-amz-meta-*"}, ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: new(int32(600)),
	},
	{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}},
}}}

func TestCORSRulesDecidePreflightsAndResponses(t *testing.T) {
	e := startEndpoint(t)
	_, err := e.PutBucketCors(t.Context(), testCORSInput)
	require.NoError(t, err)
	const application = "https://app.example.com"
	for _, testCase := range []struct {
		path, origin, method, headerNames string
		expectedStatus                    int
		expectedOrigin                    string
	}{
		{"/bucket/key?X-Amz-Signature=0&uploads", application, "PUT", "content-type, X-Amz-Meta-Name", 200, application},
		{"/bucket", "https://other.test", "GET", "", 200, "*"},
		{"/bucket/key", application, "PUT", "authorization", 403, ""},
		{"/bucket/key", application, "DELETE", "", 403, ""},
		{"/bucket/key", application + ".other.test", "PUT", "", 403, ""},
		{"/bucket/key", "https://example.com", "PUT", "", 403, ""},
		{"/absent/key", application, "GET", "", 403, ""},
		{"/bucket/key", "", "GET", "", 400, ""},
	} {
		request := newHTTPRequest(t, http.MethodOptions, e.server.GetURL()+testCase.path, nil)
		request.Header = http.Header{
			"Origin": {testCase.origin}, "Access-Control-Request-Method": {testCase.method}, "Access-Control-Request-Headers": {testCase.headerNames},
		}
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, testCase.expectedStatus, response.StatusCode, testCase)
		require.Equal(t, testCase.expectedOrigin, response.Header.Get("Access-Control-Allow-Origin"), testCase)
		if testCase.expectedOrigin == application {
			require.Equal(t, "content-type, x-amz-meta-name", response.Header.Get("Access-Control-Allow-Headers"))
			require.Equal(t, "600", response.Header.Get("Access-Control-Max-Age"))
		}
	}
	response, _ := e.sendSigned(http.MethodPut, "/bucket/key", "content", "Origin", application)
	require.Equal(t, "ETag", response.Header.Get("Access-Control-Expose-Headers"))
	response, _ = e.sendSigned(http.MethodGet, "/bucket/absent", "", "Origin", application)
	require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"), "a page can read an error")
	unsigned := newHTTPRequest(t, http.MethodGet, e.server.GetURL()+"/bucket/key", nil)
	unsigned.Header.Set("Origin", application)
	requireResponse(t, unsigned, http.StatusForbidden, "AccessDenied")
}

func TestCORSConfigurationIsValidatedAndEndsWithItsBucket(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	absent := requestCase{http.MethodGet, "/bucket?cors", "", nil, 404, "NoSuchCORSConfiguration"}
	e.checkRequests(absent)
	_, err := e.PutBucketCors(ctx, testCORSInput)
	require.NoError(t, err)
	const origin, method = "<AllowedOrigin>*</AllowedOrigin>", "<AllowedMethod>GET</AllowedMethod>"
	for _, rule := range []string{
		origin, method, origin + "<AllowedMethod>PATCH</AllowedMethod>", method + "<AllowedOrigin>*.*</AllowedOrigin>", origin + method + "<Other/>",
		origin + method + "<ExposeHeader>a b</ExposeHeader>", origin + method + "<MaxAgeSeconds>-1</MaxAgeSeconds>",
		origin + method + "<ID>" + strings.Repeat("x", maxCORSSize) + "</ID>",
	} {
		e.checkRequests(requestCase{http.MethodPut, "/bucket?cors", "<CORSConfiguration><CORSRule>" + rule + "</CORSRule></CORSConfiguration>", nil, 400, ""})
	}
	for _, access := range []clientcore.Access{{IsReadOnly: true}, {Prefix: "bucket/other/"}} {
		_, limited := e.createKey(access)
		_, err := limited.DeleteBucketCors(ctx, &awss3.DeleteBucketCorsInput{Bucket: testBucket})
		requireErrorCode(t, err, "AccessDenied")
		_, err = limited.PutBucketCors(ctx, testCORSInput)
		requireErrorCode(t, err, "AccessDenied")
	}
	output, err := e.GetBucketCors(ctx, &awss3.GetBucketCorsInput{Bucket: testBucket})
	require.NoError(t, err)
	require.Equal(t, testCORSInput.CORSConfiguration.CORSRules, output.CORSRules)
	e.checkRequests(requestCase{http.MethodDelete, "/bucket?cors", "", nil, 204, ""}, absent)
	_, err = e.PutBucketCors(ctx, testCORSInput)
	require.NoError(t, err)
	e.checkRequests(
		requestCase{http.MethodDelete, "/bucket", "", nil, 204, ""}, requestCase{http.MethodDelete, "/bucket?cors", "", nil, 404, "NoSuchBucket"},
		requestCase{http.MethodPut, "/bucket", "", nil, 200, ""}, absent,
	)
}
