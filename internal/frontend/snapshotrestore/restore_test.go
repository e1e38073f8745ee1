package snapshotrestore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/s3record"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

type fixture struct {
	*testing.T
	cluster *clienttest.Cluster
	store   *clientcore.Client
}

func newFixture(t *testing.T) fixture {
	cluster := clienttest.Start(t, clienttest.Options{})
	return fixture{t, cluster, cluster.NewClient(t, 0)}
}

func (f fixture) applyMutations(mutations ...clientcore.Mutation) {
	f.Helper()
	_, err := f.store.Apply(f.Context(), mutations...)
	require.NoError(f, err)
}

func newPut(key, content string, mode uint32) clientcore.Mutation {
	return clientcore.Put(key, clientcore.Bytes([]byte(content))).WithAttributes(clientcore.Attributes{Mode: mode, UID: mode & 0o777}, object.SetAccess)
}

func (f fixture) createSnapshot(name, prefix string) *clientcore.Snapshot {
	_, err := f.store.CreateSnapshot(f.Context(), name, prefix)
	require.NoError(f, err)
	snapshot, err := f.store.OpenSnapshot(f.Context(), name)
	require.NoError(f, err)
	return snapshot
}

// describeStore returns what a restore must bring back of every object.
func (f fixture) describeStore() map[string]string {
	described := make(map[string]string)
	for entry, err := range f.store.ListAll(f.Context(), clientcore.ListRequest{}) {
		require.NoError(f, err)
		if !strings.HasPrefix(entry.Key, clientcore.ReservedPrefix) || entry.Key == clientcore.RootKey {
			read, err := f.store.Get(f.Context(), entry.Key)
			require.NoError(f, err)
			described[entry.Key] = fmt.Sprint(xxh3.Hash(read.Data), read.Mode, read.UID, read.GID, read.ModifyTime, read.Extended)
		}
	}
	return described
}

func (f fixture) restore(snapshot *clientcore.Snapshot, options snapshotrestore.Options) snapshotrestore.Summary {
	f.Helper()
	summary, err := snapshotrestore.Restore(f.Context(), snapshot, options)
	require.NoError(f, err)
	return summary
}

func TestRestoreUndoesEveryKindOfChangeWithoutNewBlocks(t *testing.T) {
	f := newFixture(t)
	tagged := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: "user.tag", Value: "x"}}}
	f.applyMutations(newPut(clientcore.RootKey, "", 0o40751), newPut("private/", "", 0o40700), newPut("private/file", "secret", 0o104600),
		newPut("large", strings.Repeat("0123456789", 500_000), 0), newPut("link", "large", 0o120777), newPut("swapped", "file", 0),
		newPut("renamed", "x", 0), newPut("same", "x", 0), clientcore.SetAttributes("large", tagged, 0))
	expected, snapshot := f.describeStore(), f.createSnapshot("s", "")
	_, err := f.store.Rename(t.Context(), "renamed", "new/name")
	require.NoError(t, err)
	f.applyMutations(newPut(clientcore.RootKey, "", 0o40777), clientcore.Delete("private/file"), clientcore.Delete("private/"),
		clientcore.Patch("large", 7, clientcore.Bytes([]byte("!"))), newPut("link", "file", 0o100644), clientcore.Delete("swapped"), newPut("swapped/a/b", "", 0))
	f.cluster.Metadata.AdvanceLogTime(time.Minute)
	before, err := f.store.Stat(t.Context(), "large")
	require.NoError(t, err)
	blockCount := f.cluster.Storage.GetBlockCount()

	require.Equal(t, snapshotrestore.Summary{RestoredCount: 7, DeletedCount: 5, UnchangedCount: 1}, f.restore(snapshot, snapshotrestore.Options{}))
	require.Equal(t, blockCount, f.cluster.Storage.GetBlockCount())
	require.Equal(t, snapshotrestore.Summary{UnchangedCount: 8}, f.restore(snapshot, snapshotrestore.Options{}))
	require.NoError(t, f.store.DeleteSnapshot(t.Context(), "s"))
	f.cluster.Metadata.AdvanceLogTime(time.Hour)
	require.NoError(t, f.cluster.Storage.CollectGarbage(t.Context()))
	require.Equal(t, expected, f.describeStore())
	after, err := f.store.Stat(t.Context(), "large")
	require.NoError(t, err)
	require.Equal(t, before.FileID, after.FileID, "an open descriptor must follow the rewrite")
	require.Greater(t, after.ChangeTime, before.ChangeTime)
}

