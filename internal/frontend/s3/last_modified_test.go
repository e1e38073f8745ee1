package s3

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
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

func startStalledEndpoint(t *testing.T) (_ *endpoint, resumeTime *atomic.Int64) {
	t.Parallel()
	resumeTime = new(atomic.Int64)
	return startEndpointWith(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return stalledMetadata{metadata, resumeTime}
	}}, Config{}), resumeTime
}

func TestDelayedPutHasTheTimeOfItsCommit(t *testing.T) {
	e, resumeTime := startStalledEndpoint(t)
	put, err := e.PutObject(t.Context(), newPutInput("key", "sold"))
	require.NoError(t, err)
	head := e.headObject("key")
	require.GreaterOrEqual(t, head.LastModified.Unix(), resumeTime.Load())
	require.Equal(t, aws.ToString(put.ETag), aws.ToString(head.ETag))
}

func TestDelayedWriteOfOtherInterfaceHasTheTimeOfItsCommit(t *testing.T) {
	e, resumeTime := startStalledEndpoint(t)
	_, err := e.store.PutBytes(t.Context(), "bucket/key", nil)
	require.NoError(t, err)
	actual := e.headObject("key").LastModified.Unix()
	expectedfailure.Run(t, "Last-Modified goes back", func(t require.TestingT) { require.GreaterOrEqual(t, actual, resumeTime.Load()) })
}

func TestDelayedWriteIsModifiedSinceADateBeforeItsCommit(t *testing.T) {
	e, start := startEndpoint(t), time.Now().Add(-6*time.Second)
	mutations := []clientcore.Mutation{clientcore.Put("bucket/key", clientcore.Value{})}
	_, err := e.store.Commit(t.Context(), clientcore.Transaction{WallTime: start.UnixNano(), Mutations: mutations})
	require.NoError(t, err)
	for offset, expected := range map[time.Duration]int{0: http.StatusNotModified, 3 * time.Second: http.StatusOK, time.Hour: http.StatusNotModified} {
		date := start.Add(offset).UTC().Format(http.TimeFormat)
		requireResponse(t, e.newSignedRequest(http.MethodGet, "/bucket/key", emptySHA256, nil, "If-Modified-Since", date), expected, "")
	}
}
