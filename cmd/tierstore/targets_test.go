package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/treecopy"
)

func requireFileContent(t *testing.T, path, expected string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual), path)
}

func TestDirectoryKeyIsNoFile(t *testing.T) {
	s, local := newObjectShell(t), filepath.Join(t.TempDir(), "report")
	require.NoError(t, os.WriteFile(local, []byte("local"), 0o644))
	s.runCommand(nil, "fare", "put", "fares/a")
	s.runCommand(nil, "stored", "put", "report")
	for _, arguments := range [][]string{
		{"cp", "ts://fares/", local},
		{"cp", "ts://fares/", "ts://report"},
		{"cp", "ts://fares/", "ts://archive/"},
		{"get", "fares/", local},
		{"put", "fares/", local},
	} {
		s.runCommand(clientcore.ErrInvalid, "", arguments...)
	}
	s.runCommand(nil, "", "put", "empty/")
	requireFileContent(t, local, "local")
	s.requireOutput("stored", "get", "report")
	s.requireOutput("empty/\nfares/\nfares/a\nreport\n", "ls", "-r")
}

func TestOutputFileChangesOnlyOnSuccess(t *testing.T) {
	for name, createAlias := range map[string]func(path string) (string, error){
		"regular file":  func(path string) (string, error) { return path, nil },
		"symbolic link": func(path string) (string, error) { return path + ".link", os.Symlink(path, path+".link") },
		"hard link":     func(path string) (string, error) { return path + ".link", os.Link(path, path+".link") },
		"descriptor": func(path string) (string, error) {
			file, err := os.Open(path)
			t.Cleanup(func() { file.Close() })
			return fmt.Sprint("/proc/self/fd/", file.Fd()), err
		},
	} {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte("old content"), 0o600))
		alias, err := createAlias(path)
		require.NoError(t, err)
		require.ErrorIs(t, writeOutputFile(t.Context(), alias, iotest.TimeoutReader(strings.NewReader("partial"))), iotest.ErrTimeout)
		requireFileContent(t, path, "old content")
		require.NoError(t, writeOutputFile(t.Context(), alias, strings.NewReader("new")))
		requireFileContent(t, path, "new")
		requireFileContent(t, alias, "new")
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode(), name)
		temporaryFiles, err := filepath.Glob(filepath.Dir(path) + "/.*")
		require.NoError(t, err)
		require.Empty(t, temporaryFiles)
	}
}

func TestOutputFileKeepsItsAttributes(t *testing.T) {
	directory := t.TempDir()
	labelled, setGroupID, longName := filepath.Join(directory, "labelled"), filepath.Join(directory, "shared"), filepath.Join(directory, strings.Repeat("n", 255))
	require.NoError(t, errors.Join(os.WriteFile(labelled, nil, 0o600), unix.Setxattr(labelled, "user.label", []byte("fares"), 0)))
	require.NoError(t, errors.Join(os.WriteFile(setGroupID, nil, 0o600), os.Chmod(setGroupID, os.ModeSetgid|0o640)))
	for _, path := range []string{labelled, setGroupID, longName} {
		require.NoError(t, writeOutputFile(t.Context(), path, strings.NewReader("new")))
		requireFileContent(t, path, "new")
	}
	attributes, err := readExtendedAttributes(labelled)
	require.NoError(t, err)
	require.Equal(t, "fares", attributes["user.label"])
	info, err := os.Stat(setGroupID)
	require.NoError(t, err)
	require.Equal(t, os.ModeSetgid|0o640, info.Mode())
}

func TestDownloadKeepsTimesOfDirectoriesAndLinks(t *testing.T) {
	cluster, source, destination := clienttest.Start(t, clienttest.Options{}), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	s, names := objectShell{t, cluster.WriteConfig(0)}, []string{"directory/link", "directory", "."}
	require.NoError(t, errors.Join(os.Mkdir(filepath.Join(source, names[1]), 0o700), os.Symlink("absent", filepath.Join(source, names[0]))))
	for index, name := range names {
		require.NoError(t, unix.Lutimes(filepath.Join(source, name), []unix.Timeval{{}, {Sec: int64(1000 + index)}}))
	}
	s.runCommand(nil, "", "cp", "-r", source, "ts://tree")
	s.runCommand(nil, "", "cp", "-r", "ts://tree", destination)
	for index, name := range names {
		info, err := os.Lstat(filepath.Join(destination, name))
		require.NoError(t, err)
		require.EqualValues(t, 1000+index, info.ModTime().Unix(), name)
	}
}

