package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestPrefixCredentialCannotEndLiveLockSession(t *testing.T) {
	cluster, ctx := clienttest.Start(t, clienttest.Options{}), t.Context()
	admin := cluster.NewClient(t, 0)
	limited := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "mine/"}))
	readOnly := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "mine/", IsReadOnly: true}))
	const key, siblingKey = clientwire.LockSessionPrefix + "1f", clientwire.LockSessionPrefix + "other/1f"
	commit := func(caller *clientcore.Client, condition clientcore.Condition, mutation clientcore.Mutation) error {
		return getError(caller.Commit(ctx, clientcore.Transaction{
			Conditions: []clientcore.Condition{condition}, Mutations: []clientcore.Mutation{mutation},
		}))
	}
	version := putObject(t, admin, key, nil).Version
	exists, isOld := clientcore.IfExists(key), clientcore.IfVersion(key, version.Add(-2*timeouts.LockSessionLease))
	inquiry := clientcore.Put(key+clientwire.LockInquirySuffix, clientcore.Value{})
	require.NoError(t, getError(limited.Stat(ctx, key)))
	require.NoError(t, commit(limited, exists, inquiry))
	require.ErrorIs(t, commit(limited, isOld, clientcore.Delete(key)), clientcore.ErrConflict)
	for name, err := range map[string]error{
		"delete":              getError(limited.Delete(ctx, key)),
		"delete if it exists": commit(limited, exists, clientcore.Delete(key)),
		"delete a version whose lease has not passed": commit(limited,
			clientcore.IfVersion(key, version.Add(100*timeouts.LockSessionLease)), clientcore.Delete(key)),
		"delete another session": commit(limited, isOld, clientcore.Delete(key+"0")),
		"renew":                  commit(limited, exists, clientcore.Put(key, clientcore.Value{})),
		"answer":                 commit(limited, exists, clientcore.Put(key+clientwire.LockAnswerSuffix, clientcore.Value{})),
		"inquiry with content":   commit(limited, exists, clientcore.Put(key+clientwire.LockInquirySuffix, clientcore.Bytes([]byte("x")))),
		"read-only inquiry":      commit(readOnly, exists, inquiry),
		"read a sibling":         getError(limited.Stat(ctx, siblingKey)),
		"read a wider table":     getError(limited.Stat(ctx, clientcore.ReservedPrefix+"locks/1f")),
		"list":                   getError(limited.List(ctx, clientcore.ListRequest{Prefix: clientwire.LockSessionPrefix + "1"})),
	} {
		require.ErrorIs(t, err, clientcore.ErrPermission, name)
	}
}

func TestPrefixCredentialReachesOnlyFileLockTablesThatItNames(t *testing.T) {
	cluster, ctx := clienttest.Start(t, clienttest.Options{}), t.Context()
	limited := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "mine/"}))
	readOnly := clienttest.Connect(t, cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "mine/", IsReadOnly: true}))
	const key = clientwire.FileLockPrefix + "1f"
	_, err := limited.Commit(ctx, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfAbsent(key)},
		Mutations:  []clientcore.Mutation{clientcore.Put(key, clientcore.Bytes([]byte("table")))},
	})
	require.NoError(t, err)
	require.NoError(t, getError(readOnly.Stat(ctx, key)))
	for name, err := range map[string]error{
		"list":            getError(limited.List(ctx, clientcore.ListRequest{Prefix: clientwire.FileLockPrefix + "1"})),
		"other name":      getError(limited.PutBytes(ctx, clientwire.FileLockPrefix+"other/1f", nil)),
		"append":          getError(limited.Apply(ctx, clientcore.Append(key, clientcore.Bytes([]byte("x"))))),
		"read-only write": getError(readOnly.PutBytes(ctx, key, nil)),
	} {
		require.ErrorIs(t, err, clientcore.ErrPermission, name)
	}
}
