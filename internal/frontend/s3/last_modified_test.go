package s3

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// stalledMetadata delays each transaction that puts bucket/key, and records when the last delay ended.
type stalledMetadata struct {
	object.Metadata
	resumeTime *atomic.Int64
}

func (m stalledMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if len(transaction.Mutations) > 0 && transaction.Mutations[0].Key == "bucket/key" && transaction.Mutations[0].Kind == object.Put {
		time.Sleep(lastModifiedResolution)
		m.resumeTime.Store(time.Now().Unix())
	}
	return m.Metadata.Submit(ctx, transaction)
}

func startStalledEndpoint(t *testing.T, version protocol.Version) (_ *endpoint, resumeTime *atomic.Int64) {
	t.Parallel()
	resumeTime = new(atomic.Int64)
	return startEndpointWith(t, clienttest.Options{ClusterVersion: version, WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return stalledMetadata{metadata, resumeTime}
	}}, Config{}), resumeTime
}

func TestDelayedPutHasTheTimeOfItsCommit(t *testing.T) {
	for _, version := range []protocol.Version{protocol.First, protocol.V5} {
		t.Run(fmt.Sprint("cluster version ", version), func(t *testing.T) {
			e, resumeTime := startStalledEndpoint(t, version)
			put, err := e.PutObject(t.Context(), newPutInput("key", "sold"))
			require.NoError(t, err)
			head := e.headObject("key")
			require.GreaterOrEqual(t, head.LastModified.Unix(), resumeTime.Load())
			require.Equal(t, aws.ToString(put.ETag), aws.ToString(head.ETag))

			e.putObjects("source")
			copied, err := e.CopyObject(t.Context(), &awss3.CopyObjectInput{Bucket: testBucket, Key: aws.String("key"), CopySource: aws.String("bucket/source")})
			require.NoError(t, err)
			require.Equal(t, e.headObject("key").LastModified.Unix(), copied.CopyObjectResult.LastModified.Unix())
		})
	}
}

func TestDelayedWriteOfOtherInterfaceHasTheTimeOfItsCommit(t *testing.T) {
	e, resumeTime := startStalledEndpoint(t, protocol.V5)
	_, err := e.store.PutBytes(t.Context(), "bucket/key", nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, e.headObject("key").LastModified.Unix(), resumeTime.Load())
}

func TestDelayedWriteIsModifiedSinceADateBeforeItsCommit(t *testing.T) {
	t.Parallel()
	e, start := startEndpointWith(t, clienttest.Options{ClusterVersion: protocol.First}, Config{}), time.Now().Add(-6*time.Second)
	mutations := []clientcore.Mutation{clientcore.Put("bucket/key", clientcore.Value{})}
	_, err := e.store.Commit(t.Context(), clientcore.Transaction{WallTime: start.UnixNano(), Mutations: mutations})
	require.NoError(t, err)
	for offset, expected := range map[time.Duration]int{0: http.StatusNotModified, 3 * time.Second: http.StatusOK, time.Hour: http.StatusNotModified} {
		date := start.Add(offset).UTC().Format(http.TimeFormat)
		requireResponse(t, e.newSignedRequest(http.MethodGet, "/bucket/key", emptySHA256, nil, "If-Modified-Since", date), expected, "")
	}
}
