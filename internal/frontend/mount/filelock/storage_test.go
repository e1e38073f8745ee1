package filelock

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

type testWaiter struct{ t *testing.T }

func (w testWaiter) GetContext() context.Context { return w.t.Context() }

func TestEarlierTableFormatsNameSessionsOfTheirOwnPrefix(t *testing.T) {
	for _, version := range []byte{1, 2} {
		table := storedTable{prefix: "a/"}
		require.NoError(t, codec.Decode([]byte{version, 0x1f, 0}, &table.lockTable))
		require.Equal(t, ".tierstore/sessions/a/1f", table.getSessionKey(table.delegateID))
	}
	require.ErrorContains(t, codec.Decode([]byte{fileTableFormatVersion + 1, 0, 0, 0}, new(lockTable)), "format version")
}

type descriptorInDirectory struct {
	Descriptor
	directory string
}

func (d descriptorInDirectory) GetDirectory(waiter) (string, bool, error) {
	return d.directory, true, nil
}

func TestTablesOfLongestPathsHaveValidKeys(t *testing.T) {
	m := NewManager(&Volume{Client: clienttest.New(t)})
	for _, directory := range []string{strings.Repeat("d/", object.MaxKeyDepth), strings.Repeat(strings.Repeat("d", 88)+"/", 46)} {
		call := &queuedCall{descriptor: descriptorInDirectory{directory: directory}}
		tables, err := m.tables.readTables(testWaiter{t}, m.volume.newLockedFile(1<<63), call)
		require.NoError(t, err)
		require.Len(t, tables.current, 3)
	}
}

func TestDeleteMarkersKeepsTables(t *testing.T) {
	store := clienttest.New(t)
	for _, key := range []string{getInternalKey(tableArea, "a/b/", 1), getInternalKey(queueArea, "a/b/", 1)} {
		_, err := store.PutBytes(t.Context(), key, nil)
		require.NoError(t, err)
		require.NoError(t, NewManager(&Volume{Client: store, AccessPrefix: "a/"}).DeleteMarkers(testWaiter{t}))
		_, err = store.Stat(t.Context(), key)
		require.NoError(t, err)
		_, err = store.Delete(t.Context(), key)
		require.NoError(t, err)
		require.NoError(t, NewManager(&Volume{Client: store, AccessPrefix: "a/"}).DeleteMarkers(testWaiter{t}))
		_, err = store.Stat(t.Context(), object.GetParent(key))
		require.ErrorIs(t, err, clientcore.ErrNotFound)
	}
}
