package objectserver

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestDiagnosisNamesOnlyKeysThatAnObserverMayRead(t *testing.T) {
	log := slowlog.New(slog.New(slog.DiscardHandler), time.Nanosecond)
	f := startServerFixture(t, func(config *Config) { config.SlowLog = log })
	administrator, tenant := f.connectPeer(t, security.Credential{Admin: true}), f.connectPeer(t, security.Credential{Prefix: "a/"})
	newRead := func(key string) codec.Message { return &clientwire.ReadRequest{Reads: []clientwire.Read{{Key: key}}} }
	for index, testCase := range []struct {
		peer        *transport.Peer
		method      transport.Method
		request     codec.Message
		expectedErr error
		// expectedEntry has the operation, the key and the last stage, or is empty.
		expectedEntry string
	}{
		{tenant, transport.MethodClientCommit, f.newCommit(object.Mutation{Kind: object.Put, Key: "a/key"}), nil, "commit a/key log"},
		{tenant, transport.MethodClientRead, newRead("a/key"), nil, "read a/key lookup"},
		{administrator, transport.MethodClientRead, newRead(adminPrefix + "s3/keys/ID"), nil, "read " + adminPrefix + " lookup"},
		{tenant, transport.MethodClientRead, newRead("b/refused"), object.ErrPermission, ""},
		{tenant, transport.MethodClientCommit, f.newCommit(object.Mutation{Kind: object.Put, Key: "b/refused"}), object.ErrPermission, "commit  preparation"},
	} {
		require.ErrorIs(t, testCase.peer.Call(t.Context(), testCase.method, testCase.request, nil), testCase.expectedErr)
		now, actual := time.Duration(index)*slowlog.RetentionTime, ""
		log.Flush(now)
		for _, entry := range log.ListSlowest(now, 10) {
			actual += entry.Operation + " " + entry.Key + " " + entry.Stages[len(entry.Stages)-1].Name
			require.Equal(t, "test@127.0.0.1", entry.Client)
			for _, stage := range entry.Stages {
				entry.Duration -= stage.Duration
			}
			require.Zero(t, entry.Duration, "the stages add up to the duration")
		}
		require.Equal(t, testCase.expectedEntry, actual)
	}
	f.sampleUsage(&transport.Request{From: f.config.Self}, "", hotspot.Usage{Reads: 1})
	report := f.config.Hotspots.GetReport(time.Second, 10)
	require.Equal(t, []hotspot.Item{
		{Name: "a/key", Usage: hotspot.Usage{Reads: 1, Writes: 1}}, {Name: adminPrefix, Usage: hotspot.Usage{Reads: 1}},
	}, report.Keys)
	require.Equal(t, []hotspot.Item{{Name: "test@127.0.0.1", Usage: hotspot.Usage{Reads: 2, Writes: 1, Failures: 2}}}, report.Clients)
}

func TestRedactKeyLooksInsideRetainedKeys(t *testing.T) {
	require.Equal(t, "a/key", redactKey(object.GetRetainedKey("a/key", 1)))
	require.Equal(t, adminPrefix, redactKey(object.GetRetainedKey(adminPrefix+"secret", 1)))
}
