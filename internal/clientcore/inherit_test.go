package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func putWithMode(t *testing.T, c *clientcore.Client, key string, mode uint32) clientcore.Info {
	t.Helper()
	attributes := clientcore.Attributes{Mode: mode, UID: 7, GID: 8, Extended: []clientcore.ExtendedAttribute{{Name: "user.a"}}}
	_, err := c.Apply(t.Context(), clientcore.Put(key, clientcore.Bytes([]byte("old"))).WithAttributes(attributes, 0))
	require.NoError(t, err)
	return requireAccess(t, c, key, mode, 7, 8)
}

func requireAccess(t *testing.T, c *clientcore.Client, key string, mode, uid, gid uint32) clientcore.Info {
	t.Helper()
	info, err := c.Stat(t.Context(), key)
	require.NoError(t, err)
	if info.Mode != mode || info.UID != uid || info.GID != gid {
		t.Fatalf("key %q has %o %d:%d, expected %o %d:%d", key, info.Mode, info.UID, info.GID, mode, uid, gid)
	}
	return info
}

func TestPutKeepsIdentityModeAndOwner(t *testing.T) {
	c := clienttest.New(t)
	for _, testCase := range []struct {
		key                string
		mode, expectedMode uint32
	}{
		{"private", 0o100600, 0o100600},
		{"private", 0o100400, 0o100400},
		{"set-id", 0o106755, 0o100755},
		{"set-gid-not-executable", 0o102644, 0o102644},
		{"directory/", 0o042770, 0o042770},
	} {
		before := putWithMode(t, c, testCase.key, testCase.mode)
		putObject(t, c, testCase.key, nil)
		_, err := c.Update(t.Context(), func(tx *clientcore.Tx) error {
			tx.Put(testCase.key, []byte("new"))
			buffered, err := tx.Stat(t.Context(), testCase.key)
			require.Equal(t, testCase.expectedMode, buffered.Mode)
			return err
		})
		require.NoError(t, err)
		after := requireAccess(t, c, testCase.key, testCase.expectedMode, 7, 8)
		require.Equal(t, before.FileID, after.FileID)
		require.Equal(t, after.Version, after.Generation)
		require.Empty(t, after.Extended)
	}
	link := putWithMode(t, c, "link", 0o120777)
	putObject(t, c, "link", []byte("content"))
	require.NotEqual(t, link.FileID, requireAccess(t, c, "link", 0, 0, 0).FileID)
}

func TestCopyAndRenameKeepInheritedAccess(t *testing.T) {
	c, ctx := clienttest.New(t), t.Context()
	putWithMode(t, c, "private/", 0o040750)
	source := putObject(t, c, "private/a/file", nil)
	require.NoError(t, getError(c.Copy(ctx, "private/a/file", "copy")))
	requireAccess(t, c, "copy", 0o100640, 7, 8)
	putObject(t, c, "public", nil)
	require.NoError(t, getError(c.Copy(ctx, "public", "copy")))
	requireAccess(t, c, "copy", 0o100640, 7, 8)
	require.NoError(t, getError(c.Rename(ctx, "private/a/file", "public")))
	require.Equal(t, source.FileID, requireAccess(t, c, "public", 0o100640, 7, 8).FileID)
}

func TestPrefixCredentialSeesOnlyModeAndOwnerOfAncestors(t *testing.T) {
	cluster, ctx := clienttest.Start(t, clienttest.Options{}), t.Context()
	limited := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "tenants/a/"}))
	putWithMode(t, cluster.NewClient(t, 0), "tenants/", 0o040750)
	info := requireAccess(t, limited, "tenants/", 0o040750, 7, 8)
	require.Empty(t, info.Extended)
	require.Zero(t, info.Size)
	require.ErrorIs(t, getError(limited.Get(ctx, "tenants/")), clientcore.ErrPermission)
	require.ErrorIs(t, getError(limited.Read(ctx, clientcore.ReadRequest{Key: "tenants/", Pin: true})), clientcore.ErrPermission)
	require.ErrorIs(t, getError(limited.Stat(ctx, "tenants/b/")), clientcore.ErrPermission)
	require.ErrorIs(t, getError(limited.Delete(ctx, clientcore.RootKey)), clientcore.ErrPermission)
}

func TestCredentialPrefixIsADirectory(t *testing.T) {
	cluster, ctx := clienttest.Start(t, clienttest.Options{}), t.Context()
	limited := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "a"}))
	putObject(t, limited, "a/file", nil)
	for _, key := range []string{"a", "a-hr/file", ".tierstore/removed/a1", ".tierstore/locks/a1", clientcore.RootKey} {
		require.ErrorIs(t, getError(limited.Get(ctx, key)), clientcore.ErrPermission, key)
		require.ErrorIs(t, getError(limited.List(ctx, clientcore.ListRequest{Prefix: key})), clientcore.ErrPermission, key)
		require.ErrorIs(t, getError(limited.Delete(ctx, key)), clientcore.ErrPermission, key)
	}
}
