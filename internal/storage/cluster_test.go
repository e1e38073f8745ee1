package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/object/objecttest"
	"tierstore.example/tierstore/internal/polltest"
	"tierstore.example/tierstore/internal/transport/transporttest"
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
	c.config.Tuning.Maintenance.CollectGrace = time.Millisecond
	c.config.Tuning.Maintenance.CollectInterval = time.Hour
	if configure != nil {
		configure(&c.config)
	}
	m := &cluster.Map{Version: 1, Nodes: slices.Clone(c.network.Map.Nodes), Partitions: make([][]cluster.NodeID, 1)}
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

func (c *testCluster) openStore(node *testNode) {
	config := c.config
	config.Self, config.Network, config.Cluster = node.id, c.network.GetNetwork(node.id), node
	config.FS = errorfs.Wrap(node.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook := node.diskHook.Load(); hook != nil {
			return (*hook)(op)
		}
		return nil
	}))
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

// setPaused stops or resumes all delivery to and from node, as SIGSTOP would.
func (c *testCluster) setPaused(node *testNode, isPaused bool) {
	for _, other := range c.nodes {
		if other != node {
			c.network.Faults.SetCut(node.id, other.id, isPaused)
			c.network.Faults.SetCut(other.id, node.id, isPaused)
		}
	}
}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	polltest.Poller{Timeout: waitTimeout, Interval: 5 * time.Millisecond}.WaitUntil(c.t, description, isDone)
}

func (c *testCluster) generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = c.random.Read(data)
	return data
}

// testBlock is a value and its expected content.
type testBlock struct {
	value object.Value
	data  []byte
}

func (b testBlock) getID() object.BlockID { return b.value[0].Block }

// split returns the block as small objects of length bytes, as in a pack.
func (b testBlock) split(length int) (objects []testBlock) {
	for offset := 0; offset+length <= len(b.data); offset += length {
		objects = append(objects, testBlock{b.value.Slice(int64(offset), int64(length)), b.data[offset : offset+length]})
	}
	return objects
}

func (c *testCluster) writeBlock(node *testNode, length int) testBlock {
	c.t.Helper()
	data := c.generateBytes(length)
	extent, err := node.WriteBlock(c.t.Context(), data, c.metadata.GetLogTime().Add(time.Minute))
	if err != nil {
		c.t.Fatalf("WriteBlock(node %d, %d bytes) = %v", node.id, length, err)
	}
	return testBlock{object.Value{extent}, data}
}

func (c *testCluster) writeBlocks(node *testNode, count, length int) (blocks []testBlock) {
	c.t.Helper()
	for range count {
		blocks = append(blocks, c.writeBlock(node, length))
	}
	return blocks
}

// checkRead reads all of block. It may be called from any goroutine.
func (c *testCluster) checkRead(node *testNode, block testBlock) object.Tier {
	c.t.Helper()
	var tier object.Tier
	results := make(chan error, 1)
	// The order is that of the object server.
	data, isInMemory := node.TryRead(block.value, 0, int64(len(block.data)))
	if isInMemory {
		results <- nil
	} else if !node.StartRead("", block.value, 0, int64(len(block.data)), func(result []byte, source object.Tier, err error) {
		data, tier = result, source
		results <- err
	}) {
		var err error
		data, tier, err = node.Read(c.t.Context(), "", block.value, 0, int64(len(block.data)))
		results <- err
	}
	err := <-results
	if err != nil || !bytes.Equal(data, block.data) {
		c.t.Errorf("Read(node %d) = %d bytes, error %v; expected the %d bytes written", node.id, len(data), err, len(block.data))
	}
	return tier
}

func (c *testCluster) checkReads(node *testNode, blocks []testBlock) {
	c.t.Helper()
	for _, block := range blocks {
		c.checkRead(node, block)
	}
}

// readConcurrently has every one of nodes read blocks, twice at the same time.
func (c *testCluster) readConcurrently(nodes []*testNode, blocks []testBlock) {
	var readers sync.WaitGroup
	for _, node := range slices.Concat(nodes, nodes) {
		readers.Go(func() { c.checkReads(node, blocks) })
	}
	readers.Wait()
}

func (c *testCluster) clearCaches() {
	for _, node := range c.nodes {
		if !node.isRunning {
			continue
		}
		if err := node.ClearCaches(); err != nil {
			c.t.Fatalf("ClearCaches(node %d) = %v", node.id, err)
		}
	}
}

func (c *testCluster) sumStatus(nodes []*testNode, getField func(Status) int64) (total int64) {
	for _, node := range nodes {
		total += getField(node.GetStatus())
	}
	return total
}

// findBlockFile returns the path of the copy of block id on node, or "".
func findBlockFile(node *testNode, id object.BlockID) string {
	names, _ := node.fs.List(blockDirectory)
	for _, name := range names {
		if strings.HasPrefix(name, id.String()) && !strings.HasSuffix(name, ".tmp") {
			return node.fs.PathJoin(blockDirectory, name)
		}
	}
	return ""
}

