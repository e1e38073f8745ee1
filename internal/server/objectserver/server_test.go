package objectserver

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

// idleStorage serves tests whose objects are empty.
type idleStorage struct {
	Storage
	pauseCount int
}

func (s *idleStorage) PauseCacheWrites() { s.pauseCount++ }

func (*idleStorage) MeasureQueueDelay(context.Context) (time.Duration, bool) { return 0, true }

// serverFixture is one server, which a test calls without the client's validation and retries.
type serverFixture struct {
	*Server
	network  *transporttest.Cluster
	isCutOff atomic.Bool
	storage  idleStorage
}

func startServerFixture(t *testing.T, changes ...func(*Config)) *serverFixture {
	f := &serverFixture{network: transporttest.Start(t, 1)}
	f.network.Map.Version = 5
	config := Config{
		Self: 1, Network: f.network.GetNetwork(1), Metadata: objecttest.NewMetadata(), Cluster: f.network,
		IsServing: func() bool { return !f.isCutOff.Load() }, Storage: &f.storage, Secrets: [][]byte{make([]byte, minSecretSize)},
	}
	for _, change := range changes {
		change(&config)
	}
	var err error
	f.Server, err = New(config)
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f
}

func (f *serverFixture) connectPeer(t *testing.T, credential security.Credential) *transport.Peer {
	credential.Name = "test"
	peer := transport.NewPeer(f.network.IssueIdentity(credential), f.network.Map.Nodes[0].Address)
	t.Cleanup(peer.Close)
	return peer
}

func (f *serverFixture) newCommit(mutation object.Mutation) *clientwire.CommitRequest {
	return &clientwire.CommitRequest{
		ID: object.TransactionID{1}, Deadline: f.config.Metadata.GetLogTime().Add(clientwire.TransactionLifetime),
		Mutations: []clientwire.Mutation{{Mutation: mutation}},
	}
}

func TestHelloCarriesOnlyANewerAndDifferentNodeList(t *testing.T) {
	f := startServerFixture(t)
	peer := f.connectPeer(t, security.Credential{})
	fetchList := func(known *clientwire.NodeList) *clientwire.NodeList {
		var reply clientwire.HelloReply
		err := peer.Call(t.Context(), transport.MethodClientHello, &clientwire.HelloRequest{KnownNodes: known}, &reply)
		require.NoError(t, err)
		return reply.Nodes
	}
	list := fetchList(&clientwire.NodeList{MapVersion: 4})
	require.Len(t, list.Nodes, 3)
	require.Nil(t, fetchList(nil))
	require.Nil(t, fetchList(&clientwire.NodeList{MapVersion: 4, Hash: list.Hash}))
	require.Nil(t, fetchList(&clientwire.NodeList{MapVersion: 6}))
}

func TestRepeatedCommitHasOneOutcomeAndNeedsADeadlineInRange(t *testing.T) {
	f := startServerFixture(t)
	peer := f.connectPeer(t, security.Credential{})
	commit := f.newCommit(object.Mutation{Kind: object.Put, Key: "key"})
	sendCommit := func() (reply clientwire.CommitReply) {
		require.NoError(t, peer.Call(t.Context(), transport.MethodClientCommit, commit, &reply))
		return reply
	}
	first := sendCommit()
	require.Equal(t, object.StatusApplied, first.Outcome.Status)
	require.Equal(t, first, sendCommit())
	for _, deadline := range []object.Timestamp{1, commit.Deadline.Add(time.Hour)} {
		commit.Deadline = deadline
		require.True(t, sendCommit().IsDeadlineRefused)
	}
}

func TestServerRefusesInvalidAndUnauthorizedRequests(t *testing.T) {
	f := startServerFixture(t)
	unlimited := f.connectPeer(t, security.Credential{})
	tenant := f.connectPeer(t, security.Credential{Prefix: "a/"})
	reader := f.connectPeer(t, security.Credential{ReadOnly: true})
	newPut := func(key string, segments ...clientwire.Segment) *clientwire.CommitRequest {
		commit := f.newCommit(object.Mutation{Kind: object.Put, Key: key})
		commit.Mutations[0].Value = segments
		return commit
	}
	foreignCopy := clientwire.Segment{Source: &clientwire.Source{Key: "b/key"}, Length: 1}
	unsignedBlock := clientwire.Segment{Capability: &clientwire.BlockCapability{Length: 1}, Length: 1}
	for name, testCase := range map[string]struct {
		peer     *transport.Peer
		request  codec.Message
		expected error
	}{
		"empty payload":       {unlimited, new(codec.Empty), object.ErrInvalid},
		"node's mutation":     {unlimited, f.newCommit(object.Mutation{Kind: object.Relayout, Key: "k"}), object.ErrInvalid},
		"administrator's key": {unlimited, newPut(adminPrefix + "key"), object.ErrPermission},
		"unsigned block":      {unlimited, newPut("key", unsignedBlock), object.ErrPermission},
		"read-only":           {reader, newPut("key"), object.ErrPermission},
		"foreign key":         {tenant, newPut("ab"), object.ErrPermission},
		"foreign source":      {tenant, newPut("a/key", foreignCopy), object.ErrPermission},
		"own key":             {tenant, newPut("a/key"), nil},
	} {
		err := testCase.peer.Call(t.Context(), transport.MethodClientCommit, testCase.request,
			new(clientwire.CommitReply))
		require.ErrorIs(t, err, testCase.expected, name)
	}
}

func TestCutOffOrDrainingServerRefusesProbesAndCommits(t *testing.T) {
	f := startServerFixture(t)
	peer := f.connectPeer(t, security.Credential{})
	requireResult := func(expected error) {
		t.Helper()
		require.ErrorIs(t, peer.Call(t.Context(), transport.MethodClientHello, new(clientwire.HelloRequest), nil),
			expected)
		commit := f.newCommit(object.Mutation{Kind: object.Put, Key: "key"})
		require.ErrorIs(t, peer.Call(t.Context(), transport.MethodClientCommit, commit, nil), expected)
	}
	f.isCutOff.Store(true)
	requireResult(object.ErrUnavailable)
	f.isCutOff.Store(false)
	requireResult(nil)
	require.NoError(t, f.Drain(t.Context()))
	requireResult(object.ErrUnavailable)
}
