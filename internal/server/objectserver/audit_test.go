package objectserver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/audit/audittest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestAuditHasAppliedMutationsWithoutTheirValues(t *testing.T) {
	for _, recordsChanges := range []bool{false, true} {
		log, directory := audittest.Open(t, audit.Config{RecordsChanges: recordsChanges})
		f := startServerFixture(t, func(config *Config) { config.Audit = log })
		peer := f.connectPeer(t, security.Credential{Admin: true})
		snapshot := object.Policy{Prefix: "a/"}.NewMutation(object.Put, "monday")
		for index, mutation := range []object.Mutation{
			{Kind: object.Truncate, Key: "missing"}, {Key: s3Prefix + "receipts/id"}, {Key: clientwire.StagingPrefix + "id"},
			{Key: s3AccessKeyPrefix + "ID"}, snapshot, {Key: "a/line\nbreak"}, {Kind: object.Delete, Key: "a/line\nbreak"},
		} {
			commit := f.newCommit(mutation)
			commit.ID[1] = uint64(index)
			if mutation.Key == s3AccessKeyPrefix+"ID" {
				commit.Mutations[0].Value = clientwire.Value{{Data: []byte("secret"), Length: 6}}
			}
			require.NoError(t, peer.Call(t.Context(), transport.MethodClientCommit, commit, new(clientwire.CommitReply)), mutation.Key)
		}
		fields := []string{"action", "credential", "remote", "key", "detail", "result"}
		audittest.AwaitRecords(t, directory, audit.Administration, fields, fmt.Sprintf("start||||changes=%t|", recordsChanges),
			"put|test|127.0.0.1|"+s3AccessKeyPrefix+"ID||ok", "put|test|127.0.0.1|"+snapshot.Key+`|prefix="a/" duration=0s count=0|ok`)
		var expected []string
		if recordsChanges {
			expected = []string{"put|test|127.0.0.1|a/line%0Abreak||ok", "delete|test|127.0.0.1|a/line%0Abreak||ok"}
		}
		audittest.AwaitRecords(t, directory, audit.Changes, fields, expected...)
	}
}
