package s3

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// barrierMetadata delays the lookups under bucket/barrier/ until remainingCount of them have started, and fails them after a timeout.
type barrierMetadata struct {
	object.Metadata
	remainingCount *atomic.Int32
	allStarted     chan struct{}
}

func (barrierMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m barrierMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	if !strings.HasPrefix(request.Key, "bucket/barrier/") {
		m.Metadata.StartLookup(request, done)
		return
	}
	if m.remainingCount.Add(-1) == 0 {
		close(m.allStarted)
	}
	go func() {
		select {
		case <-m.allStarted:
			m.Metadata.StartLookup(request, done)
		case <-time.After(5 * time.Second):
			done(object.LookupResult{}, object.ErrInvalid)
		}
	}()
}

func TestDeleteObjectsReadsKeysInBatches(t *testing.T) {
	t.Parallel()
	const keyCount = 32
	var remainingCount atomic.Int32
	remainingCount.Store(keyCount)
	allStarted := make(chan struct{})
	e := startEndpointWith(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return barrierMetadata{metadata, &remainingCount, allStarted}
	}}, Config{})
	var objects []types.ObjectIdentifier
	for index := range keyCount {
		objects = append(objects, types.ObjectIdentifier{Key: aws.String(fmt.Sprint("barrier/", index)), ETag: aws.String("*")})
	}
	output, err := e.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{Bucket: testBucket, Delete: &types.Delete{Objects: objects}})
	require.NoError(t, err)
	require.Len(t, output.Errors, keyCount)
}

func TestDeleteObjectsChecksEachKeyAgainstItsOwnObject(t *testing.T) {
	e := startEndpoint(t)
	var objects []types.ObjectIdentifier
	var puts []clientcore.Mutation
	var mismatchedKeys, failedKeys []string
	for index := range 200 {
		identifier := types.ObjectIdentifier{Key: aws.String(fmt.Sprintf("%03d", index))}
		puts = append(puts, clientcore.Put("bucket/"+*identifier.Key, clientcore.Zeros(int64(index))))
		switch index % 3 {
		case 1:
			identifier.Size = aws.Int64(int64(index))
		case 2:
			identifier.Size, mismatchedKeys = aws.Int64(int64(index-1)), append(mismatchedKeys, *identifier.Key)
		}
		objects = append(objects, identifier)
	}
	_, err := e.store.Apply(t.Context(), puts...)
	require.NoError(t, err)
	output, err := e.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{Bucket: testBucket, Delete: &types.Delete{Objects: objects}})
	require.NoError(t, err)
	for _, failure := range output.Errors {
		failedKeys = append(failedKeys, *failure.Key)
	}
	require.Equal(t, mismatchedKeys, failedKeys)
	e.requireStoreKeys("bucket/", mismatchedKeys...)
}

// lookupRecordingMetadata stores the last key under bucket/ that was looked up, apart from directories.
type lookupRecordingMetadata struct {
	object.Metadata
	lastKey *atomic.Value
}

func (lookupRecordingMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m lookupRecordingMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	if strings.HasPrefix(request.Key, "bucket/") && !object.IsDirectory(request.Key) {
		m.lastKey.Store(request.Key)
	}
	m.Metadata.StartLookup(request, done)
}

func TestDeleteObjectsRereadsConflictingKeyLast(t *testing.T) {
	t.Parallel()
	var writer atomic.Pointer[clientcore.Client]
	var lastKey atomic.Value
	e := startEndpointWith(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return lookupRecordingMetadata{racingMetadata{metadata, &writer}, &lastKey}
	}}, Config{})
	objects := make([]types.ObjectIdentifier, 3*deletionBatchSize)
	for index := range objects {
		objects[index] = types.ObjectIdentifier{Key: aws.String(fmt.Sprint(index)), ETag: aws.String("mismatch")}
	}
	objects[deletionBatchSize-1].Key = aws.String("first")
	writer.Store(e.cluster.NewClient(t, 1))
	output, err := e.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{Bucket: testBucket, Delete: &types.Delete{Objects: objects}})
	require.NoError(t, err)
	require.Len(t, output.Errors, len(objects))
	require.Equal(t, "PreconditionFailed", *output.Errors[deletionBatchSize-1].Code)
	require.Equal(t, "bucket/first", lastKey.Load())
}
