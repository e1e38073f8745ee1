package localcluster

import (
	"slices"
	"testing"
)

func TestStoppedClustersShareNoPorts(t *testing.T) {
	clusters := make([]Cluster, 100)
	owners := make(map[int]int)
	for index := range clusters {
		c := &clusters[index]
		// Other processes need ports too, and a large cluster needs hundreds of consecutive ones.
		c.Options.NodesPerSite = 1
		if err := c.assignPorts(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.portLocks[0].Close() })
		for _, firstPort := range slices.Concat(c.ports[:]...) {
			for port := firstPort; port < firstPort+portsPerNode; port++ {
				if owner, isAssigned := owners[port]; isAssigned {
					t.Fatalf("clusters %d and %d both have port %d", owner, index, port)
				}
				owners[port] = index
			}
		}
	}
}
