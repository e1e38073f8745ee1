package s3

import (
	"bytes"
	"slices"
	"strings"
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

type testUpload = awss3.CreateMultipartUploadOutput

func (e *endpoint) createUpload(key string, algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType) *testUpload {
	e.t.Helper()
	output, err := e.CreateMultipartUpload(e.t.Context(), &awss3.CreateMultipartUploadInput{
		Bucket: testBucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: checksumType, Metadata: map[string]string{"origin": "parts"},
	})
	require.NoError(e.t, err)
	return output
}

func (e *endpoint) uploadPart(u *testUpload, number int32, content []byte) types.CompletedPart {
	e.t.Helper()
	output, err := e.UploadPart(e.t.Context(), &awss3.UploadPartInput{
		Bucket: testBucket, Key: u.Key, UploadId: u.UploadId, PartNumber: &number, Body: bytes.NewReader(content), ChecksumAlgorithm: u.ChecksumAlgorithm,
	})
	require.NoError(e.t, err)
	return types.CompletedPart{PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32, ChecksumSHA256: output.ChecksumSHA256}
}

func newCompleteInput(u *testUpload, parts ...types.CompletedPart) *awss3.CompleteMultipartUploadInput {
	return &awss3.CompleteMultipartUploadInput{Bucket: testBucket, Key: u.Key, UploadId: u.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}
}

func TestMultipartUploadConcatenatesWithoutCopying(t *testing.T) {
	e := startEndpoint(t)
	content := objecttest.GenerateBytes(4, 2*minPartSize+100)
	for algorithm, checksumType := range map[types.ChecksumAlgorithm]types.ChecksumType{
		"CRC32": "FULL_OBJECT", "CRC32C": "FULL_OBJECT", "CRC64NVME": "FULL_OBJECT", "SHA256": "COMPOSITE",
	} {
		u := e.createUpload("large", algorithm, checksumType)
		e.uploadPart(u, 1, []byte("replaced"))
		e.uploadPart(u, 3, []byte("unused"))
		e.uploadPart(u, 4, []byte("unused"))
		// A composite checksum needs consecutive part numbers.
		lastNumber := map[types.ChecksumType]int32{"FULL_OBJECT": 9, "COMPOSITE": 3}[checksumType]
		input := newCompleteInput(u, e.uploadPart(u, 1, content[:minPartSize]), e.uploadPart(u, 2, content[minPartSize:2*minPartSize]),
			e.uploadPart(u, lastNumber, content[2*minPartSize:]))
		blockCount := e.cluster.Storage.GetBlockCount()
		// The second call is the retry of a client that lost the reply.
		for range 2 {
			output, err := e.CompleteMultipartUpload(t.Context(), input)
			require.NoError(t, err)
			if !strings.HasSuffix(*output.ETag, `-3"`) || output.ChecksumType != checksumType {
				t.Fatalf("%s: ETag = %s, checksum type = %q, expected 3 parts and %s", algorithm, *output.ETag, output.ChecksumType, checksumType)
			}
		}
		if actual := e.cluster.Storage.GetBlockCount(); actual != blockCount {
			t.Errorf("block count after completion = %d, expected %d", actual, blockCount)
		}
		// The SDK verifies a full-object checksum against the bytes that it reads.
		output := e.requireContent(&awss3.GetObjectInput{Key: u.Key, ChecksumMode: types.ChecksumModeEnabled}, content)
		if output.ChecksumType != checksumType || output.Metadata["origin"] != "parts" {
			t.Errorf("%s: checksum type = %q, metadata = %v, expected those of the upload", algorithm, output.ChecksumType, output.Metadata)
		}
		e.requireContent(&awss3.GetObjectInput{Key: u.Key, PartNumber: aws.Int32(2)}, content[minPartSize:2*minPartSize])
		e.requireStoreKeys(partPrefix)
		e.requireStoreKeys(uploadPrefix)
	}
}

func TestFailedCompletionKeepsTheUpload(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("key")
	u := e.createUpload("key", "", "")
	first, second := e.uploadPart(u, 1, []byte("one")), e.uploadPart(u, 2, []byte("two"))
	conditional, badChecksum := newCompleteInput(u, second), newCompleteInput(u, second)
	conditional.IfNoneMatch, badChecksum.ChecksumCRC32 = aws.String("*"), aws.String("AAAAAA==")
	for expectedCode, input := range map[string]*awss3.CompleteMultipartUploadInput{
		"EntityTooSmall":     newCompleteInput(u, first, second),
		"InvalidPartOrder":   newCompleteInput(u, second, first),
		"InvalidPart":        newCompleteInput(u, types.CompletedPart{PartNumber: first.PartNumber, ETag: second.ETag}),
		"NoSuchUpload":       newCompleteInput(&testUpload{Key: aws.String("other"), UploadId: u.UploadId}, second),
		"PreconditionFailed": conditional,
		"BadDigest":          badChecksum,
	} {
		_, err := e.CompleteMultipartUpload(t.Context(), input)
		requireErrorCode(t, err, expectedCode)
	}
	e.requireContent(&awss3.GetObjectInput{Key: u.Key}, []byte("key"))
	listed, err := e.ListParts(t.Context(), &awss3.ListPartsInput{Bucket: testBucket, Key: u.Key, UploadId: u.UploadId, PartNumberMarker: aws.String("1")})
	require.NoError(t, err)
	if len(listed.Parts) != 1 || *listed.Parts[0].ETag != *second.ETag {
		t.Fatalf("ListParts after part 1 returned %d parts, expected part 2", len(listed.Parts))
	}
	_, err = e.AbortMultipartUpload(t.Context(), &awss3.AbortMultipartUploadInput{Bucket: testBucket, Key: u.Key, UploadId: u.UploadId})
	require.NoError(t, err)
	_, err = e.UploadPart(t.Context(), &awss3.UploadPartInput{Bucket: testBucket, Key: u.Key, UploadId: u.UploadId, PartNumber: aws.Int32(1)})
	requireErrorCode(t, err, "NoSuchUpload")
	e.requireStoreKeys(partPrefix)
}

func TestCopiedPartOutlivesItsSource(t *testing.T) {
	e := startEndpoint(t)
	content := objecttest.GenerateBytes(5, minPartSize+10)
	_, err := e.store.PutBytes(t.Context(), "bucket/source", content)
	require.NoError(t, err)
	u := e.createUpload("copy", "", "")
	output, err := e.UploadPartCopy(t.Context(), &awss3.UploadPartCopyInput{
		Bucket: testBucket, Key: u.Key, UploadId: u.UploadId, PartNumber: aws.Int32(1),
		CopySource: aws.String("bucket/source"), CopySourceRange: aws.String("bytes=3-5242885"),
	})
	require.NoError(t, err)
	e.deleteObject("source")
	_, err = e.CompleteMultipartUpload(t.Context(), newCompleteInput(u,
		types.CompletedPart{PartNumber: aws.Int32(1), ETag: output.CopyPartResult.ETag}, e.uploadPart(u, 2, []byte("end"))))
	require.NoError(t, err)
	e.requireContent(&awss3.GetObjectInput{Key: u.Key}, slices.Concat(content[3:5242886], []byte("end")))
}

func TestListMultipartUploadsPages(t *testing.T) {
	e := startEndpoint(t)
	for _, key := range []string{"b", "a", "dir/1", "a", "dir/2", "ab", "z"} {
		e.createUpload(key, "", "")
	}
	var actual []string
	paginator := awss3.NewListMultipartUploadsPaginator(e, &awss3.ListMultipartUploadsInput{Bucket: testBucket, Delimiter: aws.String("/"), MaxUploads: aws.Int32(1)})
	for paginator.HasMorePages() {
		page, err := paginator.NextPage(t.Context())
		require.NoError(t, err)
		for _, entry := range page.Uploads {
			actual = append(actual, *entry.Key)
		}
		for _, entry := range page.CommonPrefixes {
			actual = append(actual, *entry.Prefix)
		}
	}
	if expected := []string{"a", "a", "ab", "b", "dir/", "z"}; !slices.Equal(actual, expected) {
		t.Fatalf("uploads = %q, expected %q", actual, expected)
	}
}

func TestCompletionOfTheLargestPartCount(t *testing.T) {
	e := startEndpoint(t)
	u := e.createUpload("key", "", "")
	first := e.uploadPart(u, 1, objecttest.GenerateBytes(6, minPartSize))
	info, err := e.store.Stat(t.Context(), getPartKey(*u.UploadId, 1))
	require.NoError(t, err)
	// The other parts share the blocks of the first, and are stored in one commit.
	parts, transaction := []types.CompletedPart{first}, clientcore.Transaction{WallTime: info.ChangeTime}
	for number := 2; number <= maxPartNumber; number++ {
		value := clientcore.CopyOf(getPartKey(*u.UploadId, 1), info)
		transaction.Mutations = append(transaction.Mutations, clientcore.Put(getPartKey(*u.UploadId, number), value).WithAttributes(info.Attributes, 0))
		parts = append(parts, types.CompletedPart{PartNumber: aws.Int32(int32(number)), ETag: first.ETag})
	}
	_, err = e.store.Commit(t.Context(), transaction)
	require.NoError(t, err)
	_, err = e.CompleteMultipartUpload(t.Context(), newCompleteInput(u, parts...))
	require.NoError(t, err)
	e.requireContent(&awss3.GetObjectInput{Key: u.Key, PartNumber: aws.Int32(maxPartNumber)}, objecttest.GenerateBytes(6, minPartSize))
	e.requireStoreKeys(partPrefix)
}

func TestOnlyIdleUploadsExpire(t *testing.T) {
	t.Parallel()
	e := startEndpointWith(t, clienttest.Options{}, Config{UploadLifetime: 2 * time.Second})
	uploadIDs := make(map[string]*string)
	uploadPart := func(key string) error {
		_, err := e.UploadPart(t.Context(), &awss3.UploadPartInput{Bucket: testBucket, Key: &key, UploadId: uploadIDs[key], PartNumber: aws.Int32(1), Body: strings.NewReader(key)})
		return err
	}
	for _, key := range []string{"active", "abandoned"} {
		created, err := e.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: testBucket, Key: &key})
		require.NoError(t, err)
		uploadIDs[key] = created.UploadId
		require.NoError(t, uploadPart(key))
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		require.NoError(t, uploadPart("active"))
		listed, err := e.ListMultipartUploads(t.Context(), &awss3.ListMultipartUploadsInput{Bucket: testBucket})
		require.NoError(t, err)
		if len(listed.Uploads) == 1 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%d uploads are left after a minute, expected 1", len(listed.Uploads))
		}
	}
	requireErrorCode(t, uploadPart("abandoned"), "NoSuchUpload")
	e.requireStoreKeys(partPrefix, *uploadIDs["active"]+".00001")
}

