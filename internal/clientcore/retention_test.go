package clientcore_test

import (
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestOnlyOpenReadersRetainTheirBlocks(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c, ctx := cluster.NewClient(t, 0), t.Context()
	openReader := func(key string) (*clientcore.Reader, any) {
		_, err := c.PutBytes(ctx, key, make([]byte, 1<<20))
		require.NoError(t, err)
		object, err := c.Read(ctx, clientcore.ReadRequest{Key: key, Length: 1, Pin: true})
		require.NoError(t, err)
		return c.NewReader(ctx, object), object.GetLayout().GetSegments()[0].Capability.Block
	}
	open, openBlock := openReader("open")
	closed, closedBlock := openReader("closed")
	_, droppedBlock := openReader("dropped")
	require.NoError(t, closed.Close())
	runtime.GC()
	cluster.Storage.RetainedBlocks.Clear()
	require.NoError(t, c.RetainBlocks(ctx))
	for block, isExpected := range map[any]bool{openBlock: true, closedBlock: false, droppedBlock: false} {
		_, isRetained := cluster.Storage.RetainedBlocks.Load(block)
		require.Equal(t, isExpected, isRetained, "block %v", block)
	}
	runtime.KeepAlive(open)
	runtime.KeepAlive(closed)
}

func TestSharedLayoutOutlastsTheHistory(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c, ctx := cluster.NewClient(t, 0), t.Context()
	expected := make([]byte, 1<<20)
	_, err := c.PutBytes(ctx, "key", make([]byte, len(expected)))
	require.NoError(t, err)
	var patches []clientcore.Mutation
	for offset := 0; offset < len(expected); offset += 1024 {
		expected[offset] = 1
		patches = append(patches, clientcore.Patch("key", int64(offset), clientcore.Bytes([]byte{1})))
	}
	_, err = c.Apply(ctx, patches...)
	require.NoError(t, err)
	lazy, err := c.Read(ctx, clientcore.ReadRequest{Key: "key", Pin: true, IsPinLazy: true})
	require.NoError(t, err)
	require.Zero(t, lazy.GetMemorySize())
	sharing := c.NewReader(ctx, lazy)
	require.NoError(t, sharing.ShareLayout(ctx))
	putObject(t, c, "key", []byte("replaced"))
	cluster.Metadata.AdvanceLogTime(time.Minute)
	putObject(t, c, "key", []byte("ends the history"))

	actual, err := io.ReadAll(c.NewReader(ctx, lazy))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, sharing.Close())
	require.ErrorIs(t, c.NewReader(ctx, lazy).HoldLayout(ctx), clientcore.ErrExpired)
}