// findHolders returns the running nodes that have a file for block id.
func (c *testCluster) findHolders(id object.BlockID) (holders []*testNode) {
	for _, node := range c.nodes {
		if node.isRunning && findBlockFile(node, id) != "" {
			holders = append(holders, node)
		}
	}
	return holders
}

func (c *testCluster) countCopies(id object.BlockID) (copyCounts [cluster.SiteCount]int) {
	for _, node := range c.findHolders(id) {
		copyCounts[node.site]++
	}
	return copyCounts
}

func (c *testCluster) getTargets(id object.BlockID) (targets []*testNode) {
	for _, node := range blockstore.GetTargets(c.sharedMap.Load(), id) {
		targets = append(targets, c.nodes[node.ID-1])
	}
	slices.SortFunc(targets, func(a, b *testNode) int { return int(a.id) - int(b.id) })
	return targets
}

// getHome returns the home of block in site 0.
func (c *testCluster) getHome(block testBlock) *testNode {
	r, _ := blockstore.NewRange(&block.value[0])
	return c.nodes[blockstore.SelectNode(c.sharedMap.Load(), 0, r.GetHash(), func(*cluster.Node) bool { return true }).ID-1]
}

// waitUntilSettled waits until exactly the targets hold blocks and say so.
func (c *testCluster) waitUntilSettled(blocks []testBlock) {
	c.t.Helper()
	for _, block := range blocks {
		c.waitUntil(fmt.Sprintf("block %v is on its targets only", block.getID()), func() bool {
			return slices.Equal(c.findHolders(block.getID()), c.getTargets(block.getID()))
		})
	}
	c.waitUntil("redundancy is full", c.isRedundancyFull)
}

func (c *testCluster) isRedundancyFull() bool {
	return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.isRunning && !node.GetStatus().IsRedundancyFull })
}

// flipByte inverts one byte of a file in place.
func (c *testCluster) flipByte(node *testNode, path string, offset int64) {
	c.t.Helper()
	file, err := node.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		c.t.Fatal(err)
	}
	defer file.Close()
	var value [1]byte
	if _, err = file.ReadAt(value[:], offset); err == nil {
		_, err = file.WriteAt([]byte{^value[0]}, offset)
	}
	if err != nil {
		c.t.Fatalf("flip byte %d of %q: %v", offset, path, err)
	}
}

func (c *testCluster) trySubmit(transaction object.Transaction) object.Status {
	transaction.ID, transaction.Deadline = object.NewTransactionID(), c.metadata.GetLogTime().Add(10*time.Second)
	outcome, err := c.metadata.Metadata.Submit(context.Background(), &transaction)
	if err != nil {
		c.t.Errorf("Submit = %v", err)
	}
	return outcome.Status
}

func (c *testCluster) submit(mutations ...object.Mutation) {
	c.t.Helper()
	if status := c.trySubmit(object.Transaction{Mutations: mutations}); status != object.StatusApplied {
		c.t.Errorf("Submit(key %q) has status %d, expected StatusApplied", mutations[0].Key, status)
	}
}

func (c *testCluster) getRecord(key string) *object.Record {
	record, _, err := c.metadata.Lookup(context.Background(), key, 0)
	if err != nil {
		c.t.Fatalf("Lookup(%q) = %v", key, err)
	}
	return record
}

// putObjects commits count inline objects and returns their contents by key.
func (c *testCluster) putObjects(prefix string, count, length int) map[string][]byte {
	contents := make(map[string][]byte)
	for index := range count {
		key := fmt.Sprintf("%s%05d", prefix, index)
		contents[key] = c.generateBytes(length)
		c.submit(object.Mutation{Kind: object.Put, Key: key, Value: object.NewInlineValue(contents[key])})
	}
	return contents
}

// checkObjects reads contents from cold caches. A nil content must be absent.
func (c *testCluster) checkObjects(node *testNode, contents map[string][]byte) {
	c.t.Helper()
	c.clearCaches()
	for key, data := range contents {
		if record := c.getRecord(key); (record == nil) != (data == nil) {
			c.t.Errorf("key %q exists = %t, expected %t", key, record != nil, data != nil)
		} else if record != nil {
			c.checkRead(node, testBlock{record.Value, data})
		}
	}
}

func (c *testCluster) getInlineBytes() int64 {
	usage, _ := c.metadata.GetUsage(context.Background(), 0)
	return usage.InlineBytes
}

func (c *testCluster) destageAll() {
	c.t.Helper()
	c.budget.Store(0)
	c.waitUntil("no bytes are inline", func() bool { return c.getInlineBytes() == 0 })
	c.budget.Store(1 << 40)
}

func (c *testCluster) check(request CheckRequest) CheckResult {
	c.t.Helper()
	index := slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.isRunning })
	result, err := c.nodes[index].Check(c.t.Context(), request)
	if err != nil {
		c.t.Fatalf("Check(%+v) = %v", request, err)
	}
	return result
}

// collectAfterDeadlines runs a collection once every upload deadline has passed.
func (c *testCluster) collectAfterDeadlines() CheckResult {
	c.t.Helper()
	c.metadata.AdvanceLogTime(2 * time.Minute)
	return c.check(CheckRequest{Collect: true})
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }
