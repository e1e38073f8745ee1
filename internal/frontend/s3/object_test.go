package s3

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestPutAndGetRanges(t *testing.T) {
	e := startEndpoint(t)
	for _, size := range []int{0, 1, 64<<10 + 1, maxBufferedSize, maxBufferedSize + 1, 9<<20 + 7} {
		content, key := objecttest.GenerateBytes(1, size), aws.String(fmt.Sprint("sizes/", size))
		output, err := e.PutObject(t.Context(), newPutInput(*key, string(content)))
		require.NoError(t, err)
		if expected := quoteETag(computeETag(content)); *output.ETag != expected || *e.headObject(*key).ETag != expected {
			t.Errorf("size %d: ETag = %s, expected %s", size, *output.ETag, expected)
		}
		e.requireContent(&awss3.GetObjectInput{Key: key}, content)
		if stored, err := e.store.Get(t.Context(), "bucket/"+*key); err != nil || !bytes.Equal(stored.Data, content) {
			t.Errorf("size %d: the client reads %d bytes, %v", size, len(stored.Data), err)
		}
		_, err = e.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: key, Range: aws.String(fmt.Sprintf("bytes=%d-", size))})
		requireErrorCode(t, err, "InvalidRange")
		if size < 2 {
			continue
		}
		for text, expected := range map[string][]byte{
			"bytes=0-0": content[:1], "bytes=1-": content[1:], "bytes=-5": content[size-5:], "bytes=-99999999": content,
			"bytes=7-99999999": content[7:], fmt.Sprintf("bytes=3-%d", size-2): content[3 : size-1], "bytes=5-2": content, "bytes=0-1,3-4": content,
		} {
			e.requireContent(&awss3.GetObjectInput{Key: key, Range: &text}, expected)
		}
	}
}

func TestKeysThatAreNotPathsAreStoredVerbatim(t *testing.T) {
	e := startEndpoint(t)
	for _, key := range []string{"a//b", "/leading", "../other/escape", "./x", "a b+c%2F&=?#;", "ü/文\n", "file", "file/child", strings.Repeat("k", maxKeyLength)} {
		e.putObjects(key)
		e.requireContent(&awss3.GetObjectInput{Key: &key}, []byte(key))
		if _, err := e.store.Stat(t.Context(), "bucket/"+key); err != nil {
			t.Errorf("Stat(%q): %v", "bucket/"+key, err)
		}
	}
	e.requireStoreKeys("other/")
	_, err := e.PutObject(t.Context(), newPutInput(strings.Repeat("k", maxKeyLength+1), ""))
	requireErrorCode(t, err, "KeyTooLongError")
}

func TestMetadataAndCopy(t *testing.T) {
	e := startEndpoint(t)
	input := newPutInput("source", string(objecttest.GenerateBytes(2, 2<<20)))
	input.Metadata, input.ContentType = map[string]string{"seat": "14C  aisle"}, aws.String("text/plain")
	_, err := e.PutObject(t.Context(), input)
	require.NoError(t, err)
	info, err := e.store.Stat(t.Context(), "bucket/source")
	if value, _ := info.GetExtended("user.seat"); err != nil || value != "14C  aisle" {
		t.Errorf("attribute user.seat = %q, %v, expected the metadata", value, err)
	}
	blockCount := e.cluster.Storage.GetBlockCount()
	copyInput := &awss3.CopyObjectInput{Bucket: testBucket, Key: aws.String("copy"), CopySource: aws.String("bucket/source")}
	_, err = e.CopyObject(t.Context(), copyInput)
	require.NoError(t, err)
	copied := e.requireContent(&awss3.GetObjectInput{Key: copyInput.Key}, objecttest.GenerateBytes(2, 2<<20))
	if !maps.Equal(copied.Metadata, input.Metadata) || *copied.ContentType != "text/plain" || *copied.ETag != *e.headObject("source").ETag {
		t.Errorf("copy has metadata %v, type %s and ETag %s, expected those of the source", copied.Metadata, *copied.ContentType, *copied.ETag)
	}
	if actual := e.cluster.Storage.GetBlockCount(); actual != blockCount {
		t.Errorf("block count after the copy = %d, expected %d", actual, blockCount)
	}
	copyInput.Key, copyInput.MetadataDirective, copyInput.Metadata = input.Key, types.MetadataDirectiveReplace, map[string]string{"new": "1"}
	_, err = e.CopyObject(t.Context(), copyInput)
	require.NoError(t, err)
	if !maps.Equal(e.headObject("source").Metadata, copyInput.Metadata) {
		t.Errorf("metadata after REPLACE = %v, expected %v", e.headObject("source").Metadata, copyInput.Metadata)
	}
	copyInput.CopySourceIfMatch = aws.String(`"other"`)
	_, err = e.CopyObject(t.Context(), copyInput)
	requireErrorCode(t, err, "PreconditionFailed")
}

func TestWriteThroughAnotherInterfaceChangesETag(t *testing.T) {
	e := startEndpoint(t)
	for name, mutate := range map[string]func(key string, info clientcore.Info) clientcore.Mutation{
		"patch": func(key string, _ clientcore.Info) clientcore.Mutation {
			return clientcore.Patch(key, 0, clientcore.Bytes([]byte("X")))
		},
		"rewrite that keeps attributes, size and time": func(key string, info clientcore.Info) clientcore.Mutation {
			return clientcore.Put(key, clientcore.Zeros(info.Size)).WithSameIdentity().WithAttributes(info.Attributes, clientcore.SetModifyTime)
		},
	} {
		e.putObjects("file")
		before := e.headObject("file").ETag
		info, err := e.store.Stat(t.Context(), "bucket/file")
		require.NoError(t, err)
		_, err = e.store.Apply(t.Context(), mutate("bucket/file", info))
		require.NoError(t, err)
		after := e.headObject("file").ETag
		if *after == *before || !strings.HasSuffix(*after, `-1"`) {
			t.Errorf("%s: ETag changed from %s to %s, expected a new one that is not an MD5", name, *before, *after)
		}
		input := newPutInput("file", "")
		input.IfMatch = before
		_, err = e.PutObject(t.Context(), input)
		requireErrorCode(t, err, "PreconditionFailed")
		input.IfMatch = after
		_, err = e.PutObject(t.Context(), input)
		require.NoError(t, err)
	}
}

