package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func requireResponse(t *testing.T, request *http.Request, expectedStatus int, expectedText string) {
	t.Helper()
	if status, body := sendRequest(t, request); status != expectedStatus || !strings.Contains(body, expectedText) {
		t.Errorf("%s %s = %d %q, expected %d with %q", request.Method, request.URL.Path, status, body, expectedStatus, expectedText)
	}
}

func getRoutePath(route route) string {
	return [...]string{"/", "/bucket", "/bucket/key"}[route.level] + "?" + route.subresource
}

func TestEveryOperationNeedsASignature(t *testing.T) {
	e := startEndpoint(t)
	for route := range operations {
		path := getRoutePath(route)
		requireResponse(t, newHTTPRequest(t, route.method, e.server.GetURL()+path, nil), http.StatusForbidden, "")
	}
	_, err := e.newSDKClient(AccessKey{ID: e.key.ID, Secret: "wrong"}).ListBuckets(t.Context(), &awss3.ListBucketsInput{})
	requireErrorCode(t, err, "SignatureDoesNotMatch")
	request := e.newSignedRequest(http.MethodGet, "/", emptySHA256, nil)
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), getCredentials(e.key), request, emptySHA256, "s3", "us-east-1", time.Now().Add(-time.Hour)))
	requireResponse(t, request, http.StatusForbidden, "RequestTimeTooSkewed")
}

func TestRevocationAppliesToEveryOperationOfACachedKey(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	for route := range operations {
		e.key, _ = e.createKey(clientcore.Access{})
		requireResponse(t, e.newSignedRequest(http.MethodGet, "/bucket/key", emptySHA256, nil), http.StatusOK, "key")
		require.NoError(t, RevokeAccessKey(t.Context(), e.store, e.key.ID))
		requireResponse(t, e.newSignedRequest(route.method, getRoutePath(route), emptySHA256, nil), http.StatusForbidden, "")
	}
}

func TestReadOnlyKeyChangesNothing(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	e.key, _ = e.createKey(clientcore.Access{IsReadOnly: true})
	for route := range operations {
		if route.method == http.MethodGet || route.method == http.MethodHead {
			continue
		}
		path := getRoutePath(route)
		if route.method == http.MethodPut && route.level == levelBucket {
			path = "/new-bucket"
		}
		request := e.newSignedRequest(route.method, path, payloadUnsigned, strings.NewReader("<Delete><Object><Key>key</Key></Object></Delete>"))
		if _, body := sendRequest(t, request); !strings.Contains(body, "AccessDenied") {
			t.Errorf("%s %s = %q, expected AccessDenied", route.method, path, body)
		}
	}
	requireResponse(t, e.newSignedRequest(http.MethodGet, "/bucket/key", emptySHA256, nil), http.StatusOK, "key")
}

func TestPrefixConfinesKey(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("team/file", "teammate")
	_, err := e.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: aws.String("other")})
	require.NoError(t, err)
	_, limited := e.createKey(clientcore.Access{Prefix: "bucket/team/"})
	_, err = limited.PutObject(t.Context(), newPutInput("team/new", ""))
	require.NoError(t, err)
	_, err = limited.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: testBucket, Prefix: aws.String("team/")})
	require.NoError(t, err)
	if buckets, err := limited.ListBuckets(t.Context(), &awss3.ListBucketsInput{}); err != nil || len(buckets.Buckets) != 1 {
		t.Errorf("ListBuckets = %v, %v, expected one bucket", buckets, err)
	}
	outside := aws.String("teammate")
	_, err = limited.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: outside})
	requireErrorCode(t, err, "AccessDenied")
	_, err = limited.PutObject(t.Context(), newPutInput(*outside, ""))
	requireErrorCode(t, err, "AccessDenied")
	_, err = limited.CopyObject(t.Context(), &awss3.CopyObjectInput{Bucket: testBucket, Key: aws.String("team/copy"), CopySource: aws.String("bucket/teammate")})
	requireErrorCode(t, err, "AccessDenied")
	_, err = limited.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: testBucket, Prefix: aws.String("team")})
	requireErrorCode(t, err, "AccessDenied")
	_, err = limited.ListMultipartUploads(t.Context(), &awss3.ListMultipartUploadsInput{Bucket: testBucket})
	requireErrorCode(t, err, "AccessDenied")
	_, err = limited.DeleteBucket(t.Context(), &awss3.DeleteBucketInput{Bucket: testBucket})
	requireErrorCode(t, err, "AccessDenied")
	deleted, err := limited.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{Bucket: testBucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: outside}, {Key: aws.String("team/file")}},
	}})
	require.NoError(t, err)
	if len(deleted.Errors) != 1 || *deleted.Errors[0].Key != *outside {
		t.Errorf("DeleteObjects reports %d errors, expected one for %q", len(deleted.Errors), *outside)
	}
	e.requireStoreKeys("bucket/", "team/", "team/new", "teammate")
}

