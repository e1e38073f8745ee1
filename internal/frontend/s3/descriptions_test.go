package s3

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

func TestDescriptionsChangeWithTheContent(t *testing.T) {
	e := startEndpoint(t)
	input := newPutInput("old", "free")
	input.Metadata, input.ContentEncoding = map[string]string{"mtime": "1", "sha256": "old", "modified-by": "Ada"}, aws.String("gzip")
	_, err := e.PutObject(t.Context(), input)
	require.NoError(t, err)
	_, err = e.store.Rename(t.Context(), "bucket/old", "bucket/key")
	require.NoError(t, err)
	require.Equal(t, input.Metadata, e.headObject("key").Metadata)
	require.Equal(t, input.ContentEncoding, e.headObject("key").ContentEncoding)

	// The write keeps the size and the modification time, and updates one description.
	info, err := e.store.Stat(t.Context(), "bucket/key")
	require.NoError(t, err)
	attributes := clientcore.Attributes{ModifyTime: info.ModifyTime, Extended: []clientcore.ExtendedAttribute{{Name: "user.sha256", Value: "new"}}}
	_, err = e.store.Apply(t.Context(), clientcore.Patch("bucket/key", 0, clientcore.Bytes([]byte("sold"))).WithAttributes(attributes, clientcore.SetModifyTime))
	require.NoError(t, err)
	_, err = e.CopyObject(t.Context(), &awss3.CopyObjectInput{Bucket: testBucket, Key: aws.String("copy"), CopySource: aws.String("bucket/key")})
	require.NoError(t, err)
	for _, key := range []string{"key", "copy"} {
		require.Equal(t, map[string]string{"sha256": "new", "modified-by": "Ada"}, e.headObject(key).Metadata)
		require.Nil(t, e.headObject(key).ContentEncoding)
	}
}

func TestContentRecordOfFormat1(t *testing.T) {
	// The record has changeTime 1 and the ETag "e".
	record := clientcore.ExtendedAttribute{Name: s3record.AttributeName, Value: "\x01\x02\x01e\x00\x00\x00\x00"}
	info := clientcore.Info{Attributes: clientcore.Attributes{
		ModifyTime: 1, ChangeTime: 1, Extended: []clientcore.ExtendedAttribute{record, {Name: "user.md5chksum"}},
	}}
	require.Equal(t, "e", s3record.GetRecord(&info).ETag)
	info.ChangeTime = 2
	require.Equal(t, info.Extended, s3record.GetCurrentAttributes(&info))
	info.ModifyTime = 2
	require.Equal(t, info.Extended[:1], s3record.GetCurrentAttributes(&info))
}

func TestEncodingOfFormat1OutlastsTouch(t *testing.T) {
	record := clientcore.ExtendedAttribute{Name: s3record.AttributeName, Value: "\x01\x02\x01e\x00\x00\x00\x00"}
	touched := clientcore.Info{Attributes: clientcore.Attributes{
		ModifyTime: 2, ChangeTime: 2, Extended: []clientcore.ExtendedAttribute{record, {Name: s3record.EncodingAttributeName, Value: "gzip"}},
	}}
	require.Equal(t, touched.Extended, s3record.GetCurrentAttributes(&touched))
}

func TestCopiedSyncStateIsOmitted(t *testing.T) {
	e := startEndpoint(t)
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{
		{Name: "user.author", Value: "Ada"}, {Name: "user.md5chksum", Value: "old"}, {Name: "user.mtime", Value: "1"},
	}}
	_, err := e.store.Apply(t.Context(), clientcore.Put("bucket/copy", clientcore.Bytes([]byte("edited"))).WithAttributes(attributes, 0))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"author": "Ada"}, e.headObject("copy").Metadata)
}

func TestDescriptionsOfCopiedDirectoryOutlastItsNewTime(t *testing.T) {
	e := startEndpoint(t)
	input := newPutInput("source/", "")
	input.Metadata = map[string]string{"mtime": "1"}
	_, err := e.PutObject(t.Context(), input)
	require.NoError(t, err)
	_, err = e.store.Copy(t.Context(), "bucket/source/", "bucket/copy/")
	require.NoError(t, err)
	info, err := e.store.Stat(t.Context(), "bucket/copy/")
	require.NoError(t, err)
	mutations := []clientcore.Mutation{s3record.NewModifyTimeMutation("bucket/copy/", &info.Attributes, 2, 3)}
	_, err = e.store.Commit(t.Context(), clientcore.Transaction{Mutations: mutations, WallTime: 3})
	require.NoError(t, err)
	require.Equal(t, input.Metadata, e.headObject("copy/").Metadata)
}
