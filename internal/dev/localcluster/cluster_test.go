package localcluster

import (
	"runtime"
	"slices"
	"testing"
)

func TestStoppedClustersShareNoPorts(t *testing.T) {
	clusters := make([]Cluster, 100)
	owners := make(map[int]int)
	for index := range clusters {
		c := &clusters[index]
		c.Options.NodesPerSite = 3
		if err := c.assignPorts(); err != nil {
			t.Fatal(err)
		}
		for _, firstPort := range slices.Concat(c.ports[:]...) {
			for port := firstPort; port < firstPort+portsPerNode; port++ {
				if owner, isAssigned := owners[port]; isAssigned {
					t.Fatalf("clusters %d and %d both have port %d", owner, index, port)
				}
				owners[port] = index
			}
		}
	}
	runtime.KeepAlive(clusters)
}
