package clientcore_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestRangeAfterPatchConditionsOnlyOnItsBytes(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	sellSeat := func(offset int64) clientcore.Mutation {
		return clientcore.Patch("seats", offset, clientcore.Bytes([]byte("x")))
	}
	for name, testCase := range map[string]struct {
		otherOffset int64
		useInfo     func(*clientcore.Tx, clientcore.Info)
		expected    error
	}{
		"other range": {otherOffset: 100},
		"same range":  {otherOffset: 11, expected: clientcore.ErrConflict},
		"condition on the version": {100, func(tx *clientcore.Tx, info clientcore.Info) {
			tx.Require(clientcore.IfVersion("seats", info.Version))
		}, clientcore.ErrConflict},
		"copy": {100, func(tx *clientcore.Tx, info clientcore.Info) {
			tx.Apply(clientcore.Put("copy", clientcore.CopyOf("seats", info)))
		}, clientcore.ErrConflict},
	} {
		require.NoError(t, getError(store.Apply(ctx, clientcore.Put("seats", clientcore.Zeros(3<<30)))))
		tx := store.Begin()
		tx.Apply(sellSeat(10))
		seats, err := tx.GetRange(ctx, "seats", 9, 3)
		require.NoError(t, err, name)
		require.Equal(t, "\x00x\x00", string(seats.Data), name)
		if testCase.useInfo != nil {
			testCase.useInfo(tx, seats.Info)
		}
		require.NoError(t, getError(store.Apply(ctx, sellSeat(testCase.otherOffset))))
		require.ErrorIs(t, getError(tx.Commit(ctx)), testCase.expected, name)
	}
}

func TestRangeAndCopyOfOwnWritesMatchTheCommit(t *testing.T) {
	store, ctx, random := clienttest.New(t), t.Context(), rand.New(rand.NewPCG(1, 2))
	generateValue := func(maxSize int) clientcore.Value {
		return clientcore.Bytes(objecttest.GenerateBytes(byte(random.Uint64()), random.IntN(maxSize)))
	}
	for round := range 500 {
		require.NoError(t, getError(store.Apply(ctx, clientcore.Put("key", generateValue(40)))))
		tx := store.Begin()
		for range 1 + random.IntN(4) {
			tx.Apply([]clientcore.Mutation{
				clientcore.Patch("key", random.Int64N(50), generateValue(8)), clientcore.Patch("key", random.Int64N(20), generateValue(8)),
				clientcore.Append("key", generateValue(8)), clientcore.Truncate("key", random.Int64N(50)), clientcore.Put("key", generateValue(40)),
			}[random.IntN(5)])
		}
		offset, length := random.Int64N(40), random.Int64N(30)
		actual, err := tx.GetRange(ctx, "key", offset, length)
		require.NoError(t, err)
		reader := store.NewReader(ctx, actual)
		streamed, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, reader.Close()))
		tx.Apply(clientcore.Put("copy", clientcore.CopyOf("key", actual.Info)))
		require.NoError(t, getError(tx.Commit(ctx)))
		objects, err := store.ReadMany(ctx, clientcore.ReadRequest{Key: "key", Offset: offset, Length: length},
			clientcore.ReadRequest{Key: "key", Length: clientcore.ToEnd}, clientcore.ReadRequest{Key: "copy", Length: clientcore.ToEnd})
		require.NoError(t, err)
		require.Equal(t, string(objects[0].Data), string(actual.Data), "round %d", round)
		require.Equal(t, string(objects[1].Data), string(objects[2].Data), "round %d", round)
		require.Equal(t, string(objects[1].Data), string(streamed), "round %d", round)
	}
}

func TestRangesAfterPatchStayWithinTransactionLimits(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	const rangeLength, rangeCount = 64 << 10, 160
	for _, hasOtherWriter := range []bool{false, true} {
		require.NoError(t, getError(store.Apply(ctx, clientcore.Put("key", clientcore.Zeros(rangeLength*rangeCount)))))
		tx := store.Begin()
		tx.Apply(clientcore.Patch("key", 0, clientcore.Bytes([]byte("x"))))
		for index := range int64(rangeCount) {
			require.NoError(t, getError(tx.GetRange(ctx, "key", index*rangeLength, rangeLength)))
		}
		var expected error
		if hasOtherWriter {
			expected = clientcore.ErrConflict
			require.NoError(t, getError(store.Apply(ctx, clientcore.Patch("key", rangeLength*rangeCount-1, clientcore.Bytes([]byte("y"))))))
		}
		require.ErrorIs(t, getError(tx.Commit(ctx)), expected)
	}
}
