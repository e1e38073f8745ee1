package clientcore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestKeysSpreadOverTheNodesThatRunTheirExecutors(t *testing.T) {
	const keyCount, nodeCount = 3000, 3
	config := Config{HasStaticNodes: true}
	for index := range nodeCount {
		config.Nodes = append(config.Nodes, Node{Name: fmt.Sprint("n", index), Address: fmt.Sprint("127.0.0.1:", 7000+index)})
	}
	p, err := newPool(&config, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	for index, e := range p.getNodes().endpoints {
		e.localPartitions.Store(&[]bool{index != 0, index != 1, index != 2})
	}
	keyCounts := map[string]int{}
	for index := range keyCount {
		key := fmt.Sprint("seatmaps/", index)
		first := p.chooseEndpoint(key, nil, false)
		second := p.chooseEndpoint(key, []*endpoint{first}, false)
		if e := p.chooseEndpoint(key, []*endpoint{first, second}, false); e != nil {
			t.Fatalf("key %q goes to %s under overload, expected only nodes with its executor", key, e.Name)
		}
		last := p.chooseEndpoint(key, []*endpoint{first, second}, true)
		if expected := p.getNodes().endpoints[cluster.GetPartition(key, nodeCount)]; last != expected || p.chooseEndpoint(key, nil, false) != first {
			t.Fatalf("key %q goes to %s, %s, %s; expected a fixed order that ends with %s", key, first.Name, second.Name, last.Name, expected.Name)
		}
		keyCounts[first.Name]++
	}
	for _, node := range config.Nodes {
		if count := keyCounts[node.Name]; count < keyCount/nodeCount*9/10 {
			t.Errorf("node %s has %d of %d keys, expected about a third", node.Name, count, keyCount)
		}
	}
}

func TestReservedVoterGetsRequestsOnlyAsTheLastNodeOfItsSite(t *testing.T) {
	p, err := newPool(&Config{Nodes: []Node{{Name: "voter", Address: "a"}, {Name: "other", Address: "b"}}}, nil)
	require.NoError(t, err)
	defer p.close()
	voter, other := p.getNodes().endpoints[0], p.getNodes().endpoints[1]
	p.setReserved(voter, true)
	for index := range 100 {
		require.Same(t, other, p.chooseEndpoint(fmt.Sprint("key", index), nil, false))
	}
	other.status.Suspect(errSilent)
	p.updateRoute()
	require.Same(t, voter, p.chooseEndpoint("key", nil, false))
}

func TestNodeListKeepsConfiguredAddressesAndIgnoresOlderVersions(t *testing.T) {
	config := Config{Nodes: []Node{{Name: "a", Address: "proxy"}, {Address: "alias"}}, HasStaticNodes: true}
	p, err := newPool(&config, nil)
	require.NoError(t, err)
	defer p.close()
	applyList := func(mapVersion uint64, nodes ...clientwire.ListedNode) (addresses []string) {
		p.replaceNodes(&clientwire.NodeList{MapVersion: mapVersion, Nodes: nodes})
		for _, e := range p.route.Load().endpoints {
			addresses = append(addresses, e.Address)
		}
		return addresses
	}
	a := clientwire.ListedNode{ID: 1, Name: "a", Address: "a:1"}
	b := clientwire.ListedNode{ID: 2, Name: "b", Address: "b:1"}
	require.ElementsMatch(t, []string{"proxy", "b:1"}, applyList(5, a, b))
	require.ElementsMatch(t, []string{"proxy", "b:1"}, applyList(4, a))
	require.ElementsMatch(t, []string{"proxy", "b:1"}, applyList(6))
	b.Address = "b:2"
	require.Equal(t, []string{"b:2"}, applyList(7, b))
	require.Len(t, p.getNodes().candidates, 2, "the alias remains as a fallback")
}

func TestLeaseCallsFindTheirGrantorAfterANodeIsRemoved(t *testing.T) {
	p, err := newPool(&Config{Nodes: []Node{{Name: "a"}}, HasStaticNodes: true}, nil)
	require.NoError(t, err)
	nodes := []clientwire.ListedNode{{ID: 1, Name: "a"}, {ID: 2, Name: "b", Address: "b"}}
	p.replaceNodes(&clientwire.NodeList{MapVersion: 1, Nodes: nodes})
	endpoints := p.getNodes().endpoints
	for _, e := range p.replaceNodes(&clientwire.NodeList{MapVersion: 2, Nodes: nodes[1:]}) {
		e.close()
	}
	p.close()
	environment, grants := leaseEnvironment{pool: p}, make(chan cachelease.Grant)
	for _, e := range endpoints {
		environment.SendWatch(&cachelease.Call{Grantor: e.grantorID}, func(grant cachelease.Grant) { grants <- grant })
		environment.SendRenewal(&cachelease.Call{Grantor: e.grantorID}, func(grant cachelease.Grant) { grants <- grant })
		require.Zero(t, <-grants)
		require.Zero(t, <-grants)
	}
}
