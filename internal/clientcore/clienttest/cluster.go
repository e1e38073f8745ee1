// Package clienttest runs the real client against real object servers in one
// process. The metadata service and the block store are in-memory substitutes.
package clienttest

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientconfig"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
	"tierstore.example/tierstore/internal/server/objectserver"
)

// InitialSecret is the secret with which a node starts.
const InitialSecret = "the secret of a test cluster"

// Options configures a Cluster.
type Options struct {
	// ClusterVersion is protocol.Newest by default.
	ClusterVersion protocol.Version
	// NodesPerSite defaults to 1. Node indexes count from zero, site by site.
	NodesPerSite int
	// CommitDelay is the time between a transaction's application and its reply.
	CommitDelay time.Duration
	Limits      objectserver.Limits
	// WrapMetadata, if set, substitutes a node's view of the metadata service.
	WrapMetadata func(nodeIndex int, metadata object.Metadata) object.Metadata
}

// Cluster is three sites of nodes that share one state. The test's cleanup stops it.
type Cluster struct {
	Metadata *objecttest.Metadata
	Storage  *Storage

	t       testing.TB
	options Options
	network *transporttest.Cluster
	nodes   []*node
	maps    mapSource
}

// New returns a client of a new cluster.
func New(t testing.TB) *clientcore.Client { return Start(t, Options{}).NewClient(t, 0) }

// Start starts a cluster.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{Metadata: objecttest.NewMetadata(), t: t, options: options, network: transporttest.Start(t, cmp.Or(options.NodesPerSite, 1))}
	c.Metadata.ClusterVersion = options.ClusterVersion
	c.Storage = &Storage{metadata: c.Metadata, blocks: make(map[object.BlockID][]byte)}
	c.network.Map.Partitions = [][]cluster.NodeID{{1}}
	c.maps.Store(c.network.Map)
	c.nodes = make([]*node, len(c.network.Map.Nodes))
	for index := range c.nodes {
		c.startServer(index)
	}
	return c
}

func (c *Cluster) startServer(index int) {
	id, n := c.network.Map.Nodes[index].ID, &node{Metadata: c.Metadata, commitDelay: c.options.CommitDelay}
	var metadata object.Metadata = n
	if c.options.WrapMetadata != nil {
		metadata = c.options.WrapMetadata(index, metadata)
	}
	c.network.GetNetwork(id).RaiseClusterVersion(cmp.Or(c.options.ClusterVersion, protocol.Newest))
	var err error
	n.server, err = objectserver.New(objectserver.Config{
		Self: id, Network: c.network.GetNetwork(id), Metadata: blockingSubmitter{metadata}, Cluster: &c.maps, IsServing: n.isServing,
		Storage: c.Storage, Secrets: [][]byte{[]byte(InitialSecret)}, Limits: c.options.Limits,
	})
	if err != nil {
		c.t.Fatal(err)
	}
	c.nodes[index] = n
	c.t.Cleanup(func() {
		n.setPaused(false)
		n.server.Close()
	})
}

// GetConfig returns the configuration of an unrestricted client in site.
func (c *Cluster) GetConfig(site int) clientcore.Config {
	return c.getConfig(site, security.Credential{Name: "test", Admin: true})
}

// GetRestrictedConfig returns the configuration of a client that is no administrator.
func (c *Cluster) GetRestrictedConfig(site int, access clientcore.Access) clientcore.Config {
	return c.getConfig(site, security.Credential{Name: "restricted", Prefix: access.Prefix, ReadOnly: access.IsReadOnly})
}

func (c *Cluster) getConfig(site int, credential security.Credential) clientcore.Config {
	bundle, err := c.network.Authority.Issue(credential, time.Hour)
	if err != nil {
		c.t.Fatal(err)
	}
	config := clientcore.Config{Site: site, Credential: bundle}
	for _, node := range c.network.Map.Nodes {
		config.Nodes = append(config.Nodes, clientcore.Node{Name: node.Name, Site: node.Site, Address: node.Address})
	}
	return config
}

// WriteConfig writes the configuration file of a client in site and returns its path.
func (c *Cluster) WriteConfig(site int) string {
	config, directory := c.GetConfig(site), c.t.TempDir()
	file := clientconfig.File{Site: site, CredentialFile: filepath.Join(directory, "client.pem")}
	for _, node := range config.Nodes {
		file.Nodes = append(file.Nodes, clientconfig.Node{Name: node.Name, Site: node.Site, Address: node.Address})
	}
	path := filepath.Join(directory, "client.yaml")
	encoded, err := yaml.Marshal(file)
	err = cmp.Or(err, os.WriteFile(file.CredentialFile, config.Credential, 0o600), os.WriteFile(path, encoded, 0o600))
	if err != nil {
		c.t.Fatal(err)
	}
	return path
}

// NewClient returns an unrestricted client in site.
func (c *Cluster) NewClient(t testing.TB, site int) *clientcore.Client {
	return Connect(t, c.GetConfig(site))
}

// Connect returns a client that the test's cleanup closes.
func Connect(t testing.TB, config clientcore.Config) *clientcore.Client {
	t.Helper()
	connected, err := clientcore.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connected.Close() })
	return connected
}

type mapSource struct{ atomic.Pointer[cluster.Map] }

func (s *mapSource) GetMap() *cluster.Map { return s.Load() }

// SetMembers publishes a cluster map that lists only nodeIndexes, which are in ascending order.
func (c *Cluster) SetMembers(nodeIndexes ...int) {
	next := &cluster.Map{Version: c.maps.Load().Version + 1, Partitions: c.network.Map.Partitions}
	for _, index := range nodeIndexes {
		next.Nodes = append(next.Nodes, c.network.Map.Nodes[index])
	}
	c.maps.Store(next)
}

// Kill closes a node's connections and its listener.
func (c *Cluster) Kill(nodeIndex int) {
	c.network.Networks[nodeIndex].Close()
	c.nodes[nodeIndex].server.Close()
}

// Restart replaces a killed node.
func (c *Cluster) Restart(nodeIndex int) {
	c.network.Restart(c.network.Map.Nodes[nodeIndex].ID)
	c.startServer(nodeIndex)
}

// Drain begins the planned stop of a node.
func (c *Cluster) Drain(ctx context.Context, nodeIndex int) error {
	return c.nodes[nodeIndex].server.Drain(ctx)
}

// SetPaused makes a node keep its connections open and answer nothing.
func (c *Cluster) SetPaused(nodeIndex int, isPaused bool) { c.nodes[nodeIndex].setPaused(isPaused) }

// SetServing makes a node refuse requests, like one in a cut-off site, or accept them.
func (c *Cluster) SetServing(nodeIndex int, isServing bool) {
	c.nodes[nodeIndex].isCutOff.Store(!isServing)
}

// SetSecrets makes a node accept secrets, and sign with the first.
func (c *Cluster) SetSecrets(nodeIndex int, secrets ...string) {
	var keys [][]byte
	for _, secret := range secrets {
		keys = append(keys, []byte(secret))
	}
	if err := c.nodes[nodeIndex].server.SetSecrets(keys); err != nil {
		c.t.Fatal(err)
	}
}

// GetRequestCount returns the lookups and submissions that a node has made.
func (c *Cluster) GetRequestCount(nodeIndex int) int64 { return c.nodes[nodeIndex].requestCount.Load() }
