package executor_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestRetainedSessionOutlastsIdleTimeout(t *testing.T) {
	h := newHarness(t, 1)
	h.applyMutations(newPut("a", "x"), newPut("b", "x"))
	e, at := h.executors[0], h.closed
	retained, idle := executor.Cursor{Session: 1}, executor.Cursor{Session: 2}
	require.NoError(t, e.RetainSession(h.now, retained, "", at))
	require.NoError(t, e.RetainSession(h.now, idle, "", at))
	retained.After, idle.After = "a", "a"
	h.applyMutations(object.Mutation{Kind: object.Delete, Key: "b"})
	for range 5 {
		h.checkpoint(0, true, 0)
		require.NoError(t, e.RetainSession(h.now, retained, "", at))
	}
	records, err := e.Scan(h.now, retained, "", at)
	require.NoError(t, err)
	require.Equal(t, "b", records[0].Key)
	require.ErrorIs(t, e.RetainSession(h.now, idle, "", at), object.ErrExpired)
}

// The end of a canceled scan can overtake its first request, which waits for its snapshot.
func TestScansThatEndBeforeTheyOpenKeepNoSession(t *testing.T) {
	const canceledCount = 64
	h := newHarness(t, 1)
	h.applyMutations(newPut("a", "x"))
	e := h.executors[0]
	for id := range uint64(canceledCount) {
		e.EndSession(id)
		_ = e.RetainSession(h.now, executor.Cursor{Session: id}, "", h.closed)
	}
	err := e.RetainSession(h.now, executor.Cursor{Session: canceledCount}, "", h.closed)
	expectedfailure.Run(t, "A backup or Scan is refused on an idle cluster", func(t require.TestingT) { require.NoError(t, err) })
}
