package service

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/test/polltest"
)

const (
	dataDirectory  = "/data"
	blockDirectory = "/data/blocks"
	cacheDirectory = "/data/cache"
	waitTimeout    = 30 * time.Second
)

// testNode is a Store on a crashable file system.
type testNode struct {
	*Store
	id        cluster.NodeID
	site      int
	fs        *vfs.MemFS
	isRunning bool
	// diskHook, if set, runs before each file operation and may fail or delay it.
	diskHook atomic.Pointer[func(errorfs.Op) error]
	// frozenMap, if set, hides newer maps from the node.
	frozenMap atomic.Pointer[cluster.Map]
	sharedMap *atomic.Pointer[cluster.Map]
}

func (n *testNode) GetMap() *cluster.Map {
	if m := n.frozenMap.Load(); m != nil {
		return m
	}
	return n.sharedMap.Load()
}

func (n *testNode) setDiskHook(hook func(errorfs.Op) error) {
	if hook == nil {
		n.diskHook.Store(nil)
	} else {
		n.diskHook.Store(&hook)
	}
}

// hookedMetadata lets a test act around the steps of background work.
type hookedMetadata struct {
	*objecttest.Metadata
	aroundSubmit, aroundScan, aroundSnapshot atomic.Pointer[aroundHook]
}

// aroundHook replaces a call. It calls run at most once, and its error is the call's.
type aroundHook func(run func()) error

func runAround(hook *aroundHook, run func()) error {
	if hook == nil {
		run()
		return nil
	}
	return (*hook)(run)
}

func (m *hookedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (outcome object.Outcome, err error) {
	if hookErr := runAround(m.aroundSubmit.Load(), func() { outcome, err = m.Metadata.Submit(ctx, transaction) }); hookErr != nil {
		return object.Outcome{}, hookErr
	}
	return outcome, err
}

func (m *hookedMetadata) ScanPartition(ctx context.Context, partition cluster.Partition, at object.Timestamp, visit func([]object.KeyedRecord) error) (err error) {
	hookErr := runAround(m.aroundScan.Load(), func() { err = m.Metadata.ScanPartition(ctx, partition, at, visit) })
	return cmp.Or(hookErr, err)
}

func (m *hookedMetadata) AdvanceSnapshot(ctx context.Context) (timestamp object.Timestamp, err error) {
	hookErr := runAround(m.aroundSnapshot.Load(), func() { timestamp, err = m.Metadata.AdvanceSnapshot(ctx) })
	return timestamp, cmp.Or(hookErr, err)
}

func (m *hookedMetadata) GetHolders(context.Context, string) ([]cluster.NodeID, error) {
	return []cluster.NodeID{2}, nil
}

// testCluster runs every node in one process over real sockets, with an in-memory
// metadata service and a cluster map that the test edits.
type testCluster struct {
	t         testing.TB
	network   *transporttest.Cluster
	metadata  *hookedMetadata
	nodes     []*testNode
	config    Config
	sharedMap atomic.Pointer[cluster.Map]
	budget    atomic.Int64
	random    *rand.ChaCha8
}

func startCluster(t testing.TB, nodesPerSite int, configure func(*Config)) *testCluster {
	c := &testCluster{
		t: t, network: transporttest.Start(t, nodesPerSite), metadata: &hookedMetadata{Metadata: objecttest.NewMetadata()},
		random: rand.NewChaCha8([32]byte{1}),
	}
	c.budget.Store(1 << 40)
	c.config = Config{
		Directory: dataDirectory, Metadata: c.metadata, Logger: slog.New(slog.DiscardHandler),
		MemoryCacheBytes: 64 << 20, DiskCacheBytes: 64 << 20, PartitionInlineBudget: c.budget.Load,
	}
	c.config.Tuning.Blocks.ReconcileInterval = 20 * time.Millisecond
	// With the default delays, a pause of the test process for 20 ms hedges a read, one for 50 ms makes a peer
	// a suspect, and one for 200 ms replaces a copy. Each changes the nodes that hold or serve a block.
	if _, isTest := t.(*testing.T); isTest {
		blocks := &c.config.Tuning.Blocks
		blocks.MinHedgeDelay, blocks.SuspectAfter, blocks.MinLateCopyDelay = time.Minute, blockstore.MaxSuspicionDelay, time.Minute
	}
	c.config.Tuning.Maintenance.CollectGrace = time.Millisecond
	c.config.Tuning.Maintenance.CollectInterval = time.Hour
	if configure != nil {
		configure(&c.config)
	}
	m := &cluster.Map{Version: 1, ClusterVersion: protocol.V6, Nodes: slices.Clone(c.network.Map.Nodes), Partitions: make([][]cluster.NodeID, 1)}
	for _, node := range m.Nodes {
		c.nodes = append(c.nodes, &testNode{id: node.ID, site: node.Site, fs: vfs.NewCrashableMem(), sharedMap: &c.sharedMap})
		if node.Metadata {
			m.Voters, m.Roster = append(m.Voters, node.ID), append(m.Roster, cluster.Member{Node: node.ID})
		}
	}
	m.Partitions[0] = m.Voters
	c.sharedMap.Store(m)
	for _, node := range c.nodes {
		c.openStore(node)
	}
	t.Cleanup(func() {
		for _, node := range c.nodes {
			node.setDiskHook(nil)
			_ = node.Close()
		}
	})
	return c
}

// disableReconciliation keeps copies where writes and faults leave them.
func disableReconciliation(config *Config) { config.Tuning.Blocks.ReconcileInterval = time.Hour }

// useDefaultHedges is for tests of reads from slow disks.
func useDefaultHedges(config *Config) {
	disableReconciliation(config)
	config.Tuning.Blocks.MinHedgeDelay = 0
}

// useDefaultDelays is for tests of silent nodes and late copies.
func useDefaultDelays(config *Config) {
	useDefaultHedges(config)
	config.Tuning.Blocks.SuspectAfter, config.Tuning.Blocks.MinLateCopyDelay = 0, 0
}

func (c *testCluster) openStore(node *testNode) {
	config := c.config
	config.Self, config.Network, config.Cluster = node.id, c.network.GetNetwork(node.id), node
	config.FS = errorfs.Wrap(node.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook := node.diskHook.Load(); hook != nil {
			return (*hook)(op)
		}
		return nil
	}))
	config.Owner, config.BlockDisks = fmt.Sprint("test-node", node.id), slices.Clone(config.BlockDisks)
	for index := range config.BlockDisks {
		config.BlockDisks[index].FS = config.FS
		if node.Store == nil {
			c.createDisk(node, config.Directory)
			c.createDisk(node, config.BlockDisks[index].Directory)
		}
	}
	store, err := Open(config)
	if err != nil {
		c.t.Fatalf("Open(node %d) = %v", node.id, err)
	}
	node.Store, node.isRunning = store, true
}

