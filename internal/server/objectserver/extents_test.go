package objectserver

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestReadOfDenseExtentsWaitsForOtherSuchReads(t *testing.T) {
	const size = 64 << 10
	metadata := objecttest.NewMetadata()
	s := &Server{config: Config{Metadata: metadata}, denseReaders: semaphore.NewWeighted(1)}
	transaction := s.newTransaction()
	transaction.Mutations = []object.Mutation{{Key: "key", Value: slices.Repeat(object.Value{{Length: 1}}, size)}}
	_, err := metadata.Submit(t.Context(), transaction)
	require.NoError(t, err)
	record, err := metadata.Peek(t.Context(), "key")
	require.NoError(t, err)

	holder := extentReader{server: s, allowance: getExtentAllowance(size)}
	value, err := object.ReadExtents(t.Context(), &holder, "key", record, 0, size)
	require.NoError(t, err)
	require.Len(t, value, size)

	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	call := new(readCall)
	call.request.Reads, call.reply.Results = []clientwire.Read{{Key: "key", Length: size}}, make([]clientwire.Result, 1)
	require.ErrorIs(t, s.fillResult(ctx, call, 0, record), object.ErrOverloaded)
	short := extentReader{server: s, allowance: getExtentAllowance(8)}
	_, err = object.ReadExtents(t.Context(), &short, "key", record, 0, 8)
	require.NoError(t, err)
	holder.release()
	require.True(t, s.denseReaders.TryAcquire(1))
}
