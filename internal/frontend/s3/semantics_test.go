package s3

import (
	"crypto/sha256"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestWritesKeepIdentityModeAndOwner(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	expected := make(map[string]clientcore.Info)
	for key, mode := range map[string]uint32{"bucket/private/": 0o040700, "bucket/private/file": 0o100600} {
		attributes := clientcore.Attributes{Mode: mode, UID: 7, GID: 8, Extended: []clientcore.ExtendedAttribute{{Name: "user.old"}}}
		_, err := e.store.Apply(ctx, clientcore.Put(key, clientcore.Value{}).WithAttributes(attributes, 0))
		require.NoError(t, err)
		expected[key], err = e.store.Stat(ctx, key)
		require.NoError(t, err)
	}
	requireUnchanged := func() {
		t.Helper()
		for key, before := range expected {
			after, err := e.store.Stat(ctx, key)
			require.NoError(t, err)
			require.True(t, after.HasSameAccess(&before.Attributes), "%s has %+v", key, after)
			require.Equal(t, before.FileID, after.FileID, key)
		}
	}
	e.putObjects("private/", "private/file")
	requireUnchanged()
	head := e.headObject("private/file")
	require.Empty(t, head.Metadata)
	require.Equal(t, quoteETag(computeETag([]byte("private/file"))), *head.ETag)
	e.deleteObject("private/")
	requireUnchanged()
	_, err := e.GetObject(ctx, &awss3.GetObjectInput{Bucket: testBucket, Key: aws.String("private/")})
	requireErrorCode(t, err, "NoSuchKey")
	e.deleteObject("private/file")
	e.requireStoreKeys("bucket/")
}

func TestNewObjectsDoNotWidenAccess(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	for key, mode := range map[string]uint32{
		"secret": 0o104700, "public": 0o100644, "existing": 0o100640, "private/": 0o040700, "sticky/": 0o041777,
	} {
		attributes := clientcore.Attributes{Mode: mode, UID: 7}
		_, err := e.store.Apply(ctx, clientcore.Put("bucket/"+key, clientcore.Value{}).WithAttributes(attributes, 0))
		require.NoError(t, err)
	}
	e.putObjects("secret", "private/file")
	requireAccess := func(key string, expectedMode uint32) {
		t.Helper()
		info, err := e.store.Stat(ctx, "bucket/"+key)
		require.NoError(t, err)
		require.NoError(t, e.store.InheritAccess(ctx, "bucket/"+key, &info.Attributes))
		require.Equal(t, [2]uint32{expectedMode, 7}, [2]uint32{info.Mode, info.UID}, "mode and owner of %s", key)
	}
	for _, testCase := range []struct {
		source, destination string
		expectedMode        uint32
	}{
		{"secret", "copy", 0o100700},
		{"private/file", "moved/file", 0o100600},
		{"secret", "existing", 0o100640},
		{"public", "private/copy", 0o100600},
		{"public", "sticky/implicit/copy", 0o100644},
	} {
		_, err := e.CopyObject(ctx, &awss3.CopyObjectInput{
			Bucket: testBucket, Key: &testCase.destination, CopySource: aws.String("bucket/" + testCase.source),
		})
		require.NoError(t, err)
		requireAccess(testCase.destination, testCase.expectedMode)
	}

	key, partNumber := aws.String("multipart"), aws.Int32(1)
	created, err := e.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: testBucket, Key: key})
	require.NoError(t, err)
	part, err := e.UploadPartCopy(ctx, &awss3.UploadPartCopyInput{
		Bucket: testBucket, Key: key, UploadId: created.UploadId, PartNumber: partNumber,
		CopySource: aws.String("bucket/secret"),
	})
	require.NoError(t, err)
	parts := []types.CompletedPart{{PartNumber: partNumber, ETag: part.CopyPartResult.ETag}}
	_, err = e.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
		Bucket: testBucket, Key: key, UploadId: created.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
	requireAccess(*key, 0o100700)
}

func TestOneConcurrentConditionalDeleteSucceeds(t *testing.T) {
	e := startEndpoint(t)
	for _, key := range []string{"job", "directory/"} {
		e.putObjects(key, "directory/file")
		input := awss3.DeleteObjectInput{Bucket: testBucket, Key: &key, IfMatch: e.headObject(key).ETag}
		var errs [8]error
		var requests sync.WaitGroup
		for index := range errs {
			requests.Go(func() { _, errs[index] = e.DeleteObject(t.Context(), new(input)) })
		}
		requests.Wait()
		successCount := 0
		for _, err := range errs {
			if err == nil {
				successCount++
			} else {
				requireErrorCode(t, err, "NoSuchKey")
			}
		}
		require.Equal(t, 1, successCount, key)
	}
}

