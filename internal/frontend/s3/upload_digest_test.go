package s3

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
)

func TestCopiedPartHasTheDigestsOfItsBytes(t *testing.T) {
	e, content := startEndpoint(t), objecttest.GenerateBytes(0, 3<<20)
	_, err := e.store.PutBytes(t.Context(), "bucket/source", content)
	require.NoError(t, err)
	u, err := e.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: testBucket, Key: aws.String("key")})
	require.NoError(t, err)
	copied, err := e.UploadPartCopy(t.Context(), &awss3.UploadPartCopyInput{
		Bucket: testBucket, Key: u.Key, UploadId: u.UploadId, PartNumber: aws.Int32(1),
		CopySource: aws.String("bucket/source"), CopySourceRange: aws.String("bytes=7-1999999"),
	})
	require.NoError(t, err)
	require.Equal(t, quoteETag(computeETag(content[7:2000000])), *copied.CopyPartResult.ETag)
	_, err = e.CompleteMultipartUpload(t.Context(), &awss3.CompleteMultipartUploadInput{
		Bucket: testBucket, Key: u.Key, UploadId: u.UploadId, MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: copied.CopyPartResult.ETag, ChecksumCRC32C: aws.String("AAAAAA==")}},
		},
	})
	requireErrorCode(t, err, "InvalidPart")
}
