package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/rpc/security"
)

// MethodProbeLinkForTest lets the external tests replace the handler.
const MethodProbeLinkForTest = methodProbeLink

func TestRelayConnectsOnlyMembersOfTheOtherTwoSites(t *testing.T) {
	authority, err := security.NewAuthority("test")
	require.NoError(t, err)
	issueIdentity := func(credential security.Credential) *security.Identity {
		identity, err := authority.IssueIdentity(credential)
		require.NoError(t, err)
		return identity
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, members := listener.Addr().String(), new(cluster.Map)
	for index, site := range []int{0, 0, 1, 2, 2} {
		members.Nodes = append(members.Nodes, cluster.Node{ID: cluster.NodeID(index + 1), Site: site, Address: address})
	}
	relay, err := New(Config{Identity: issueIdentity(security.Credential{Name: "relay", Node: 5, Site: 2}), Listener: listener, Initial: members})
	require.NoError(t, err)
	defer relay.Close()
	isRelayed := func(source security.Credential, target cluster.NodeID) bool {
		peer := NewPeer(issueIdentity(source), address)
		outer, err := dialSession(t.Context(), address, peer.newNamedConfig(5, formatServerName(relayTargetPrefix, target)))
		require.NoError(t, err)
		t.Cleanup(func() { outer.socket.Close() })
		answer, _ := io.ReadAll(io.LimitReader(outer.tls, 1))
		return len(answer) == 1 && answer[0] == relayConnected
	}
	member := security.Credential{Name: "member", Node: 1}
	assert.True(t, isRelayed(member, 3))
	assert.False(t, isRelayed(security.Credential{Name: "administrator", Admin: true}, 3), "a client")
	assert.False(t, isRelayed(security.Credential{Name: "removed", Node: 9}, 3), "an unknown source")
	assert.False(t, isRelayed(security.Credential{Name: "local", Node: 4, Site: 2}, 3), "a source in the relay's site")
	for _, target := range []cluster.NodeID{2, 4, 5, 9} {
		assert.False(t, isRelayed(member, target), "target %d", target)
	}
	relay.forwardedCount.Add(maxForwardedConnections - 1)
	assert.False(t, isRelayed(member, 3), "a full relay")
}

func TestLinkProbationDoublesUntilTheLinkIsStable(t *testing.T) {
	var probation linkProbation
	now := time.Duration(0)
	for _, step := range []struct{ directSeconds, expectedSeconds int }{
		{0, 2}, {1, 4}, {60, 8}, {1, 16}, {1, 32}, {1, 60}, {1, 60}, {61, 2},
	} {
		now += time.Duration(step.directSeconds) * time.Second
		probation.start(now)
		now += time.Hour
		require.False(t, probation.recordCheck(now, false))
		now += time.Duration(step.expectedSeconds) * time.Second
		require.False(t, probation.recordCheck(now-1, true), "step %v", step)
		require.True(t, probation.recordCheck(now, true), "step %v", step)
	}
}

func FuzzLinkProbe(f *testing.F) { codectest.FuzzMessage(f, linkProbe{Target: 7}) }

func FuzzParseServerName(f *testing.F) {
	for _, name := range []string{"", "7", "relay-to-7", "relay-to-", "relay-to--1", "relay-to-65536", "relayed-by-7"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if id := parseServerName(name, relayTargetPrefix); id != 0 {
			require.Regexp(t, "^relay-to-0*"+formatServerName("", id)+"$", name)
		}
	})
}