func (c *testCluster) getSiteNodes(site int) []*testNode {
	count := len(c.nodes) / cluster.SiteCount
	return c.nodes[site*count : (site+1)*count]
}

func (c *testCluster) editMap(edit func(*cluster.Node), nodes ...*testNode) {
	m := *c.sharedMap.Load()
	m.Version, m.Nodes = m.Version+1, slices.Clone(m.Nodes)
	for _, node := range nodes {
		edit(m.GetNode(node.id))
	}
	c.sharedMap.Store(&m)
}

func (c *testCluster) setState(state cluster.NodeState, nodes ...*testNode) {
	c.editMap(func(node *cluster.Node) { node.State = state }, nodes...)
}

// crash cuts the power of nodes. The map is unchanged.
func (c *testCluster) crash(nodes ...*testNode) {
	for _, node := range nodes {
		c.network.GetNetwork(node.id).Close()
		survivingFiles := node.fs.CrashClone(vfs.CrashCloneCfg{})
		_ = node.Close()
		node.fs, node.isRunning = survivingFiles, false
	}
}

// wipe crashes nodes and empties their disks.
func (c *testCluster) wipe(nodes ...*testNode) {
	c.crash(nodes...)
	for _, node := range nodes {
		node.fs = vfs.NewCrashableMem()
	}
}

// restart starts stopped nodes, and waits until they and the others can talk.
func (c *testCluster) restart(nodes ...*testNode) {
	for _, node := range nodes {
		c.network.Restart(node.id)
		c.openStore(node)
	}
	c.editMap(func(node *cluster.Node) { node.State, node.Incarnation = cluster.NodeUp, node.Incarnation+1 }, nodes...)
	c.waitUntilConnected()
}

func (c *testCluster) waitUntilConnected() {
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if !from.isRunning || !to.isRunning {
				continue
			}
			c.waitUntil(fmt.Sprintf("node %d reaches node %d", from.id, to.id), func() bool {
				_, err := from.blocks.CheckBlocks(c.t.Context(), to.id, make([]blockstore.BlockInfo, 1), blockstore.CheckOptions{})
				return err == nil && !from.blocks.GetPeers().IsSuspected(to.id)
			})
		}
	}
}

// pauseNode stops all delivery to and from node, as SIGSTOP would.
func (c *testCluster) pauseNode(node *testNode) {
	for _, other := range c.nodes {
		if other != node {
			c.network.Faults.SetCut(node.id, other.id, true)
			c.network.Faults.SetCut(other.id, node.id, true)
		}
	}
}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	polltest.Poller{Timeout: waitTimeout, Interval: 5 * time.Millisecond}.WaitUntil(c.t, description, isDone)
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }
