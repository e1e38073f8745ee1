package s3

import (
	"net/http"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestRetryOfPartRepeatsItsResponseAfterTheUploadHasEnded(t *testing.T) {
	e := startEndpoint(t)
	u := e.createUpload("key", "", "")
	path := "/bucket/key?partNumber=1&uploadId=" + *u.UploadId
	first, _ := e.sendSigned(http.MethodPut, path, "content", invocationHeader, "id")
	require.Equal(t, http.StatusOK, first.StatusCode)
	_, err := e.AbortMultipartUpload(t.Context(), &awss3.AbortMultipartUploadInput{Bucket: testBucket, Key: u.Key, UploadId: u.UploadId})
	require.NoError(t, err)

	retry, _ := e.sendSigned(http.MethodPut, path, "content", invocationHeader, "id")
	require.Equal(t, http.StatusOK, retry.StatusCode)
	require.Equal(t, first.Header.Get("ETag"), retry.Header.Get("ETag"))
	e.checkRequests(
		requestCase{http.MethodPut, path, "other", []string{invocationHeader, "id"}, http.StatusBadRequest, "InvalidRequest"},
		requestCase{http.MethodPut, path, "content", []string{invocationHeader, "other"}, http.StatusNotFound, "NoSuchUpload"},
		requestCase{http.MethodPut, path, "content", nil, http.StatusNotFound, "NoSuchUpload"})
}