func TestSecretsAreNotReadableWithoutAdministration(t *testing.T) {
	e := startEndpoint(t)
	_, err := e.CopyObject(t.Context(), &awss3.CopyObjectInput{Bucket: testBucket, Key: aws.String("copy"), CopySource: aws.String(accessKeyPrefix + e.key.ID)})
	requireErrorCode(t, err, "InvalidArgument")
	ordinary := clienttest.Connect(t, e.cluster.GetRestrictedConfig(0, clientcore.Access{}))
	if _, err := getAccessKey(t.Context(), ordinary, e.key.ID); !errors.Is(err, clientcore.ErrPermission) {
		t.Errorf("reading an access key as an ordinary client: %v, expected ErrPermission", err)
	}
	if _, err := CreateAccessKey(t.Context(), ordinary, "name", clientcore.Access{}); !errors.Is(err, clientcore.ErrPermission) {
		t.Errorf("creating an access key as an ordinary client: %v, expected ErrPermission", err)
	}
}

func TestPresignedURLs(t *testing.T) {
	e := startEndpoint(t)
	presigner := awss3.NewPresignClient(e.Client)
	put, err := presigner.PresignPutObject(t.Context(), &awss3.PutObjectInput{Bucket: testBucket, Key: aws.String("a b")})
	require.NoError(t, err)
	get, err := presigner.PresignGetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: aws.String("a b")})
	require.NoError(t, err)
	presignV2 := func(lifetime time.Duration) string {
		expires, hash := time.Now().Add(lifetime).Unix(), hmac.New(sha1.New, []byte(e.key.Secret))
		fmt.Fprintf(hash, "GET\n\n\n%d\n/bucket/a%%20b", expires)
		return fmt.Sprintf("%s/bucket/a%%20b?AWSAccessKeyId=%s&Expires=%d&Signature=%s",
			e.server.GetURL(), e.key.ID, expires, url.QueryEscape(base64.StdEncoding.EncodeToString(hash.Sum(nil))))
	}
	expired, _, err := v4.NewSigner().PresignHTTP(t.Context(), getCredentials(e.key),
		newHTTPRequest(t, http.MethodGet, e.server.GetURL()+"/bucket/key?X-Amz-Expires=60", nil), payloadUnsigned, "s3", "us-east-1", time.Now().Add(-2*time.Minute))
	require.NoError(t, err)

	requireResponse(t, newHTTPRequest(t, http.MethodPut, put.URL, strings.NewReader("content")), http.StatusOK, "")
	withCopySource := newHTTPRequest(t, http.MethodPut, put.URL, nil)
	withCopySource.Header.Set(copySourceHeader, "bucket/other")
	requireResponse(t, withCopySource, http.StatusForbidden, "not signed")
	for _, signedURL := range []string{get.URL, presignV2(time.Minute)} {
		requireResponse(t, newHTTPRequest(t, http.MethodGet, signedURL, nil), http.StatusOK, "content")
		requireResponse(t, newHTTPRequest(t, http.MethodDelete, signedURL, nil), http.StatusForbidden, "SignatureDoesNotMatch")
		requireResponse(t, newHTTPRequest(t, http.MethodGet, strings.Replace(signedURL, "a%20b", "c", 1), nil), http.StatusForbidden, "SignatureDoesNotMatch")
		requireResponse(t, newHTTPRequest(t, http.MethodGet, signedURL+"&tagging", nil), http.StatusForbidden, "")
	}
	for _, signedURL := range []string{expired, presignV2(-time.Minute)} {
		requireResponse(t, newHTTPRequest(t, http.MethodGet, signedURL, nil), http.StatusForbidden, "AccessDenied")
	}

	require.NoError(t, RevokeAccessKey(t.Context(), e.cluster.NewClient(t, 2), e.key.ID))
	requireResponse(t, newHTTPRequest(t, http.MethodGet, get.URL, nil), http.StatusForbidden, "InvalidAccessKeyId")
	if err := RevokeAccessKey(t.Context(), e.store, e.key.ID); !errors.Is(err, clientcore.ErrNotFound) {
		t.Errorf("second revocation: %v, expected ErrNotFound", err)
	}
}