func TestPartsOfACompletedObjectKeepTheirSizesAndChecksums(t *testing.T) {
	e, key := startEndpoint(t), aws.String("key")
	created, err := e.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: testBucket, Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32})
	require.NoError(t, err)
	contents := [][]byte{objecttest.GenerateBytes(1, minPartSize), objecttest.GenerateBytes(2, minPartSize), objecttest.GenerateBytes(3, 100)}
	var parts []types.CompletedPart
	for index, content := range contents {
		number := aws.Int32(int32(index + 1))
		output, err := e.UploadPart(t.Context(), &awss3.UploadPartInput{Bucket: testBucket, Key: key, UploadId: created.UploadId, PartNumber: number, Body: bytes.NewReader(content)})
		require.NoError(t, err)
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32})
	}
	_, err = e.CompleteMultipartUpload(t.Context(), &awss3.CompleteMultipartUploadInput{
		Bucket: testBucket, Key: key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
	input := &awss3.GetObjectAttributesInput{Bucket: testBucket, Key: key, MaxParts: aws.Int32(1), ObjectAttributes: types.ObjectAttributesEtag.Values()}
	for index, part := range parts {
		output, err := e.GetObjectAttributes(t.Context(), input)
		require.NoError(t, err)
		actual := output.ObjectParts.Parts[0]
		if *actual.Size != int64(len(contents[index])) || *actual.ChecksumCRC32 != *part.ChecksumCRC32 || *output.ObjectParts.IsTruncated != (index < 2) {
			t.Errorf("part %d has size %d and checksum %s, expected %d and %s", *part.PartNumber, *actual.Size, *actual.ChecksumCRC32, len(contents[index]), *part.ChecksumCRC32)
		}
		input.PartNumberMarker = output.ObjectParts.NextPartNumberMarker
		if read := e.requireContent(&awss3.GetObjectInput{Key: key, PartNumber: part.PartNumber}, contents[index]); aws.ToString(read.ChecksumCRC32) != *part.ChecksumCRC32 {
			t.Errorf("GetObject of part %d has checksum %q, expected %q", *part.PartNumber, aws.ToString(read.ChecksumCRC32), *part.ChecksumCRC32)
		}
	}
	_, err = e.store.Apply(t.Context(), clientcore.Patch("bucket/key", 0, clientcore.Bytes([]byte("x"))))
	require.NoError(t, err)
	if output, err := e.GetObjectAttributes(t.Context(), input); err != nil || output.ObjectParts != nil || output.Checksum != nil {
		t.Errorf("GetObjectAttributes after a patch = %+v, %v; expected neither parts nor a checksum", output, err)
	}
}
