package s3

import (
	"bytes"
	"compress/flate"
	"compress/zlib"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// putFormat1Object stores parts as 2ecec51 did, as a multipart object if there are several.
func putFormat1Object(t *testing.T, e *endpoint, key, encoding string, parts []string, getPartETag func([]byte) string) {
	content := []byte(strings.Join(parts, ""))
	record := s3record.Record{ChangeTime: 1, ETag: computeETag(content)}
	if len(parts) > 1 {
		var completed []completedPart
		for _, part := range parts {
			completed = append(completed, completedPart{ETag: getPartETag([]byte(part))})
			record.PartRuns = append(record.PartRuns, s3record.PartRun{Size: int64(len(part)), Count: 1})
		}
		record.ETag = computeMultipartETag(completed)
	}
	// Format 2 adds two fields, which take one byte each when they are empty.
	encoded := codec.Append(nil, &record)
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{
		{Name: s3record.AttributeName, Value: "\x01" + string(encoded[1:len(encoded)-2])}, {Name: s3record.EncodingAttributeName, Value: encoding},
	}}
	put := clientcore.Put("bucket/"+key, clientcore.Bytes(content)).WithAttributes(attributes, 0)
	_, err := e.store.Commit(t.Context(), clientcore.Transaction{WallTime: 1, Mutations: []clientcore.Mutation{put}})
	require.NoError(t, err)
	require.Equal(t, quoteETag(record.ETag), aws.ToString(e.headObject(key).ETag))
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
	e, text := startEndpoint(t), strings.Repeat("plain text ", 1000)
	var brotliBytes, zlibBytes, flateBytes bytes.Buffer
	flateWriter, err := flate.NewWriter(&flateBytes, flate.DefaultCompression)
	require.NoError(t, err)
	for _, writer := range []io.WriteCloser{brotli.NewWriter(&brotliBytes), zlib.NewWriter(&zlibBytes), flateWriter} {
		_, err := io.WriteString(writer, text)
		require.NoError(t, errors.Join(err, writer.Close()))
	}
	for _, testCase := range []struct{ encoding, content, expected string }{
		{"br", brotliBytes.String(), "br"},
		{"deflate", zlibBytes.String(), "deflate"},
		{"deflate", flateBytes.String(), "deflate"},
		{"utf-8", text, "utf-8"},
		{"br", text, ""},
		{"deflate", text, ""},
		{"gzip", text, ""},
	} {
		// The ETag of a copied part was no digest of its bytes.
		parts := []string{testCase.content[:5], testCase.content[5:]}
		putFormat1Object(t, e, "copied", testCase.encoding, parts, func([]byte) string { return computeETag(nil) })
		_, err := e.store.Apply(t.Context(), clientcore.SetAttributes("bucket/copied", clientcore.Attributes{ModifyTime: 2}, clientcore.SetModifyTime))
		require.NoError(t, err)
		require.Equal(t, testCase.expected, aws.ToString(e.headObject("copied").ContentEncoding), "%s of %.10q", testCase.encoding, testCase.content)
	}
}
