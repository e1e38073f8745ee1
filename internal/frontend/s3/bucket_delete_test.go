package s3

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestUploadEndsWithItsBucket(t *testing.T) {
	e := startEndpoint(t)
	u, err := e.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: testBucket, Key: aws.String("key")})
	require.NoError(t, err)
	// This is the state after rmdir, or after an endpoint stops inside DeleteBucket.
	_, err = e.store.Delete(t.Context(), "bucket/")
	require.NoError(t, err)
	_, err = e.CreateBucket(t.Context(), &awss3.CreateBucketInput{Bucket: testBucket})
	require.NoError(t, err)
	listed, err := e.ListMultipartUploads(t.Context(), &awss3.ListMultipartUploadsInput{Bucket: testBucket})
	require.NoError(t, err)
	require.Empty(t, listed.Uploads)
	_, err = e.ListParts(t.Context(), &awss3.ListPartsInput{Bucket: testBucket, Key: u.Key, UploadId: u.UploadId})
	requireErrorCode(t, err, "NoSuchUpload")
}

func TestBucketWithManyImplicitDirectoriesIsDeleted(t *testing.T) {
	e := startEndpoint(t)
	const depth = 30
	for index := range clientcore.MaxOperationCount/depth + 1 {
		_, err := e.store.Apply(t.Context(), clientcore.Put(fmt.Sprint("bucket/", index, strings.Repeat("d/", depth)), clientcore.Value{}))
		require.NoError(t, err)
	}
	requireResponse(t, e.newSignedRequest(http.MethodDelete, "/bucket", emptySHA256, nil), http.StatusNoContent, "")
	e.requireStoreKeys("bucket")
}
