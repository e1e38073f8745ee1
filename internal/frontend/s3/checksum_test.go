package s3

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const crc32Header = checksumHeaderPrefix + "Crc32"

func TestInconsistentChecksumDeclarationsAreRefused(t *testing.T) {
	e := startEndpoint(t)
	for _, headers := range [][]string{
		{crc32Header, ""},
		{sdkChecksumAlgorithmHeader, "CRC32"},
		{sdkChecksumAlgorithmHeader, "SHA256", crc32Header, contentCRC32},
		{checksumAlgorithmHeader, "SHA256", crc32Header, contentCRC32},
	} {
		e.checkRequests(requestCase{http.MethodPut, "/bucket/key", "content", headers, 400, ""})
	}
	for _, headers := range [][]string{
		{checksumAlgorithmHeader, "CRC64NVME", checksumTypeHeader, s3record.ChecksumTypeComposite},
		{checksumAlgorithmHeader, "SHA256", checksumTypeHeader, s3record.ChecksumTypeFullObject},
		{checksumTypeHeader, s3record.ChecksumTypeFullObject},
	} {
		e.checkRequests(requestCase{http.MethodPost, "/bucket/key?uploads", "", headers, 400, "InvalidRequest"})
	}
	undeclared := strings.NewReader("7\r\ncontent\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n")
	requireResponse(t, e.newSignedRequest(http.MethodPut, "/bucket/key", payloadUnsignedTrailer, undeclared), http.StatusBadRequest, "does not declare")
	withTrailer := e.newSignedRequest(http.MethodPut, "/bucket/key", payloadUnsigned, nil)
	withTrailer.Body, withTrailer.ContentLength, withTrailer.Trailer = io.NopCloser(strings.NewReader("content")), -1, http.Header{crc32Header: {"AAAAAA=="}}
	requireResponse(t, withTrailer, http.StatusNotImplemented, "HTTP trailer")
	e.requireStoreKeys("bucket/")

	response, _ := e.sendSigned(http.MethodPut, "/bucket/key", "content", checksumAlgorithmHeader, "CRC32")
	require.Equal(t, contentCRC32, response.Header.Get(crc32Header))
}

func TestCompletionChecksItsChecksumDeclarations(t *testing.T) {
	e := startEndpoint(t)
	for _, c := range []struct {
		algorithm      types.ChecksumAlgorithm
		partNumber     int
		headers        []string
		expectedStatus int
		expectedCode   string
	}{
		{"CRC32", 1, nil, 200, ""},
		{"CRC32", 2, nil, 400, "InvalidPartOrder"},
		{"CRC32", 1, []string{checksumTypeHeader, s3record.ChecksumTypeFullObject}, 400, "BadDigest"},
		{"CRC32", 1, []string{crc32Header, ""}, 400, "InvalidArgument"},
		{"CRC32C", 1, []string{crc32Header, contentCRC32}, 400, "InvalidRequest"},
		{"CRC32", 1, []string{checksumAlgorithmHeader, "crc32"}, 200, ""},
		{"CRC32", 1, []string{checksumAlgorithmHeader, "SHA256"}, 400, "InvalidRequest"},
		{"", 1, []string{checksumAlgorithmHeader, "SHA256"}, 400, "InvalidRequest"},
		{"", 2, nil, 200, ""},
		{"", 1, []string{crc32Header, contentCRC32, checksumTypeHeader, s3record.ChecksumTypeFullObject}, 400, "InvalidRequest"},
		{"", 1, []string{checksumTypeHeader, s3record.ChecksumTypeComposite}, 400, "InvalidRequest"},
	} {
		path := "/bucket/key?uploadId=" + *e.createUpload("key", c.algorithm, "").UploadId
		part, _ := e.sendSigned(http.MethodPut, fmt.Sprint(path, "&partNumber=", c.partNumber), "content")
		body := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>",
			c.partNumber, part.Header.Get("ETag"))
		e.checkRequests(requestCase{http.MethodPost, path, body, c.headers, c.expectedStatus, c.expectedCode})
	}
}

func TestPartMustNotContradictTheChecksumOfItsUpload(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("source")
	path := "/bucket/key?partNumber=1&uploadId=" + *e.createUpload("key", "CRC32", "").UploadId
	e.checkRequests([]requestCase{
		{http.MethodPut, path, "", []string{checksumTypeHeader, "COMPOSITE", checksumAlgorithmHeader, "CRC32"}, 200, ""},
		{http.MethodPut, path, "", []string{checksumTypeHeader, "FULL_OBJECT"}, 400, "InvalidRequest"},
		{http.MethodPut, path, "", []string{checksumTypeHeader, "NONSENSE"}, 400, "InvalidRequest"},
		{http.MethodPut, path, "", []string{copySourceHeader, "bucket/source", checksumAlgorithmHeader, "CRC32"}, 200, ""},
		{http.MethodPut, path, "", []string{copySourceHeader, "bucket/source", checksumAlgorithmHeader, "SHA256"}, 400, "InvalidRequest"},
	}...)
}

func TestCopyKeepsTheChecksumsOfParts(t *testing.T) {
	e := startEndpoint(t)
	u := e.createUpload("source", "CRC32", "")
	_, err := e.CompleteMultipartUpload(t.Context(), newCompleteInput(u, e.uploadPart(u, 1, make([]byte, minPartSize)), e.uploadPart(u, 2, []byte("content"))))
	require.NoError(t, err)
	for _, directive := range []types.MetadataDirective{"COPY", "REPLACE"} {
		copied, err := e.CopyObject(t.Context(), &awss3.CopyObjectInput{
			Bucket: testBucket, Key: aws.String("copy"), CopySource: aws.String("bucket/source"), MetadataDirective: directive,
		})
		require.NoError(t, err)
		require.Equal(t, types.ChecksumTypeComposite, copied.CopyObjectResult.ChecksumType)
		response, _ := e.sendSigned(http.MethodGet, "/bucket/copy?partNumber=2", "", checksumModeHeader, "ENABLED")
		require.Equal(t, contentCRC32, response.Header.Get(crc32Header))
	}
}

func TestWholeObjectHasItsChecksumInEveryRead(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("content")
	for _, c := range []struct{ query, byteRange, expected string }{
		{"?partNumber=1", "", contentCRC32}, {"", "bytes=0-", contentCRC32}, {"", "bytes=1-", ""},
	} {
		response, _ := e.sendSigned(http.MethodGet, "/bucket/content"+c.query, "", checksumModeHeader, "ENABLED", "Range", c.byteRange)
		require.Equal(t, c.expected, response.Header.Get(crc32Header), "%+v", c)
	}
	listed, err := e.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: testBucket})
	require.NoError(t, err)
	require.Equal(t, []types.ChecksumAlgorithm{"CRC32"}, listed.Contents[0].ChecksumAlgorithm)
	require.Equal(t, types.ChecksumTypeFullObject, listed.Contents[0].ChecksumType)
}
