package s3

import (
	"encoding/xml"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestChecksumElementIsInTheS3Namespace(t *testing.T) {
	e := startEndpoint(t)
	e.checkRequests(requestCase{http.MethodPut, "/bucket/source", "content", nil, 200, ""})
	_, body := e.sendSigned(http.MethodPut, "/bucket/key", "", copySourceHeader, "bucket/source", checksumAlgorithmHeader, "CRC32")
	var result struct {
		Elements []xmlElement `xml:",any"`
	}
	require.NoError(t, xml.Unmarshal([]byte(body), &result))
	require.Contains(t, result.Elements, xmlElement{xml.Name{Space: xmlNamespace, Local: "ChecksumCRC32"}, contentCRC32})
}

func TestLastPageOfPartsHasNoMarker(t *testing.T) {
	e := startEndpoint(t)
	u := e.createUpload("key", "", "")
	e.uploadPart(u, 1, []byte("first"))
	e.uploadPart(u, 2, []byte("second"))
	for marker, expected := range map[string]*string{"0": aws.String("1"), "1": nil, "2": nil} {
		page, err := e.ListParts(t.Context(), &awss3.ListPartsInput{
			Bucket: testBucket, Key: u.Key, UploadId: u.UploadId, MaxParts: aws.Int32(1), PartNumberMarker: &marker,
		})
		require.NoError(t, err)
		require.Equal(t, expected, page.NextPartNumberMarker, "after marker %s", marker)
	}
}

func TestAnswersOnPartsFollowTheAPIReference(t *testing.T) {
	e := startEndpoint(t)
	u := e.createUpload("key", "CRC32", "")
	headers := []string{sdkChecksumAlgorithmHeader, "SHA256", "X-Amz-Checksum-Crc32", contentCRC32}
	e.checkRequests(requestCase{http.MethodPut, "/bucket/key?partNumber=1&uploadId=" + *u.UploadId, "content", headers, 200, ""})
	completed, err := e.CompleteMultipartUpload(t.Context(), newCompleteInput(u, e.uploadPart(u, 1, []byte("content"))))
	require.NoError(t, err)
	e.checkRequests(requestCase{http.MethodGet, "/bucket/key?partNumber=2", "", nil, 416, "InvalidPartNumber"})
	attributes, err := e.GetObjectAttributes(t.Context(), &awss3.GetObjectAttributesInput{
		Bucket: testBucket, Key: u.Key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesChecksum},
	})
	require.NoError(t, err)
	require.Equal(t, *completed.ChecksumCRC32, *attributes.Checksum.ChecksumCRC32+"-1")
	require.Equal(t, types.ChecksumTypeComposite, attributes.Checksum.ChecksumType)
}
