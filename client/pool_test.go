package client

import (
	"fmt"
	"testing"

	"tierstore.example/tierstore/internal/cluster"
)

func TestKeysSpreadOverTheNodesThatRunTheirExecutors(t *testing.T) {
	const keyCount, nodeCount = 3000, 3
	var config Config
	for index := range nodeCount {
		config.Nodes = append(config.Nodes, Node{Name: fmt.Sprint("n", index), Address: fmt.Sprint("127.0.0.1:", 7000+index)})
	}
	p, err := newPool(&config, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	for index, e := range p.endpoints {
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
		if expected := p.endpoints[cluster.GetPartition(key, nodeCount)]; last != expected || p.chooseEndpoint(key, nil, false) != first {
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
