package treecopy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestMissingParentsDoNotGetTheOwnerOfTheSource(t *testing.T) {
	store := clienttest.New(t)
	_, err := store.Apply(t.Context(),
		clientcore.Put("source/", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40755, UID: 7}, 0),
		clientcore.Put("source/file", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o100644, UID: 7}, 0))
	require.NoError(t, err)
	for parent, source := range map[string]string{"tree/": "source", "single/": "source/file"} {
		job := Job{Client: store, Source: Scheme + source, Destination: Scheme + parent + "a/b", IsRecursive: source == "source", AddCopied: func(int64) {}}
		require.NoError(t, job.Run(t.Context()))
		for _, key := range []string{parent, parent + "a/"} {
			info, err := store.Stat(t.Context(), key)
			require.NoError(t, err)
			require.Zero(t, info.UID, key)
		}
	}
}
