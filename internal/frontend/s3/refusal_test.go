package s3

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestNoAttemptAppliesAfterARefusal(t *testing.T) {
	e := startEndpoint(t)
	requireRefusal := func(method, header, value string) {
		request := e.newSignedRequest(method, "/bucket/key", emptySHA256, nil, invocationHeader, "id", header, value)
		requireResponse(t, request, http.StatusPreconditionFailed, "PreconditionFailed")
	}
	e.putObjects("key")
	requireRefusal(http.MethodPut, "If-None-Match", "*")
	requireRefusal(http.MethodDelete, "If-Match", computeETag(nil))

	// Each condition holds when the delayed attempt arrives.
	e.deleteObject("key")
	requireRefusal(http.MethodPut, "If-None-Match", "*")
	_, err := e.PutObject(t.Context(), newPutInput("key", ""))
	require.NoError(t, err)
	requireRefusal(http.MethodDelete, "If-Match", computeETag(nil))
	e.headObject("key")
}

// racingMetadata lets writer, if set, create bucket/first before the next transaction.
type racingMetadata struct {
	object.Metadata
	writer *atomic.Pointer[clientcore.Client]
}

func (m racingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if writer := m.writer.Swap(nil); writer != nil {
		if _, err := writer.PutBytes(ctx, "bucket/first", nil); err != nil {
			return object.Outcome{}, err
		}
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestDeleteObjectsValidatesTheKeysThatItKeeps(t *testing.T) {
	t.Parallel()
	var writer atomic.Pointer[clientcore.Client]
	e := startEndpointWith(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return racingMetadata{metadata, &writer}
	}}, Config{})
	e.putObjects("second")
	writer.Store(e.cluster.NewClient(t, 1))
	output, err := e.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{Bucket: testBucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: aws.String("first"), ETag: aws.String("*")}, {Key: aws.String("second"), ETag: aws.String("*")},
	}}})
	require.NoError(t, err)
	require.Empty(t, output.Errors)
}

func FuzzRefusalReceipt(f *testing.F) {
	codectest.FuzzMessage(f, refusalReceipt{codeNoSuchKey, "message"})
}