func TestLimitedKeyChangesOnlyItsDirectory(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	_, limited := e.createKey(clientcore.Access{Prefix: "bucket/tenants/a"})
	_, err := limited.PutObject(ctx, newPutInput("tenants/a-hr/file", ""))
	requireErrorCode(t, err, "AccessDenied")
	e.putObjects("tenants/a/file", "tenants/b/file")
	_, err = e.store.Delete(ctx, "bucket/tenants/b/file")
	require.NoError(t, err)
	_, err = limited.DeleteObject(ctx, &awss3.DeleteObjectInput{Bucket: testBucket, Key: aws.String("tenants/a/file")})
	require.NoError(t, err)
	e.requireStoreKeys("bucket/", "tenants/", "tenants/b/")
}

func TestCopyComputesTheRequestedChecksum(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	computeSHA256 := func(content string) string {
		digest := sha256.Sum256([]byte(content))
		return base64.StdEncoding.EncodeToString(digest[:])
	}
	e.putObjects("source")
	key, source := aws.String("copy"), aws.String("bucket/source")
	copied, err := e.CopyObject(ctx, &awss3.CopyObjectInput{
		Bucket: testBucket, Key: key, CopySource: source, ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	})
	require.NoError(t, err)
	require.Equal(t, computeSHA256("source"), aws.ToString(copied.CopyObjectResult.ChecksumSHA256))
	stored := e.requireContent(&awss3.GetObjectInput{Key: key, ChecksumMode: types.ChecksumModeEnabled}, []byte("source"))
	require.Equal(t, computeSHA256("source"), aws.ToString(stored.ChecksumSHA256))

	upload, err := e.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{
		Bucket: testBucket, Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	})
	require.NoError(t, err)
	part, err := e.UploadPartCopy(ctx, &awss3.UploadPartCopyInput{
		Bucket: testBucket, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1),
		CopySource: source, CopySourceRange: aws.String("bytes=1-3"),
	})
	require.NoError(t, err)
	require.Equal(t, computeSHA256("our"), aws.ToString(part.CopyPartResult.ChecksumSHA256))
}

func TestStalledUploadGetsRequestTimeout(t *testing.T) {
	e := startEndpoint(t)
	e.server.bodyTimeout = 100 * time.Millisecond
	for _, payloadHash := range []string{payloadUnsigned, payloadUnsignedTrailer} {
		for _, contentLength := range []int64{20_000, 500_000, 2 * maxBufferedSize} {
			stalled, writer := io.Pipe()
			// Without a response, this ends the request with an error.
			timer := time.AfterFunc(30*time.Second, func() { _ = writer.Close() })
			start := strings.NewReader("4000\r\n" + strings.Repeat("x", 10_000))
			request := e.newSignedRequest(http.MethodPut, "/bucket/stalled", payloadHash, io.MultiReader(start, stalled))
			request.ContentLength, request.Close = contentLength, false
			status, response := sendRequest(t, request)
			timer.Reset(0)
			require.Equal(t, http.StatusBadRequest, status)
			require.Contains(t, response, "<Code>RequestTimeout</Code>")
		}
	}
	e.requireStoreKeys("bucket/")
}

func TestListedKeysThatAreNotUTF8AreUsable(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	keys := []string{"caf\xe9/a", "caf\xe9/\U0010FEE9", "caf\xe9/\xff"}
	for _, key := range keys {
		_, err := e.store.PutBytes(ctx, "bucket/"+key, []byte(key))
		require.NoError(t, err)
	}
	top, err := e.ListObjects(ctx, &awss3.ListObjectsInput{Bucket: testBucket, Delimiter: aws.String("/")})
	require.NoError(t, err)
	input := awss3.ListObjectsInput{Bucket: testBucket, Prefix: top.CommonPrefixes[0].Prefix, MaxKeys: aws.Int32(1)}
	var deletion types.Delete
	for _, key := range keys {
		page, err := e.ListObjects(ctx, &input)
		require.NoError(t, err)
		require.Len(t, page.Contents, 1)
		input.Marker = page.Contents[0].Key
		e.requireContent(&awss3.GetObjectInput{Key: input.Marker}, []byte(key))
		e.putObjects(*input.Marker)
		deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{Key: input.Marker})
	}
	e.requireStoreKeys("bucket/", append([]string{"caf\xe9/"}, keys...)...)
	_, err = e.DeleteObjects(ctx, &awss3.DeleteObjectsInput{Bucket: testBucket, Delete: &deletion})
	require.NoError(t, err)
	e.requireStoreKeys("bucket/")
}

func FuzzEscapeKey(f *testing.F) {
	f.Add("é\xe9\uFFFD\U0010FEE9\xf4\x8f")
	f.Fuzz(func(t *testing.T, key string) {
		escaped := escapeKey(key)
		require.True(t, utf8.ValidString(escaped))
		require.Equal(t, key, unescapeKey(escaped))
	})
}