func TestConditionalWritesAreAtomic(t *testing.T) {
	t.Parallel()
	const writerCount, incrementCount = 6, 5
	e := startEndpointWith(t, clienttest.Options{CommitDelay: time.Millisecond}, Config{})
	var createdCount atomic.Int64
	increment := func() error {
		output, err := e.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: aws.String("counter")})
		if err != nil {
			return err
		}
		defer output.Body.Close()
		text, _ := io.ReadAll(output.Body)
		count, err := strconv.Atoi(string(text))
		if err == nil {
			input := newPutInput("counter", strconv.Itoa(count+1))
			input.IfMatch = output.ETag
			_, err = e.PutObject(t.Context(), input)
		}
		return err
	}
	var group sync.WaitGroup
	for range writerCount {
		group.Go(func() {
			input := newPutInput("counter", "0")
			input.IfNoneMatch = aws.String("*")
			if _, err := e.PutObject(t.Context(), input); err == nil {
				createdCount.Add(1)
			}
			for count := 0; count < incrementCount; {
				if err := increment(); err == nil {
					count++
				} else if getErrorCode(err) != "PreconditionFailed" {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	if createdCount.Load() != 1 {
		t.Errorf("%d writers succeeded with If-None-Match, expected 1", createdCount.Load())
	}
	output := e.requireContent(&awss3.GetObjectInput{Key: aws.String("counter")}, []byte(strconv.Itoa(writerCount*incrementCount)))
	_, err := e.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: aws.String("counter"), IfNoneMatch: output.ETag})
	requireErrorCode(t, err, "NotModified")
	_, err = e.DeleteObject(t.Context(), &awss3.DeleteObjectInput{Bucket: testBucket, Key: aws.String("counter"), IfMatch: aws.String(`"stale"`)})
	requireErrorCode(t, err, "PreconditionFailed")
	e.requireStoreKeys("bucket/", "counter")
}

func TestGetFinishesOnTheVersionItStarted(t *testing.T) {
	e := startEndpoint(t)
	content := objecttest.GenerateBytes(3, 48<<20)
	_, err := e.store.PutBytes(t.Context(), "bucket/large", content)
	require.NoError(t, err)
	output, err := e.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: testBucket, Key: aws.String("large")})
	require.NoError(t, err)
	defer output.Body.Close()
	e.putObjects("large")
	if actual, err := io.ReadAll(output.Body); err != nil || !bytes.Equal(actual, content) {
		t.Fatalf("read %d bytes, %v, expected the %d bytes of the replaced version", len(actual), err, len(content))
	}
}

func TestRejectedWritesChangeNothing(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	for _, size := range []int{3, 5 << 20} {
		for _, testCase := range []struct {
			path, payloadHash string
			headers           []string
			expectedCode      string
		}{
			{"/bucket/key", emptySHA256, nil, "XAmzContentSHA256Mismatch"},
			{"/bucket/key", payloadUnsigned, []string{"Content-Md5", "1B2M2Y8AsgTpgAmY7PhCfg=="}, "BadDigest"},
			{"/bucket/key", payloadUnsigned, []string{"X-Amz-Checksum-Crc32", "AAAAAA=="}, "BadDigest"},
			{"/bucket/key", payloadUnsignedTrailer, nil, "IncompleteBody"},
			{"/bucket/key", payloadUnsigned, []string{"X-Amz-Server-Side-Encryption", "AES256"}, "NotImplemented"},
			{"/bucket/key", payloadUnsigned, []string{"X-Amz-Meta-Large", strings.Repeat("x", maxMetadataSize)}, "MetadataTooLarge"},
			{"/bucket/key?acl", payloadUnsigned, nil, "NotImplemented"},
			{"/bucket/key?partNumber=1", payloadUnsigned, nil, "InvalidArgument"},
			{"/missing/key", payloadUnsigned, nil, "NoSuchBucket"},
			{"/.tierstore/admin/key", payloadUnsigned, nil, "InvalidBucketName"},
		} {
			request := e.newSignedRequest(http.MethodPut, testCase.path, testCase.payloadHash, bytes.NewReader(make([]byte, size)), testCase.headers...)
			// The recorder avoids the race between an early response and a large body.
			if body := e.recordResponse(request); !strings.Contains(body, "<Code>"+testCase.expectedCode+"<") {
				t.Errorf("PUT %s of %d bytes with %.40q = %s, expected %s", testCase.path, size, testCase.headers, body, testCase.expectedCode)
			}
		}
	}
	e.requireContent(&awss3.GetObjectInput{Key: aws.String("key")}, []byte("key"))
	e.requireStoreKeys("missing")
}

func (e *endpoint) recordResponse(request *http.Request) string {
	request.Header.Set("Content-Length", strconv.FormatInt(request.ContentLength, 10))
	recorder := httptest.NewRecorder()
	e.server.serveHTTP(recorder, request)
	return recorder.Body.String()
}
