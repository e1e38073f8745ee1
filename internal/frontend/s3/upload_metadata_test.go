package s3

import (
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestMultipartUploadKeepsSyncState(t *testing.T) {
	e := startEndpoint(t)
	expected := map[string]string{"mtime": "1", "md5chksum": "digest", "author": "Ada"}
	u, err := e.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: testBucket, Key: new("large"), Metadata: expected})
	require.NoError(t, err)
	_, err = e.CompleteMultipartUpload(t.Context(), newCompleteInput(u, e.uploadPart(u, 1, []byte("content"))))
	require.NoError(t, err)
	require.Equal(t, expected, e.headObject("large").Metadata)
}