func TestRepeatedRestoreDoesWhatRemains(t *testing.T) {
	const objectCount = 3 * object.MaxRestoreCount
	f := newFixture(t)
	puts, deletions := []clientcore.Mutation{newPut("a/", "", 0o40700)}, []clientcore.Mutation{clientcore.Delete("a/")}
	for index := range objectCount {
		puts, deletions = append(puts, newPut(fmt.Sprint("a/", index), "x", 0)), append(deletions, clientcore.Delete(fmt.Sprint("a/", index)))
	}
	f.applyMutations(puts...)
	expected, snapshot := f.describeStore(), f.createSnapshot("s", "a/")
	f.applyMutations(deletions...)
	require.EqualValues(t, 2, f.restore(snapshot, snapshotrestore.Options{Key: "a/7"}).RestoredCount, "the key and its directory")
	f.restore(snapshot, snapshotrestore.Options{Key: "a/8"})
	f.applyMutations(clientcore.SetAttributes("a/8", clientcore.Attributes{UID: 9}, clientcore.SetUID))
	require.Equal(t, snapshotrestore.Summary{RestoredCount: objectCount - 1, UnchangedCount: 2}, f.restore(snapshot, snapshotrestore.Options{}))
	require.Equal(t, expected, f.describeStore())
}

func TestRestoreChangesOnlyItsSelection(t *testing.T) {
	f := newFixture(t)
	f.applyMutations(newPut("a/", "", 0o40700), newPut("a/b/old", "x", 0), newPut("a/c", "x", 0))
	snapshot := f.createSnapshot("s", "")
	f.applyMutations(newPut("a/", "", 0o40750), clientcore.Delete("a/b/old"), newPut("a/b/new", "x", 0), clientcore.Delete("a/c"), newPut("later/file", "", 0))
	expected := f.describeStore()
	_, err := snapshotrestore.Restore(t.Context(), snapshot, snapshotrestore.Options{Prefix: "later/"})
	require.ErrorIs(t, err, clientcore.ErrNotFound)
	f.restore(snapshot, snapshotrestore.Options{IsDryRun: true})
	f.restore(snapshot, snapshotrestore.Options{Prefix: "a/b/", KeepsNewObjects: true})
	actual := f.describeStore()
	require.Contains(t, actual, "a/b/old")
	delete(actual, "a/b/old")
	// a/ admits more users than it did, so the selected directory keeps the mode and owner that it inherited.
	expected["a/b/"] = strings.Replace(expected["a/b/"], " 0 0 0 ", fmt.Sprintf(" %d %d 0 ", 0o40700, 0o700), 1)
	require.Equal(t, expected, actual)
}

func TestRestoreRefusesANameThatTheOtherTypeHasTaken(t *testing.T) {
	f := newFixture(t)
	f.applyMutations(newPut("a/file", "x", 0))
	snapshot := f.createSnapshot("s", "a/")
	f.applyMutations(clientcore.Delete("a/file"), clientcore.Delete("a/"), newPut("a", "x", 0))
	_, err := snapshotrestore.Restore(t.Context(), snapshot, snapshotrestore.Options{})
	require.ErrorIs(t, err, clientcore.ErrConflict)
}

func TestRestoreKeepsTheETag(t *testing.T) {
	f := newFixture(t)
	record := clientcore.ExtendedAttribute{Name: s3record.AttributeName, Value: string(codec.Append(nil, &s3record.Record{ChangeTime: 5, ETag: "md5"}))}
	put := clientcore.Put("key", clientcore.Bytes([]byte("x"))).WithAttributes(clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{record}}, 0)
	_, err := f.store.Commit(t.Context(), clientcore.Transaction{WallTime: 5, Mutations: []clientcore.Mutation{put}})
	require.NoError(t, err)
	snapshot := f.createSnapshot("s", "")
	f.applyMutations(clientcore.Delete("key"))
	f.restore(snapshot, snapshotrestore.Options{})
	info, err := f.store.Stat(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, "md5", s3record.GetRecord(&info).ETag)
}