func TestDownloadKeepsModes(t *testing.T) {
	cluster, source, destination := clienttest.Start(t, clienttest.Options{}), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	s := objectShell{t, cluster.WriteConfig(0)}
	modes := map[string]os.FileMode{
		".": os.ModeDir | 0o770, "shared": os.ModeDir | os.ModeSetgid | 0o770, "spool": os.ModeDir | os.ModeSticky | 0o777,
		"read-only": os.ModeDir | 0o555, "file": 0o666, "program": os.ModeSetuid | 0o775,
	}
	for name, mode := range modes {
		path := filepath.Join(source, name)
		if mode.IsDir() {
			require.NoError(t, errors.Join(os.MkdirAll(path, 0o700), os.Chmod(path, mode)))
		} else {
			require.NoError(t, errors.Join(os.WriteFile(path, []byte(name), 0o600), os.Chmod(path, mode)))
		}
	}
	s.runCommand(nil, "", "cp", "-r", source, "ts://tree")
	foreign := clientcore.Attributes{Mode: syscall.S_IFREG | 0o6755, UID: uint32(os.Getuid() + 1)}
	_, err := cluster.NewClient(t, 0).Apply(t.Context(), clientcore.Put("tree/foreign", clientcore.Value{}).WithAttributes(foreign, 0))
	require.NoError(t, err)
	modes["foreign"] = 0o755
	s.runCommand(nil, "", "cp", "-r", "ts://tree", destination)
	for name, expected := range modes {
		info, err := os.Stat(filepath.Join(destination, name))
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode(), name)
	}
}

func TestCancellationInterruptsBlockedInput(t *testing.T) {
	input, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	content := newCancelableReader(ctx, input)
	cancel()
	_, err := io.ReadAll(content)
	require.ErrorIs(t, err, context.Canceled)
}

// protectedKeyMetadata refuses the transactions that delete key.
type protectedKeyMetadata struct {
	object.Metadata
	key string
}

func (m protectedKeyMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return mutation.Kind == object.Delete && mutation.Key == m.key }) {
		return object.Outcome{}, object.ErrPermission
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestFailedRemovalKeepsTheDirectoriesOfRemainingFiles(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return protectedKeyMetadata{metadata, "a/b/last"}
	}})
	store, mutations := cluster.NewClient(t, 0), []clientcore.Mutation{clientcore.Put("a/b/last", clientcore.Value{})}
	for index := range clientcore.DefaultListLimit * 20 {
		mutations = append(mutations, clientcore.Put(fmt.Sprint("a/b/", index), clientcore.Value{}))
	}
	for batch := range slices.Chunk(mutations, clientcore.DefaultListLimit) {
		_, err := store.Apply(t.Context(), batch...)
		require.NoError(t, err)
	}
	objectShell{t, cluster.WriteConfig(0)}.runCommand(clientcore.ErrPermission, "", "rm", "-r", "a")
	_, err := store.Stat(t.Context(), "a/b/")
	require.NoError(t, err)
}

// interferingMetadata calls beforeSubmit before each transaction that deletes key.
type interferingMetadata struct {
	object.Metadata
	key          string
	beforeSubmit func()
}

func (m interferingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return mutation.Kind == object.Delete && mutation.Key == m.key }) {
		m.beforeSubmit()
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestRemovalKeepsTheDirectoryOfANewFile(t *testing.T) {
	for _, triggerKey := range []string{"a/b/old", "a/b/"} {
		var store *clientcore.Client
		createFile := sync.OnceFunc(func() {
			_, err := store.PutBytes(t.Context(), "a/b/new", nil)
			assert.NoError(t, err)
		})
		cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
			return interferingMetadata{metadata, triggerKey, createFile}
		}})
		store = cluster.NewClient(t, 1)
		_, err := store.PutBytes(t.Context(), "a/b/old", nil)
		require.NoError(t, err)
		objectShell{t, cluster.WriteConfig(0)}.runCommand(clientcore.ErrInvalid, "", "rm", "-r", "a")
		_, err = store.Stat(t.Context(), "a/b/")
		require.NoError(t, err, "the file was created before the deletion of %q", triggerKey)
	}
}

