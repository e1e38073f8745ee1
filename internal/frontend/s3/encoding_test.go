package s3

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// putFormat1Object stores parts as 2ecec51 did, as a multipart object if there are several.
func putFormat1Object(t *testing.T, e *endpoint, key, encoding string, parts []string, getPartETag func([]byte) string) {
	content := []byte(strings.Join(parts, ""))
	record := contentRecord{changeTime: 1, etag: computeETag(content)}
	if len(parts) > 1 {
		var completed []completedPart
		for _, part := range parts {
			completed = append(completed, completedPart{ETag: getPartETag([]byte(part))})
			record.partRuns = append(record.partRuns, partRun{size: int64(len(part)), count: 1})
		}
		record.etag = computeMultipartETag(completed)
	}
	// Format 2 adds two fields, which take one byte each when they are empty.
	encoded := codec.Append(nil, &record)
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{
		{Name: contentAttributeName, Value: "\x01" + string(encoded[1:len(encoded)-2])}, {Name: encodingAttributeName, Value: encoding},
	}}
	put := clientcore.Put("bucket/"+key, clientcore.Bytes(content)).WithAttributes(attributes, 0)
	_, err := e.store.Commit(t.Context(), clientcore.Transaction{WallTime: 1, Mutations: []clientcore.Mutation{put}})
	require.NoError(t, err)
	require.Equal(t, quoteETag(record.etag), aws.ToString(e.headObject(key).ETag))
}

func TestEncodingOfFormat1FollowsTheBytes(t *testing.T) {
	e, large := startEndpoint(t), strings.Repeat("x", 2*maxBufferedSize)
	for name, testCase := range map[string]struct {
		encoding string
		parts    []string
	}{
		"gzip":                   {"gzip", []string{"\x1f\x8b\x08data"}},
		"large gzip":             {"br, GZIP", []string{"\x1f\x8b\x08" + large}},
		"gzip without signature": {"gzip", []string{"x"}},
		"brotli":                 {"br", []string{"compressed"}},
		"multipart brotli":       {"br", []string{large, "last"}},
	} {
		requireEncodingAfter := func(mutation clientcore.Mutation, expected string) {
			_, err := e.store.Apply(t.Context(), mutation.WithAttributes(clientcore.Attributes{ModifyTime: 2}, clientcore.SetModifyTime))
			require.NoError(t, err)
			require.Equal(t, expected, aws.ToString(e.headObject("key").ContentEncoding), name)
			output, err := e.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: aws.String("key"), Range: aws.String("bytes=-1")})
			require.NoError(t, err)
			require.NoError(t, output.Body.Close())
			require.Equal(t, expected, aws.ToString(output.ContentEncoding), name)
			_, err = e.CopyObject(t.Context(), &awss3.CopyObjectInput{Bucket: testBucket, Key: aws.String("copy"), CopySource: aws.String("bucket/key")})
			require.NoError(t, err)
			require.Equal(t, expected, aws.ToString(e.headObject("copy").ContentEncoding), name)
		}
		putFormat1Object(t, e, "key", testCase.encoding, testCase.parts, computeETag)
		requireEncodingAfter(clientcore.SetAttributes("bucket/key", clientcore.Attributes{}, 0), testCase.encoding)
		requireEncodingAfter(clientcore.Patch("bucket/key", 0, clientcore.Bytes([]byte("p"))), "")
	}
}

func TestEncodingOfCopiedPartsOfFormat1OutlastsTouch(t *testing.T) {
	e := startEndpoint(t)
	// The ETag of a copied part was no digest of its bytes.
	putFormat1Object(t, e, "copied", "br", []string{"first", "last"}, func([]byte) string { return computeETag(nil) })
	_, err := e.store.Apply(t.Context(), clientcore.SetAttributes("bucket/copied", clientcore.Attributes{ModifyTime: 2}, clientcore.SetModifyTime))
	require.NoError(t, err)
	actual := aws.ToString(e.headObject("copied").ContentEncoding)
	expectedfailure.Run(t, "An object loses its Content-Encoding", func(t require.TestingT) { require.Equal(t, "br", actual) })
}
