// Package clienttest runs the real client against real object servers in one
// process. The metadata service and the block store are in-memory substitutes.
// Unlike package client, it contains server code and needs Linux.
package clienttest

import (
	"context"
	"testing"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clientcore"
	coretest "tierstore.example/tierstore/internal/clientcore/clienttest"
)

// Options configures a Cluster.
type Options struct {
	// NodesPerSite defaults to 1. Node indexes count from zero, site by site.
	NodesPerSite int
	// CommitDelay is the time between a transaction's application and its reply.
	CommitDelay time.Duration
}

// Cluster is three sites of nodes that share one state. The test's cleanup stops it.
type Cluster struct{ core *coretest.Cluster }

// New returns a client of a new cluster.
func New(t testing.TB) *client.Client { return Start(t, Options{}).NewClient(t, 0) }

// Start starts a cluster.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	coreOptions := coretest.Options{NodesPerSite: options.NodesPerSite, CommitDelay: options.CommitDelay}
	return &Cluster{coretest.Start(t, coreOptions)}
}

// GetConfig returns the configuration of an unrestricted client in site.
func (c *Cluster) GetConfig(site int) client.Config { return convertConfig(c.core.GetConfig(site)) }

// GetRestrictedConfig returns the configuration of a client that is no administrator.
func (c *Cluster) GetRestrictedConfig(site int, access client.Access) client.Config {
	return convertConfig(c.core.GetRestrictedConfig(site, clientcore.Access(access)))
}

func convertConfig(core clientcore.Config) client.Config {
	config := client.Config{Site: core.Site, Credential: core.Credential}
	for _, node := range core.Nodes {
		config.Nodes = append(config.Nodes, client.Node(node))
	}
	return config
}

// WriteConfig writes the configuration file of a client in site and returns its path.
func (c *Cluster) WriteConfig(site int) string { return c.core.WriteConfig(site) }

// NewClient returns an unrestricted client in site.
func (c *Cluster) NewClient(t testing.TB, site int) *client.Client {
	return Connect(t, c.GetConfig(site))
}

// Connect returns a client that the test's cleanup closes.
func Connect(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	connected, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connected.Close() })
	return connected
}

// Kill closes a node's connections and its listener.
func (c *Cluster) Kill(nodeIndex int) { c.core.Kill(nodeIndex) }

// Restart replaces a killed node.
func (c *Cluster) Restart(nodeIndex int) { c.core.Restart(nodeIndex) }

// Drain begins the planned stop of a node.
func (c *Cluster) Drain(ctx context.Context, nodeIndex int) error {
	return c.core.Drain(ctx, nodeIndex)
}

// SetPaused makes a node keep its connections open and answer nothing.
func (c *Cluster) SetPaused(nodeIndex int, isPaused bool) { c.core.SetPaused(nodeIndex, isPaused) }

// SetServing makes a node refuse requests, like one in a cut-off site, or accept them.
func (c *Cluster) SetServing(nodeIndex int, isServing bool) { c.core.SetServing(nodeIndex, isServing) }

// GetRequestCount returns the lookups and submissions that a node has made.
func (c *Cluster) GetRequestCount(nodeIndex int) int64 { return c.core.GetRequestCount(nodeIndex) }
