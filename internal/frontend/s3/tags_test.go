package s3

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// getTags returns the tags of key as a URL query.
func (e *endpoint) getTags(key string) string {
	e.t.Helper()
	output, err := e.GetObjectTagging(e.t.Context(), &awss3.GetObjectTaggingInput{Bucket: testBucket, Key: &key})
	require.NoError(e.t, err)
	tags := make(url.Values)
	for _, tag := range output.TagSet {
		tags.Add(*tag.Key, *tag.Value)
	}
	return tags.Encode()
}

func newTaggingInput(key, name, value string) *awss3.PutObjectTaggingInput {
	return &awss3.PutObjectTaggingInput{Bucket: testBucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: &name, Value: &value}}}}
}

func TestTagsFollowPutsCopiesAndUploads(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	const put, tags = http.MethodPut, "a+b=%3C%26%C3%A9&empty="
	newCopy := func(key string, expectedStatus int, headers ...string) requestCase {
		return requestCase{put, "/bucket/" + key, "", append(headers, copySourceHeader, "bucket/source"), expectedStatus, ""}
	}
	e.checkRequests(
		requestCase{put, "/bucket/source", "content", []string{taggingHeader, "empty&a%20b=%3C%26%C3%A9"}, 200, ""},
		newCopy("copied", 200), newCopy("new-metadata", 200, "X-Amz-Metadata-Directive", "REPLACE"),
		newCopy("replaced", 200, taggingDirectiveHeader, "REPLACE", taggingHeader, "new=1"), newCopy("cleared", 200, taggingDirectiveHeader, "REPLACE"),
		newCopy("ignored", 400, taggingHeader, "new=1"), newCopy("overwritten", 200), requestCase{put, "/bucket/overwritten", "", nil, 200, ""},
		newCopy("deleted", 200), requestCase{http.MethodDelete, "/bucket/deleted?tagging", "", nil, 204, ""},
	)
	upload, err := e.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: testBucket, Key: new("multipart"), Tagging: new(tags)})
	require.NoError(t, err)
	partResponse, _ := e.sendSigned(put, "/bucket/multipart?partNumber=1&uploadId="+*upload.UploadId, "content")
	parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + partResponse.Header.Get("ETag") + "</ETag></Part></CompleteMultipartUpload>"
	e.checkRequests(requestCase{http.MethodPost, "/bucket/multipart?uploadId=" + *upload.UploadId, parts, nil, 200, ""})
	for key, expected := range map[string]string{
		"source": tags, "copied": tags, "new-metadata": tags, "multipart": tags, "replaced": "new=1", "cleared": "", "overwritten": "", "deleted": "",
	} {
		require.Equal(t, expected, e.getTags(key), key)
	}
	require.EqualValues(t, 2, *e.requireContent(&awss3.GetObjectInput{Key: new("source")}, []byte("content")).TagCount)
}

func TestChangeOfTagsKeepsTheValidatorsUntilTheContentChanges(t *testing.T) {
	e, ctx := startEndpoint(t), t.Context()
	input := newPutInput("object", "content")
	input.Metadata, input.ContentEncoding = map[string]string{"md5chksum": "digest"}, new("identity")
	_, err := e.PutObject(ctx, input)
	require.NoError(t, err)
	_, err = e.store.PutBytes(ctx, "bucket/file.txt", []byte("content"))
	require.NoError(t, err)
	for _, key := range []string{"object", "file.txt"} {
		before, _ := e.sendSigned(http.MethodHead, "/bucket/"+key, "", checksumModeHeader, "ENABLED")
		// A later wall time stands for a change of the tags in another second.
		info, err := e.store.Stat(ctx, "bucket/"+key)
		require.NoError(t, err)
		_, err = e.store.Commit(ctx, s3record.NewTagsTransaction("bucket/"+key, &info, "first=1", info.ChangeTime+int64(time.Hour)))
		require.NoError(t, err)
		_, err = e.PutObjectTagging(ctx, newTaggingInput(key, "second", "2"))
		require.NoError(t, err)
		require.Equal(t, "second=2", e.getTags(key))
		after, _ := e.sendSigned(http.MethodHead, "/bucket/"+key, "", checksumModeHeader, "ENABLED")
		for _, name := range []string{"Date", "X-Amz-Request-Id", "X-Amz-Tagging-Count", TierHeader} {
			delete(before.Header, name)
			delete(after.Header, name)
		}
		require.Equal(t, before.Header, after.Header, key)
		page, err := e.ListObjectsV2(ctx, &awss3.ListObjectsV2Input{Bucket: testBucket, Prefix: &key})
		require.NoError(t, err)
		require.Equal(t, before.Header.Get("ETag"), *page.Contents[0].ETag, key)
		require.Equal(t, before.Header.Get("Last-Modified"), page.Contents[0].LastModified.Format(http.TimeFormat), key)
		_, err = e.store.Commit(ctx, clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Append("bucket/"+key, clientcore.Bytes([]byte("!")))}})
		require.NoError(t, err)
		require.NotEqual(t, before.Header.Get("ETag"), *e.headObject(key).ETag, key)
		require.Empty(t, e.headObject(key).Metadata, key)
	}
}

func TestInvalidOrUnauthorizedTagsChangeNothing(t *testing.T) {
	e := startEndpoint(t)
	const put = http.MethodPut
	longest := strings.Repeat("k", maxTagKeyLength) + "=" + strings.Repeat("%C3%A9", maxTagValueLength)
	e.checkRequests(requestCase{put, "/bucket/key", "", []string{taggingHeader, longest}, 200, ""})
	for _, tags := range []string{"k" + longest, longest + "v", "=1", "a=1&a=2", "aws:a=1", "a=%0A", "a=%FF", "a&b&c&d&e&f&g&h&i&j&k", "a=%zz"} {
		e.checkRequests(requestCase{put, "/bucket/key", "", []string{taggingHeader, tags}, 400, ""})
	}
	for _, body := range []string{"", "<Tagging/>", "<Other><TagSet/></Other>", "<Tagging><TagSet><Key>a</Key></TagSet></Tagging>"} {
		e.checkRequests(requestCase{put, "/bucket/key?tagging", body, nil, 400, "MalformedXML"})
	}
	e.checkRequests(requestCase{put, "/bucket/absent?tagging", "<Tagging><TagSet/></Tagging>", nil, 404, "NoSuchKey"})
	for _, access := range []clientcore.Access{{IsReadOnly: true}, {Prefix: "bucket/other/"}} {
		_, limited := e.createKey(access)
		_, err := limited.PutObjectTagging(t.Context(), newTaggingInput("key", "a", "1"))
		requireErrorCode(t, err, "AccessDenied")
	}
	require.Equal(t, longest, e.getTags("key"))
}

func TestTagsAreRefusedUntilTheUpgradeIsFinalized(t *testing.T) {
	e := startEndpointWith(t, clienttest.Options{ClusterVersion: protocol.V5}, Config{})
	const put, refusal = http.MethodPut, "InvalidArgument"
	e.checkRequests(
		requestCase{put, "/bucket/key", "", nil, 200, ""},
		requestCase{put, "/bucket/copy", "", []string{copySourceHeader, "bucket/key"}, 200, ""},
		requestCase{put, "/bucket/key", "", []string{taggingHeader, "a=1"}, 400, refusal},
		requestCase{http.MethodPost, "/bucket/key?uploads", "", []string{taggingHeader, "a=1"}, 400, refusal},
		requestCase{put, "/bucket/key?tagging", "<Tagging><TagSet><Tag><Key>a</Key></Tag></TagSet></Tagging>", nil, 400, refusal},
	)
	require.Empty(t, e.getTags("key"))
}