func TestCopyCreatesNoFileAndDirectoryOfOneName(t *testing.T) {
	s, source := newObjectShell(t), t.TempDir()
	local := filepath.Join(source, "fares")
	require.NoError(t, os.WriteFile(local, nil, 0o644))
	s.runCommand(nil, "", "put", "fares/a")
	s.runCommand(nil, "", "put", "report")
	for _, arguments := range [][]string{
		{"put", "fares"},
		{"put", "report/"},
		{"cp", local, "ts://fares"},
		{"cp", local, "ts://"},
		{"cp", local, "ts://report/a/b"},
		{"cp", "ts://report", "ts://fares"},
		{"cp", "-r", source, "ts://"},
		{"cp", "-r", source, "ts://report"},
		{"cp", "-r", "ts://fares", "ts://report"},
		{"cp", "-r", "ts://fares", "ts://report/a"},
	} {
		s.runCommand(clientcore.ErrInvalid, "", arguments...)
	}
	s.requireOutput("fares/\nfares/a\nreport\n", "ls", "-r")
	// A pair that exists stays writable.
	store, err := clientcore.Open(s.configPath)
	require.NoError(t, err)
	defer store.Close()
	_, err = store.PutBytes(t.Context(), "report/a", nil)
	require.NoError(t, err)
	s.runCommand(nil, "", "put", "report/a")
	s.runCommand(nil, "", "put", "report")
	s.runCommand(nil, "", "cp", "-r", source, "ts://report")
	// A pair in the source is copied.
	for _, key := range []string{"pair/a", "pair/a/b", "copy/a"} {
		_, err = store.PutBytes(t.Context(), key, nil)
		require.NoError(t, err)
	}
	s.runCommand(nil, "", "cp", "-r", "ts://pair", "ts://copy")
	s.requireOutput("copy/\ncopy/a\ncopy/a/\ncopy/a/b\n", "ls", "-r", "copy")
}

func TestCopyKeepsExistingDirectories(t *testing.T) {
	cluster, local := clienttest.Start(t, clienttest.Options{}), t.TempDir()
	s, store := objectShell{t, cluster.WriteConfig(0)}, cluster.NewClient(t, 0)
	require.NoError(t, errors.Join(os.Chmod(local, 0o755), os.Mkdir(local+"/sub", 0o700), os.Chmod(local+"/sub", 0o750)))
	s.runCommand(nil, "", "cp", "-r", local, "ts://source")
	private := clientcore.Attributes{
		Mode: syscall.S_IFDIR | 0o700, UID: 1234, Extended: []clientcore.ExtendedAttribute{{Name: "user.retention", Value: "7y"}},
	}
	for source, destination := range map[string]string{local: "uploaded/", "ts://source": "copied/"} {
		reads := []clientcore.ReadRequest{{Key: destination}, {Key: destination + "sub/"}}
		for _, read := range reads {
			_, err := store.Apply(t.Context(), clientcore.Put(read.Key, clientcore.Value{}).WithAttributes(private, object.SetAccess))
			require.NoError(t, err)
		}
		before, err := store.ReadMany(t.Context(), reads...)
		require.NoError(t, err)
		s.runCommand(nil, "", "cp", "-r", source, "ts://"+destination)
		after, err := store.ReadMany(t.Context(), reads...)
		require.NoError(t, err)
		require.Equal(t, before[0].Info, after[0].Info, destination)
		require.Equal(t, before[1].FileID, after[1].FileID, destination)
		require.Equal(t, private.Extended, after[1].Extended, destination)
		require.EqualValues(t, syscall.S_IFDIR|0o750, after[1].Mode, destination)
	}
}

func TestCopyCreatesThePrefixOfItsCredential(t *testing.T) {
	cluster, source := clienttest.Start(t, clienttest.Options{}), t.TempDir()
	for prefix, destination := range map[string]string{"a/b/": "a/b/", "c/d/": "c/d/e/"} {
		store := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: prefix}))
		job := treecopy.Job{Client: store, Source: source, Destination: "ts://" + destination, IsRecursive: true, AddCopied: func(int64) {}}
		require.NoError(t, job.Run(t.Context()))
		_, err := store.Stat(t.Context(), destination)
		require.NoError(t, err)
	}
}

func TestRemovalRefusesInternalDirectories(t *testing.T) {
	const key = clientcore.ReservedPrefix + "admin/secret"
	cluster := clienttest.Start(t, clienttest.Options{})
	store, shell := cluster.NewClient(t, 0), objectShell{t, cluster.WriteConfig(0)}
	_, err := store.PutBytes(t.Context(), key, nil)
	require.NoError(t, err)
	for _, directory := range []string{".tierstore", ".tierstore/", ".tierstore/admin"} {
		shell.runCommand(clientcore.ErrInvalid, "", "rm", "-r", directory)
	}
	_, err = store.Stat(t.Context(), key)
	require.NoError(t, err)
}

func TestPutCreatesNoDirectoryBesideAFile(t *testing.T) {
	s := newObjectShell(t)
	s.runCommand(nil, "", "put", "fares")
	s.runCommand(clientcore.ErrInvalid, "", "put", "fares/europe/today")
}
