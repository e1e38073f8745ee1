package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestTraceHasTheCallsOfItsContext(t *testing.T) {
	store, trace := clienttest.New(t), slowlog.NewTrace(0)
	_, err := store.PutBytes(trace, "key", []byte("value"))
	require.NoError(t, err)
	_, err = store.Get(trace, "key")
	require.NoError(t, err)
	require.Positive(t, trace.GetDuration(slowlog.WaitCommit))
	require.Positive(t, trace.GetDuration(slowlog.WaitRead))
	_, node, _ := trace.Describe(0)
	require.NotEmpty(t, node)
}