func TestRestoreOfADeletedSnapshotFails(t *testing.T) {
	f := newFixture(t)
	f.applyMutations(newPut("key", "old", 0))
	snapshot := f.createSnapshot("s", "")
	f.applyMutations(newPut("key", "new", 0))
	require.NoError(t, f.store.DeleteSnapshot(t.Context(), "s"))
	expected := f.describeStore()
	_, err := snapshotrestore.Restore(t.Context(), snapshot, snapshotrestore.Options{})
	require.ErrorIs(t, err, clientcore.ErrExpired)
	require.Equal(t, expected, f.describeStore())
}

func TestCredentialSeesAndRestoresOnlyItsPrefix(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.applyMutations(newPut("mine/key", "old", 0), newPut("other/key", "old", 0))
	for name, prefix := range map[string]string{"all": "", "mine": "mine/", "other": "other/"} {
		f.createSnapshot(name, prefix)
	}
	secret, err := f.store.Stat(ctx, "other/key")
	require.NoError(t, err)
	f.applyMutations(newPut("mine/key", "new", 0), newPut("other/key", "new", 0))
	f.cluster.Metadata.AdvanceLogTime(time.Minute)
	limited := clienttest.Connect(t, f.cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "mine/"}))

	infos, err := limited.ListSnapshots(ctx)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"all", "mine"}, []string{infos[0].Name, infos[len(infos)-1].Name})
	require.Len(t, infos, 2)
	_, err = limited.OpenSnapshot(ctx, "other")
	require.ErrorIs(t, err, clientcore.ErrNotFound)
	snapshot, err := limited.OpenSnapshot(ctx, "all")
	require.NoError(t, err)
	retainedKey := object.GetRetainedKey("other/key", secret.Version)
	for name, call := range map[string]func() error{
		"get":      func() error { return getError(snapshot.Get(ctx, "other/key")) },
		"list":     func() error { return getError(snapshot.List(ctx, clientcore.ListRequest{})) },
		"retained": func() error { return getError(limited.Get(ctx, retainedKey)) },
		"copy": func() error {
			return getError(limited.Apply(ctx, clientcore.Put("mine/copy", clientcore.CopyOf(retainedKey, secret))))
		},
		"restore": func() error {
			return getError(limited.Apply(ctx, clientcore.RestoreVersion("other/key", secret.Version)))
		},
		"measure": func() error { return getError(limited.MeasureSnapshots(ctx)) },
		"create":  func() error { return getError(limited.CreateSnapshot(ctx, "new", "mine/")) },
		"delete":  func() error { return limited.DeleteSnapshot(ctx, "mine") },
		"delete its record": func() error {
			return getError(limited.Delete(ctx, object.PolicySnapshot.GetKey("mine")))
		},
	} {
		require.ErrorIs(t, call(), clientcore.ErrPermission, name)
	}
	require.EqualValues(t, 1, f.restore(snapshot, snapshotrestore.Options{}).RestoredCount)
}

func getError[T any](_ T, err error) error { return err }

func TestSnapshotsAreRefusedBeforeFinalization(t *testing.T) {
	store := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.V5}).NewClient(t, 0)
	for _, err := range []error{
		getError(store.CreateSnapshot(t.Context(), "s", "")), getError(store.ListSnapshots(t.Context())),
		getError(store.OpenSnapshot(t.Context(), "s")), store.DeleteSnapshot(t.Context(), "s"),
	} {
		require.ErrorIs(t, err, clientcore.ErrInvalid)
		require.ErrorContains(t, err, "tierstore cluster finalize")
	}
	require.ErrorIs(t, store.View(t.Context(), func(snapshot *clientcore.Snapshot) error {
		return getError(snapshotrestore.Restore(t.Context(), snapshot, snapshotrestore.Options{}))
	}), clientcore.ErrInvalid)
}
