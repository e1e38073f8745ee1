package clientcore_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestFragmentedObjectThroughEveryKindOfRead(t *testing.T) {
	const size, patchCount = 3 << 20, 20000
	cluster := clienttest.Start(t, clienttest.Options{})
	// With the race detector, reading the replaced version can take longer than the default.
	cluster.Metadata.Retention = time.Hour
	c, ctx := cluster.NewClient(t, 0), t.Context()
	expected := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	_, err := c.PutBytes(ctx, "source", bytes.Clone(expected))
	require.NoError(t, err)
	var patches []clientcore.Mutation
	for offset := 0; offset < size-8; offset += size / patchCount {
		data := fmt.Append(nil, offset)
		copy(expected[offset:], data)
		patches = append(patches, clientcore.Patch("source", int64(offset), clientcore.Bytes(data)))
	}
	_, err = c.Apply(ctx, patches...)
	require.NoError(t, err)
	_, err = c.Rename(ctx, "source", "key")
	require.NoError(t, err)

	for _, length := range []int64{1, 4096, size - 999} {
		result, err := c.GetRange(ctx, "key", 999, length)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected[999:999+length], result.Data), "GetRange of %d bytes", length)
	}
	pinned, err := c.Read(ctx, clientcore.ReadRequest{Key: "key", Pin: true})
	require.NoError(t, err)
	lazy, err := c.Read(ctx, clientcore.ReadRequest{Key: "key", Pin: true, IsPinLazy: true})
	require.NoError(t, err)
	require.Zero(t, lazy.GetMemorySize())
	opened, err := c.OpenReader(ctx, "key")
	require.NoError(t, err)

	_, err = c.Commit(ctx, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfBytes("key", 1<<20, expected[1<<20:][:5000])},
		Mutations:  []clientcore.Mutation{clientcore.Put("key", clientcore.Bytes([]byte("replaced")))},
	})
	require.NoError(t, err)
	requireOldContent := func(reader *clientcore.Reader) {
		part := make([]byte, 1000)
		_, err = reader.ReadAt(part, 2<<20)
		require.NoError(t, err)
		require.Equal(t, expected[2<<20:][:1000], part)
		whole, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, whole), "content of the replaced version")
		require.NoError(t, reader.Close())
	}
	requireOldContent(c.NewReader(ctx, lazy))
	held := c.NewReader(ctx, lazy)
	require.NoError(t, held.HoldLayout(ctx))

	cluster.Metadata.AdvanceLogTime(cluster.Metadata.Retention + time.Minute)
	putObject(t, c, "key", []byte("ends the history"))
	require.ErrorIs(t, c.NewReader(ctx, lazy).HoldLayout(ctx), clientcore.ErrExpired)
	for _, reader := range []*clientcore.Reader{c.NewReader(ctx, pinned), opened, held} {
		requireOldContent(reader)
	}
}

func TestTransactionOnTooManyLargeRecordsIsRefused(t *testing.T) {
	const keyCount, batchLength = 4400, 100
	c := clienttest.New(t)
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: "a", Value: strings.Repeat("v", 64000)}}}
	var puts, deletes []clientcore.Mutation
	for index := range keyCount {
		puts = append(puts, clientcore.Put(fmt.Sprint(index), clientcore.Value{}).WithAttributes(attributes, 0))
		deletes = append(deletes, clientcore.Delete(fmt.Sprint(index)))
		if len(puts) == batchLength {
			_, err := c.Apply(t.Context(), puts...)
			require.NoError(t, err)
			puts = nil
		}
	}
	_, err := c.Apply(t.Context(), deletes...)
	require.ErrorIs(t, err, clientcore.ErrTooLarge)
	_, err = c.Apply(t.Context(), deletes[:4000]...)
	require.NoError(t, err)
}
