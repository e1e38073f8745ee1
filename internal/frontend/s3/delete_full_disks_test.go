package s3

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// fullDiskMetadata refuses the transactions that need space while isFull is set.
type fullDiskMetadata struct {
	object.Metadata
	isFull *atomic.Bool
}

func (m fullDiskMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if m.isFull.Load() && transaction.GetSpaceUse() != object.AddsNothing {
		return object.Outcome{}, object.ErrNoSpace
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestDirectoryWithModeIsDeletedOnFullDisks(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	e := startEndpointWith(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return fullDiskMetadata{metadata, &isFull}
	}}, Config{})
	_, err := e.store.Apply(t.Context(), clientcore.Put("bucket/directory/", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40755}, 0))
	require.NoError(t, err)
	e.putObjects("directory/file")
	isFull.Store(true)
	e.deleteObject("directory/file")
	_, err = e.DeleteObject(t.Context(), &awss3.DeleteObjectInput{Bucket: testBucket, Key: aws.String("directory/")})
	require.NoError(t, err)
	_, err = e.store.Stat(t.Context(), "bucket/directory/")
	require.ErrorIs(t, err, clientcore.ErrNotFound)
}

func TestClientDeleteKeepsDirectoryDeletedForS3(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	e := startEndpointWith(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return fullDiskMetadata{metadata, &isFull}
	}}, Config{})
	for _, name := range []string{"delete", "delete on full disks", "put and delete", "move"} {
		key := "bucket/" + name + "/"
		isFull.Store(false)
		_, err := e.store.Apply(t.Context(), clientcore.Put(key, clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40700}, 0))
		require.NoError(t, err)
		e.putObjects(name + "/file")
		e.deleteObject(name + "/")
		info, err := e.store.Stat(t.Context(), key)
		require.NoError(t, err)
		mutations := []clientcore.Mutation{clientcore.Delete(key).WithDirectoryCheck()}
		switch name {
		case "delete on full disks":
			isFull.Store(true)
		case "put and delete":
			mutations = []clientcore.Mutation{clientcore.Put(key, clientcore.Value{}), mutations[0]}
		case "move":
			mutations = clientcore.Move(key, "bucket/destination/", info)
			mutations[0] = mutations[0].WithDirectoryCheck()
		}
		_, err = e.store.Apply(t.Context(), mutations...)
		require.NoError(t, err, name)
		kept, err := e.store.Stat(t.Context(), key)
		require.NoError(t, err, name)
		require.Equal(t, info.Mode, kept.Mode, name)
		_, err = e.HeadObject(t.Context(), &awss3.HeadObjectInput{Bucket: testBucket, Key: aws.String(name + "/")})
		require.Equal(t, "NotFound", getErrorCode(err), name)
	}
}
