package cachelease

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/test/polltest"
)

func (c *testCluster) countClientReads(name string) float64 {
	counters := c.sumCounters(func(node cluster.Node) bool { return node.Name == name })
	return counters[`tierstore_client_reads_total{tier="memory"}`] + counters[`tierstore_client_reads_total{tier="neighbor"}`]
}

func TestBusyClientUsesEveryHomeAndSurvivesAPausedOne(t *testing.T) {
	// A client has eight candidates, so it reaches the ninth node only as a home.
	const homeCount, keyCount = 9, 300
	c := startCluster(t, "pull", homeCount)
	config, err := clientcore.LoadConfig(c.GetClientConfigPath(0))
	require.NoError(t, err)
	config.CacheBytes = -1
	reader := holder{"a client of site 0", clienttest.Connect(t, config)}
	var group sync.WaitGroup
	for key := range keyCount {
		group.Go(func() { c.writeKey(1, key) })
	}
	group.Wait()
	readKeys := func() {
		for key := range keyCount {
			c.readKey(reader, key)
		}
	}
	poller := polltest.Poller{Timeout: time.Minute, Interval: time.Millisecond}
	for index := range homeCount {
		home := c.holders[index*cluster.SiteCount]
		poller.WaitUntil(t, home.name+" gets reads", func() bool {
			readKeys()
			return c.countClientReads(home.name) > 0
		})
	}
	localclustertest.InjectFault(t, c.Cluster, localcluster.ActionPause, "node:"+c.holders[0].name)
	for key := range keyCount {
		group.Go(func() { c.writeKey(1, key) })
	}
	group.Wait()
	readKeys()
}
