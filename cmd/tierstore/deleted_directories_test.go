package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/namespace"
)

func TestDeletedDirectoryIsHiddenAndEndsWithItsLastKey(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	s, store := objectShell{t, cluster.WriteConfig(0)}, cluster.NewClient(t, 0)
	for _, key := range []string{"deleted/file", "deleted/directory/"} {
		s.runCommand(nil, "", "put", key)
		_, err := store.Delete(t.Context(), "deleted/")
		require.NoError(t, err)
		require.Equal(t, key+"\n", s.runCommand(nil, "", "ls", "-r"))
		s.runCommand(nil, "", "rm", key)
		_, err = store.Stat(t.Context(), "deleted/")
		require.ErrorIs(t, err, clientcore.ErrNotFound, key)
	}
}

func TestPutStoresAnExplicitDirectory(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	objectShell{t, cluster.WriteConfig(0)}.runCommand(nil, "", "put", "jobs/inbox/")
	store := cluster.NewClient(t, 0)
	for key, isImplicit := range map[string]bool{"jobs/": true, "jobs/inbox/": false} {
		info, err := store.Stat(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, isImplicit, namespace.IsImplicit(key, &info), key)
	}
}
