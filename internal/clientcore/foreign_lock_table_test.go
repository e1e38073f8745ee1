package clientcore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestPrefixCredentialCannotChangeLockTableOfForeignFile(t *testing.T) {
	cluster, ctx := clienttest.Start(t, clienttest.Options{}), t.Context()
	owner := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "owner/"}))
	tenant := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "tenant/"}))
	putObject(t, owner, "owner/file", nil)
	file, err := owner.Stat(ctx, "owner/file")
	require.NoError(t, err)
	tableKey := fmt.Sprintf("%s%x", clientwire.FileLockPrefix, file.FileID)
	putObject(t, owner, tableKey, []byte("table"))

	// A check that the caller has a file with the FileID would not help, since the caller can create one.
	_, forgeryErr := tenant.Apply(ctx, clientcore.Put("tenant/file", clientcore.Value{}).WithFileID(file.FileID))
	t.Logf("the creation of a file with the foreign FileID returned %v", forgeryErr)
	_, err = tenant.PutBytes(ctx, tableKey, []byte("forged"))
	expectedfailure.Run(t, "A credential with a prefix can change a lock table of a file outside it", func(t require.TestingT) {
		require.ErrorIs(t, err, clientcore.ErrPermission)
	})
}
