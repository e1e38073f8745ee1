package main

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/namespace"
)

func TestCopyKeepsTimesOfDirectoriesWithEntries(t *testing.T) {
	cluster, local, expected := clienttest.Start(t, clienttest.Options{}), t.TempDir(), time.Unix(1000, 0)
	s, store := objectShell{t, cluster.WriteConfig(0)}, cluster.NewClient(t, 0)
	require.NoError(t, errors.Join(os.WriteFile(local+"/file", nil, 0o600), os.Chtimes(local, expected, expected)))
	s.runCommand(nil, "", "cp", "-r", local, "ts://uploaded")
	s.runCommand(nil, "", "cp", "-r", "ts://uploaded", "ts://copied")
	for _, key := range []string{"uploaded/", "copied/"} {
		times, err := store.GetDirectoryTimes(t.Context(), key)
		require.NoError(t, err)
		info, err := store.Stat(t.Context(), key)
		require.NoError(t, err)
		times[0].ApplyTo(&info.Attributes)
		require.Equal(t, expected.UnixNano(), info.ModifyTime, key)
	}
}

func TestCopyRevivesDirectoryThatS3HasDeleted(t *testing.T) {
	cluster, local := clienttest.Start(t, clienttest.Options{}), t.TempDir()
	s, store := objectShell{t, cluster.WriteConfig(0)}, cluster.NewClient(t, 0)
	require.NoError(t, os.Mkdir(local+"/spool", 0o700))
	s.runCommand(nil, "", "cp", "-r", local, "ts://source")
	deleted := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: namespace.DeletedAttribute}}}
	_, err := store.Apply(t.Context(), clientcore.Put("marked/spool/", clientcore.Value{}).WithAttributes(deleted, 0))
	require.NoError(t, err)
	for _, source := range []string{local, "ts://source", "ts://marked"} {
		_, err := store.Apply(t.Context(), clientcore.Put("bucket/spool/", clientcore.Value{}).WithAttributes(deleted, 0))
		require.NoError(t, err)
		s.runCommand(nil, "", "cp", "-r", source, "ts://bucket")
		info, err := store.Stat(t.Context(), "bucket/spool/")
		require.NoError(t, err)
		require.Empty(t, info.Extended, source)
	}
}

func TestCopyHasTimeOfLatestEntryOfStoredDirectory(t *testing.T) {
	cluster, source, destination, old := clienttest.Start(t, clienttest.Options{}), t.TempDir(), t.TempDir()+"/copy", time.Unix(1000, 0)
	s := objectShell{t, cluster.WriteConfig(0)}
	require.NoError(t, os.Chtimes(source, old, old))
	s.runCommand(nil, "", "cp", "-r", source, "ts://tree")
	_, err := cluster.NewClient(t, 0).PutBytes(t.Context(), "tree/file", nil)
	require.NoError(t, err)
	s.runCommand(nil, "", "cp", "-r", "ts://tree", destination)
	info, err := os.Stat(destination)
	require.NoError(t, err)
	require.True(t, info.ModTime().After(old))
}

func TestCopyKeepsTimeOfDirectoryWithoutMode(t *testing.T) {
	cluster, destination := clienttest.Start(t, clienttest.Options{}), t.TempDir()+"/copy"
	s, store := objectShell{t, cluster.WriteConfig(0)}, cluster.NewClient(t, 0)
	for index, key := range []string{"tree/inner/first", "tree/inner/second"} {
		mutations := []clientcore.Mutation{clientcore.Put(key, clientcore.Value{})}
		_, err := store.Commit(t.Context(), clientcore.Transaction{WallTime: int64(index+1) * int64(time.Hour), Mutations: mutations})
		require.NoError(t, err)
	}
	const expected = int64(2 * time.Hour)
	s.runCommand(nil, "", "cp", "-r", "ts://tree", "ts://copied")
	s.runCommand(nil, "", "cp", "-r", "ts://copied", destination)
	info, err := os.Stat(destination + "/inner")
	require.NoError(t, err)
	require.Equal(t, expected, info.ModTime().UnixNano())
}
