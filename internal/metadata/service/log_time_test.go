package service

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/router"
)

func TestNewBootstrapRepeatsNoVersion(t *testing.T) {
	c := startServices(t)
	c.commitWrite("key")
	version := c.services[1].GetStatus().Stable
	for _, service := range c.services {
		service.Close()
	}
	for _, node := range c.networks.Map.Nodes {
		c.startService(node.ID, vfs.NewCrashableMem())
	}
	c.services[1].GetReplica().PermitBootstrap(time.Hour)
	c.waitUntilReady()
	require.Greater(t, c.services[1].GetReplica().GetState().BootstrapLogTime, version.GetLogTime())
}

// startRouters makes the running services answer heartbeats.
func (c *serviceCluster) startRouters() {
	for id, service := range c.services {
		// Close stops only the router's own heartbeats, which would carry the log time too.
		router.New(router.Config{Self: id, Initial: c.networks.Map, Network: c.networks.GetNetwork(id), GetReplica: service.GetReplica}).Close()
	}
}

func TestLogTimeSurvivesRestartOfAllReplicas(t *testing.T) {
	c := startServices(t)
	c.startRouters()
	// The idle log records none of the time that follows, and neither do these copies of the disks.
	var disks []*vfs.MemFS
	for _, node := range c.networks.Map.Nodes {
		c.services[node.ID].Close()
	}
	for _, node := range c.networks.Map.Nodes {
		disks = append(disks, c.disks[node.ID].CrashClone(vfs.CrashCloneCfg{}))
		c.startService(node.ID, c.disks[node.ID])
	}
	c.startRouters()
	c.waitUntilReady()
	logTime := c.services[1].GetReplica().GetLogTime().Add(100 * timeouts.UnknownOutcome)
	c.services[1].GetReplica().ObserveLogTime(logTime)
	survivor := router.New(router.Config{Self: subject, Initial: c.networks.Map, Network: c.networks.GetNetwork(subject)})
	t.Cleanup(survivor.Close)
	c.waitUntil("the router has the log time", func() bool { return survivor.GetLogTime() >= logTime })
	for _, service := range c.services {
		service.Close()
	}
	for index, node := range c.networks.Map.Nodes {
		c.startService(node.ID, disks[index])
	}
	c.startRouters()
	c.waitUntil("the replicas resume from the router's log time", func() bool { return c.services[1].GetReplica().GetLogTime() >= logTime })
}
