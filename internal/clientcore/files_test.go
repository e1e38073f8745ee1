package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func putFile(t *testing.T, c *clientcore.Client, key string) clientcore.FindFileRequest {
	return clientcore.FindFileRequest{File: clientcore.FileAddress{Key: key, FileID: putObject(t, c, key, []byte(key)).FileID}}
}

// findKey returns "" for a file that is gone.
func findKey(t *testing.T, c *clientcore.Client, request clientcore.FindFileRequest) string {
	found, err := c.FindFile(t.Context(), request)
	require.NoError(t, err)
	return found.File.Key
}

func applyMutations(t *testing.T, c *clientcore.Client, mutations ...clientcore.Mutation) {
	_, err := c.Apply(t.Context(), mutations...)
	require.NoError(t, err)
}

func TestFindFileStaysInsidePrefix(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	owner := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{}))
	tenant := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "a/"}))
	secret, exported := putFile(t, owner, "b/f"), putFile(t, owner, "a/exported")
	_, err := owner.Rename(t.Context(), "a/exported", "b/exported")
	require.NoError(t, err)
	require.Equal(t, "b/exported", findKey(t, owner, exported))
	require.Empty(t, findKey(t, tenant, exported))

	applyMutations(t, owner, clientcore.Delete("b/f"))
	_, err = tenant.FindFile(t.Context(), secret)
	require.ErrorIs(t, err, clientcore.ErrPermission)
	guess := clientcore.FindFileRequest{File: clientcore.FileAddress{Key: "a/f", FileID: secret.File.FileID}}
	require.Empty(t, findKey(t, tenant, guess))
	requireContent(t, owner, findKey(t, owner, secret), []byte("b/f"))
	require.Empty(t, findKey(t, tenant, guess))
}

func TestReadOnlyCredentialHoldsDeletedFile(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	owner := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{}))
	reader := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "a/", IsReadOnly: true}))
	applyMutations(t, owner, clientcore.Put("a/", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40750, UID: 7}, 0))
	request := putFile(t, owner, "a/f")
	request.HolderID = 1
	getInfo := func() *clientcore.Info {
		info, err := reader.Stat(t.Context(), findKey(t, reader, request))
		require.NoError(t, err)
		return &info
	}
	require.False(t, clientwire.IsHeld(getInfo()), "a file with a name got a hold")
	applyMutations(t, owner, clientcore.Delete("a/f"))
	held := getInfo()
	require.True(t, clientwire.IsHeld(held))
	require.True(t, held.HasSameAccess(&clientcore.Attributes{Mode: 0o100640, UID: 7}), "attributes = %+v", held.Attributes)
	request.IsRelease = true
	require.False(t, clientwire.IsHeld(getInfo()))
	_, err := owner.Copy(t.Context(), findKey(t, owner, request), "copy")
	require.ErrorIs(t, err, clientcore.ErrInvalid)
}

func TestFileWhoseBlocksMayBeCollectedIsNotRestored(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{}))
	swept, expired := putFile(t, c, "swept"), putFile(t, c, "expired")
	applyMutations(t, c, clientcore.Delete("swept"))
	_, err := cluster.Metadata.Submit(t.Context(), &object.Transaction{
		Deadline:  cluster.Metadata.GetLogTime().Add(clientwire.TransactionLifetime),
		Mutations: []object.Mutation{{Key: object.SweepKey}},
	})
	require.NoError(t, err)
	require.Empty(t, findKey(t, c, swept))
	applyMutations(t, c, clientcore.Delete("expired"))
	cluster.Metadata.AdvanceLogTime(object.RemovalRetention)
	require.Empty(t, findKey(t, c, expired))
}
